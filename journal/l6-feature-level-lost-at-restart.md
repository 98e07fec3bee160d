# L6: a full restart admitted a replica of an earlier release

Found by an independent model tester. After the level had risen, all nodes restarted, one log
replica with 0.2.0. It finished recovery, applied the log differently and rewrote the archive.

**Cause.** Until a leader is elected, a replica knows only the level in its snapshot, which can be
256 MB old.

**Fix.** A replica takes a snapshot as soon as it applies a higher level, and every message carries
the highest level that its sender knows, for peers with an empty disk. An outdated peer gets no
commit index. A required snapshot is no longer cancelled by one that was already being written.

The level is not durable between its commit and the first such snapshot, which starts within 25 ms.

**Tests.** `OutdatedPeerTest.OlderReleaseDoesNotRecoverInAFullRestart`, and
`OutdatedReleaseTest.NoFullRestartLetsItApplyEntriesOrRewriteTheArchive`, which also checks the archive.

**Cost.** A full restart with such a replica waits until that one runs the new release.
