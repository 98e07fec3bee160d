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
| Ad hoc reproductions of the faults of 0.1.0 in data loss, outages, recall and cost | `4aa25af` | All exit with 0; the lowest recall printed is 0.981 |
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

## After the speed and scale work

`3ae95f9` has the final server code. `e617031` precedes the read gate, the timer fix, a delta fix and
exact routing for merchants; the log's code is the same.

| Check | Commit | Result |
|---|---|---|
| 100,002 `log` and 100,002 `cluster` seeds | `e617031` | 0 violations |
| 530 unit tests that involve threads, 201 times each, 24 at a time on 8 cores | `3ae95f9` | 0 failures |
| 21 runs of those reproductions of data loss, outages, recall and cost | `3ae95f9` | All exit with 0; the lowest recall printed is 0.983 |
| Rolling upgrade from 0.1.0 under load, 3 and 5 log replicas | `3ae95f9` | 0 violations |
| Overload, each role at 3 and 10 times | `e617031`, `3ae95f9` | At least 0.82. With 6,000 connections, one of 8 runs had 0.78 |
| Recall suite, 16 corpora | `3ae95f9` | All 512 rows meet the targets. One did not at `e617031`: see [routing.md](routing.md) |
| The unexplained test above, with its two siblings, three at a time | `d1d8b76` | 126 of 126 passed. The cause remains unknown |
| [Operations campaign](operations-campaign.md), six seeds | `aeae8ee`, `f2053a0` | **Two miss a time limit**; no safety violation in 989 faults |

- ThreadSanitizer found a real race that runs of single libraries had missed: a log call's timer could be
  destroyed on the caller's thread, after the new event loop had made timers unsynchronized.
- Four of 88,000 earlier repeats failed because another process took a restarting test server's port.
  Those tests now use a loopback address of their own.
- CI had failed in `test_more_identical_vectors_than_a_builder_can_hold_reach_the_cold_tier`, which read
  `pending_builds` before the controller had planned anything. It now waits for the state that it asserts.
- In `split_and_join`, counting cold joins without requiring one is right, because the
  planner does not join a partition whose siblings are over half full. Its check of deleted images is unconditional.
- Wasted: 12 core-hours on Python tests that were newer than the binary, and 20 on a cluster that ran
  an old binary. That cluster supplied the `ea75189` rows of [shared-machines-100m.md](shared-machines-100m.md).
- Repeats of the Python tests then found that a search could read up to 200 ms behind a count that had just
  waited for a write. The contract allows that, but the example and many tests use a count as a barrier. A
  complete count now raises the position that the gateway's searches prefer. That one change follows
  `3ae95f9`, and only `make test` ran on it.
