# A restart of a log replica during a zone outage

**How it was known.** With two of five replicas down, the restart of a third refuses every search until the zone returns or an operator accepts data loss.

| Option | Verdict |
|---|---|
| Demote both silent voters | Unsafe: two disks could hold the only copies (`WEAK_DEMOTION_LOWERS_MAJORITY`) |
| Demote both, but apply no record before three replicas hold it | Unsafe beside today's `recover-log`, as is [every rule that needs no store](#no-rule-is-safe-without-the-store) |
| That, with a fence in the store | [Holds in the model](#a-rule-that-the-model-accepts). Not built: it needs a new stored field and feature level |
| Demote one as before, and seal the other four | Built, and reverted: it loses writes after a forced recovery |
| Wait for the zone or for an operator | **Kept** |

## Why the seal is unsafe beside a demoted replica

[Two recovered voters of a sealed four](h12-log-waits-for-operator.md) end a recovery, because no change can commit without one of them. A demoted replica seemed harmless: it votes again
only after an entry has made it a learner, which lifts the seal. Spin agreed, exhaustively, in three checks of 0.4 to 5.4 million states, and so did 2,000 seeds of random faults. Neither had a forced recovery,
in which a demoted replica votes at once. An independent model tester built this schedule (simulated):

1. E is demoted, and A to D are sealed. C and D are then partitioned, but keep running. The store is down.
2. E returns. `recover-log` makes A, B and E a majority, which acknowledges writes.
3. B and E fail, the partition ends, and A restarts with an old or empty disk.
4. A recovers from C and D, without those writes, although only one disk was lost.

Without the seal, or with a current commit marker, A waits. `ZoneOutageTest.VotersThatMissedAForcedRecoveryEndNoRecovery` runs the schedule, and the mutant `configuration_with_demoted_replica_is_sealed` is the reverted rule.

| Repair | Verdict |
|---|---|
| Count no demoted replica in a forced recovery of a sealed configuration | Three surviving disks of five could then not be recovered |
| Await the marker beside a demoted replica | Not enough: the marker is stale after a store outage |
| That, and commit nothing after such a forced recovery until the marker has its term | Too late: the store must know before the votes (`WEAK_FENCE_AFTER_VOTES`) |

## No rule is safe without the store

These cannot all hold:

1. After D and E have been silent for long enough, B and C serve searches while A is stopped, without the store's consent.
2. `recover-log` makes any three running replicas with intact disks acknowledge writes, without the store.
3. A search reflects every deletion that was acknowledged more than 4 s before it.

Partition B and C from the rest. In one run, A is stopped and D and E stay silent, so by 1, B and C serve. In another, D and E return, and by 2, A, D and E acknowledge a deletion.
B and C receive the same messages in both runs, so they serve in the second too, which breaks 3. No disk was lost. Bounding the time in 1 only helps if every forced recovery waits out that bound.

Writes are lost in the same way. After the second run, D and E fail, and A restarts with its disk from before the forced recovery. A, B and C now have the states of an ordinary restart in the first run.
If writes resume there, they resume here, without those of the forced recovery, although one disk was lost. This is the schedule above, and the number of holders that a record needs has no part in it.
The marker does not help, because by 2 it may be stale. `WEAK_FORCE_WITHOUT_STORE` is the proposal with today's `recover-log`, and fails.

Today's rule gives up 1. The only other choice is to make both 1 and 2 use the store.

## A rule that the model accepts

`FENCED` in `spec/recovery.pml`:

- Five voters may be demoted to three, one at a time. **Every election and commit still takes three**, so there is one commit index.
- A candidate that counts demoted replicas writes its term to the store **before it requests votes**. The highest such term is the *fence*.
- A log *passes the fence* if there is none, or if it holds an entry that was committed in the fence's term or later.
- Two of three voters may confirm a read or a rejoin, and a poll may omit demoted replicas, only with a log that passes the fence. The store is read after the search or the restart began.

The model lets the operator force a recovery at any time on replicas that have lost no state, rolls disks back to any prefix or to none, and lets the store be down for any time.
The checks that hold ignore the marker, which equals a marker that is arbitrarily stale. All are exhaustive, with five replicas (simulated; `spec/check_models.py`, with `--large` for all but the first check and two of its mutants):

| Demoted | Scope | States | Mutants that fail |
|---|---|---|---|
| 2 | One restart of any replica, one new entry | 301,135 | `COMMIT_BY_TWO`, `FORCE_WITHOUT_STORE`, `READ_IGNORES_FENCE`, `POLL_IGNORES_FENCE` |
| 2 | One restart of a voter, two new entries | 4,112,954 | `REJOIN_IGNORES_FENCE`, `FENCE_AFTER_VOTES` |
| 2 | Three campaigns in three terms, no restart | 944,495 | `ELECTION_BY_TWO` |
| 2 | Two lost disks of voters, one new entry | 3,221,137 | |
| 2 | As the second row, and a demoted replica returns as a learner and a voter | 7,309,951 | |
| 1 | Two lost disks of voters, one new entry | 3,965,738 | `FORCE_WITHOUT_STORE` |
| 1 | As the second row, with the second demotion or the return | 13,664,233 | |

Not covered: liveness, snapshots, an outdated copy of the store, a removal or replacement beside two demoted replicas, and more than two new entries, so also
writes after a complete readmission. A poll is one atomic read here; the other checks justify that. That the entry which passes the fence must be committed is a precaution: a search without that condition was stopped after 6 million states.

### What implementing it needs

| Part | Change |
|---|---|
| Store | One object per fence, `log/fences/ID-TERM`, of which the last key counts. Backup, restore and the detection of outdated copies must handle it. A replica's log passes if it holds the marker's entry and that entry's term is at least the fence |
| Log | No new field: `Member.is_demoted` exists. But a configuration with two demoted replicas changes the quorum, and earlier releases would commit with two |
| Messages | A field in `AppendRequest` for a rejoin that two voters hold. It can be omitted, because the poll of both other voters also ends the recovery |
| Feature level | 5, before the second demotion and the first fence |
| `quorum.h` | Elections, commits and log time take a majority of the *configured* replicas. Reads and `check_leader_timeouts` take a majority of the voters |
| `consensus_membership.cc` | `kMinVotersAfterDemotion` becomes 3, and `requires_configured_majority` no longer limits demotions |
| `consensus_election.cc` | A candidate whose pre-votes need a demoted replica waits for its fence write |
| `consensus_leader.cc` | `advance_leader` confirms a read by two only after a later read of the fence |
| `consensus_recovery.cc`, `consensus_marker.cc` | A poll that omits a demoted replica awaits the fence, as it does the marker |
| `driver_maintenance.cc`, `commit_marker.cc`, `recover_log_command.cc` | Write and read the fence, and say that the store is needed |

Costs: `recover-log` needs the store whenever it counts a demoted replica, and searches need it while only two replicas run. Two replicas elect no leader, so a leader must hand over,
and wait for its successor's first commit, before it stops. After a leader's *crash*, searches are still refused unless it returns within 4 s.

## Today's rule loses writes with two lost disks (K93)

With one demoted replica, `WEAK_FORCE_WITHOUT_STORE` is the implemented rule. It holds with one restart (307,929 states), and fails with two, also with the marker:

1. E is demoted, C and D are partitioned, and the store is down. `recover-log` makes A, B and E a majority, which acknowledges writes.
2. All three fail. The partition and the store outage end, and A and B restart with empty or old disks.
3. They copy the log of C, poll its members A to D, and find the stale marker's entry in that log. They recover without the writes, which only E holds.

The simulator reproduces it on the production code, with empty and with old disks (`ForcedRecoveryWithoutTheStoreSurvivesTwoErasedVoters`, a strict expected failure). With the store up in
step 1, they wait (`MarkerRevealsAForcedRecoveryToTwoErasedVoters`).

| Repair | Verdict |
|---|---|
| The fence | Holds in the model. It needs a new stored object |
| The forced leader acknowledges nothing until the marker has its term | Fails in the model, even if the store learns of the term at the moment of the election (`FENCE_AFTER_VOTES` with one demoted replica and two restarts). A and B vote for E, lose their disks, and recover from C and D before E has written. E's later term then overwrites what they commit |
| `recover-log` refuses while the store is unreachable | Only narrows the interval: the store can fail after the check, which is `FORCE_WITHOUT_STORE` again |
| Use a marker of an entry that no log holds as the fence | Not built. A leader that is then elected without force exits, because the store shows a commit that it lacks |
| Poll the demoted replica too | Four replicas could not restart beside a dead fifth, which is why demotion exists |
| Never count a demoted replica | Three intact disks of five could not be recovered |

## A cold start with four of five replicas

That is not automated. Let A, B and E commit a write, E stay down, and A and B return with older disks before the marker has the write. The four cannot tell
this from a start with current disks, although only two disks were lost. `recover-log` therefore reports whether the best log reaches the marker, and bounds the loss.
