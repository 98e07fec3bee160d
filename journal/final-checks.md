# Checks after the data-loss and recall fixes

Measured on 8-vCPU virtual machines unless stated. Commit `4aa25af` precedes two small changes:
`fafbb14` links a hot partition's last rows, and `7d7ec83` leaves a removed log replica sooner.

| Check | Commit | Result |
|---|---|---|
| 100,000 `log` and 100,000 `cluster` seeds | `fe78654`; the same binary at `4aa25af` | 0 violations |
| Each of 753 unit tests 200 times, 32 at a time on 8 cores | `fe78654` | 0 failures |
| Operations campaign, seeds 1, 5 (five replicas) and 6 (no trimming) | `4aa25af` | 760 faults, 0 violations |
| The same, seeds 2, 4 and 3 | `fe78654` | 868 faults, 0 violations |
| The same, seed 7 for 200 s, beside the Python tests on 32 cores | `7d7ec83` | 121 faults, 0 violations |
| Rolling upgrade from 0.1.0 under load, 3 and 5 log replicas | `4aa25af` | 0 violations |
| The review's scripts for data loss, outages, recall and cost | `4aa25af` | All exit with 0; the lowest recall printed is 0.981 |
| `.ci/run` in a fresh clone, 32 cores | `559fb21` | Passed in 17 min 26 s |
| All unit tests once, and all 505 Python tests twice | `7d7ec83` | Passed |

## What the large runs found

The first large runs of both simulations failed in over 20 seeds, after thousands had been
clean: see [log-retention.md](log-retention.md). The first repeats of the unit tests found one test that
failed in half of its runs. Repeating the Python tests found a hang ([recall-suite.md](recall-suite.md))
and a test that failed in 3 of 18 runs ([log-fan-out.md](log-fan-out.md)).

**Unexplained.** `test_replacements_and_rule_changes_while_nodes_cannot_reach_the_log[cold]` failed once,
in a full run beside two builds. Only the tail of the output was kept, and a later pytest run deleted
its history, so it is not known which assertion failed. It then passed 56 of 56 runs alone, up to 16 at
a time. Keep the whole output and pass `--basetemp` when repeating the suite.
