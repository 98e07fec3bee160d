# Log membership and restarts

## Problem

Recovery without a leader waits for every member ([recovery-rule.md](recovery-rule.md)). The review's
script showed the price: after a `node add` that timed out, 3 of 3 healthy replicas could not restart,
and 4 of 5 could not however long the fifth had been dead. The rule itself must stay.

## Options

| Option | Outcome |
|---|---|
| Do not poll learners | **Unsafe.** Spin finds two leaders in one term: a learner holds its own promotion and is elected with the old leader's vote; that leader's disk is rolled back, it recovers without seeing the new term, and votes again (`WEAK_POLL_SKIPS_LEARNERS`, 70,983 states). Before this run the reason for polling learners was only argued. My own argument was wrong too: it assumed that two rollbacks are needed |
| Let the command remove the learner when it fails | Does nothing if the command is killed, or the power fails while it waits |
| A flag on a member that recovery skips | A replica of 0.1.0 would take it for a learner. As leader it would promote it in one step, which the new replicas would not expect: the unsafe case above |
| Keep a joining replica only in the leader's memory | Works for additions, but a demoted replica must be remembered across leaders |
| A second list in the configuration, `standbys` | Chosen |

A standby receives the log and is otherwise absent. Every change of `members` is therefore one that
0.1.0 also makes: add a learner, promote it, remove a member, repeat the removal. That is the whole
safety argument for mixed versions, and it lets the model treat a demotion as a removal. A 0.1.0 leader
does not replicate to standbys, so readmission waits for an upgraded leader, and its `node remove`
forgets them; `node add` brings one back.

A replica is a learner for one commit only. A learner of 0.1.0 that never answered becomes a standby
after 800 ms under a new leader, and is dropped 10 s later. It still blocks a full restart that happens
before any upgraded replica has led, because the stored log cannot show that it never answered.

The command repeats its request every 2 s, and the leader drops a silent standby 10 s after the last
one. A repeated request appends an empty entry, because configurations are never trimmed.

## When to demote

The floor is that a majority of the voters is also a majority of the configured replicas. 5 to 4 keeps
3 acknowledgements, so two lost disks remain harmless; 4 to 3 does not (`WEAK_DEMOTION_LOWERS_MAJORITY`).
By that formula alone 3 could become 2, which is safe. It is excluded because a paused or partitioned
replica that returns could then no longer stand in for one that fails before its readmission.

The same floor refuses an operator's removal of a healthy voter beside a demoted one.

## Model checking

`spec/recovery.pml` now carries a configuration with each entry. With membership changes switched off
its state counts are unchanged (8,034,204 and 1,077,296). All searches are exhaustive; measured with
`spec/check_models.py`, with `--large` for the last two rows. The default run takes
465 s of CPU, on up to 8 threads.

| Replicas (voters at first) | Terms | Entries | Campaigns | Restarts | States | Fails without |
|---|---|---|---|---|---|---|
| 5 (4) | 2 | 2 | 1 | 1 | 6,996,637 | |
| 3 (3) | 2 | 4 | 1 | 1 | 13,588,437 | |
| 4 (4) of 5 configured | 2 | 1 | 1 | 2 | 1,503,062 | The floor on demotion |
| 4 (4) | 2 | 2 | 1 | 1 | 1,472,311 | Polling the previous configuration |
| 4 (3) | 2 | 1 | 2 | 2 | 4,777,086 | Polling learners |
| 4 (4) | 3 | 2 | 3 | 0 | 635,004 | A commit in the term before a change |
| 5 (5) | 2 | 2 | 1 | 0 | 148,611 | One change at a time |
| 5 (5) | 2 | 2 | 1 | 1 | 29,310,936 | |
| 5 (5) | 2 | 1 | 1 | 2, of two replicas | 13,516,625 | |

- The rule "commit in the term first" could be removed without a violation at first. The model had no
  way for a leader to step down except a restart, and that run allowed none.
- The whole cycle of demotion and readmission (4 entries) fits only with 3 replicas. 3 replicas with 3
  entries and 2 restarts was stopped at 3.5 GB, after 30M states without a violation.

## Tests

- The unit test of the silent learner passed with its rule removed: the learner was promoted, and
  demoted as a voter while the test waited. The mutant showed it, and the test now checks at a fixed time.
- Mixed versions, run once with real processes under the promise checker (1,278 acknowledged writes, no
  violation): five replicas of 0.1.0 with a learner that never started; two upgraded; the learner dropped;
  an old replica killed and demoted; the other four restarted, one of each release with an empty disk; a
  period under an old leader; readmission under a new one.
