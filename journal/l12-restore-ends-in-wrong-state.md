# L12: a restore ended with another state, an empty catalog or no start

## Symptom

Found by an independent model tester. A second restore after a partial replay left the first backup's
state. A cluster started empty beside a restore that waited for its input, and an open log ignored a
restore into its emptied store. A late put undid a finished restore, and a power loss revived the
marker.

## Cause

`log/restore` was the only record of a restore. It was written late, replaced and deleted.

## Fix

Each run first writes an object that makes a new log wait, and removes it if its input is no backup.
The marker is created conditionally, and has no effect once `log/created` exists. The command and
the log both claim the descriptor in `log/origin`. A leader that resumes a replay compares its last
record with the backup's. An open log refuses a store that has a restore marker and no creation marker.

## Tests

`ClusterWaitsForARestoreThatWaitsForItsInput`, `ForcedRecoveryOfEmptyReplicasDoesNotReplayAnOldRestore`,
`StoreOfAStalledRestoreAcceptsOnlyTheSameBackup` and `PartlyReplayedLogDoesNotOpenWithAnotherBackup`.

## Cost

A few small objects. A first version shared one marker between runs, so a wrong `--input` kept the
cluster from starting; an independent model tester found that.
Its fix then released the cluster after any
permanent error, such as expired credentials, which another tester showed. Only a missing descriptor does so now.
Test: `ClusterWaitsAfterARestoreThatCannotReadItsInput`.
