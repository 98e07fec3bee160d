# H5: a log replica whose `fsync` hung stayed ready

Found by an independent model tester, on real processes.

**How it showed.** With two such followers every write got 503, while the status was healthy.

**Cause.** The heartbeat's probe of the disk syncs nothing, and the status ignored the age of the replica's
pending write.

**Fix.** A write that is pending for 20 s is reported as a stalled component, so the replica counts as silent.
A write that waits for disk space keeps its own problem.

**Test.** `LogScenarioTest.StatusReportsAHungWriteButNotAFullDisk`.

**Cost.** None.
