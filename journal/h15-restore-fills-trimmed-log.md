# H15: the backup of a trimmed log did not fit the same disks

Found by an independent model tester. The replay of a backup filled all three log disks of a cluster
with `log.trim`, and the log never opened.

**Cause.** The archiver, which permits trimming, ran only once the log was open.

**Fix.** With `log.trim`, followers run it during the replay, and the leader before each chunk. The
backup's chunks are already in the archive, so it only verifies and trims. The replay pauses while a
log disk is below `log.min_free_mb`.

**Test.** `ArchiverTest.BackupIsTrimmedWhileItIsReplayed`.

**Cost.** The leader verifies each chunk before the log opens instead of afterwards.
