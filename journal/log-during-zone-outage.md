# A restart of a log replica during a zone outage

**How it was known.** With two of five replicas down, the restart of a third refuses every search until the zone returns or an operator accepts data loss.

| Option | Verdict |
|---|---|
| Demote both silent voters | Unsafe: two disks could hold the only copies (`WEAK_DEMOTION_LOWERS_MAJORITY`) |
| Demote both, but apply no record before three replicas hold it | Neither modelled nor built. It needs a second commit index in reads, snapshots, trimming and the marker |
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
| That, and commit nothing after such a forced recovery until the marker has its term | Neither modelled nor built. Both recoveries would need the store |

## A cold start with four of five replicas

That is not automated. Let A, B and E commit a write, E stay down, and A and B return with older disks before the marker has the write. The four cannot tell
this from a start with current disks, although only two disks were lost. `recover-log` therefore reports whether the best log reaches the marker, and bounds the loss.
