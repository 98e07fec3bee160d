# H5: a log replica whose `fsync` hung stayed ready

Found by an independent model tester, on real processes.

**How it showed.** With two such followers every write got 503, while the status was healthy.

**Cause.** The heartbeat's probe of the disk syncs nothing, and the status ignored the age of the replica's
pending write.

**Fix.** A write that is pending for 20 s is reported as a stalled component, so the replica counts as silent.
A write that waits for disk space keeps its own problem.

Another independent model tester showed that the leader still never demoted such a voter of five, because it answered
heartbeats. It answers no poll, so the other four could not restart. Its responses now report a write that has been
pending for 3 s, and the leader counts that as silence in every membership rule. It still confirms reads.

**Tests.** `StatusReportsAHungWriteButNotAFullDisk` and `VoterWithAHungWriteIsDemotedUntilItsDiskWorks`.

**Cost.** A replica is not promoted while one of its writes takes over 3 s.
