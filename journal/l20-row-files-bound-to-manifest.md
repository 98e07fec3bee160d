# L20: any valid row file passed for the right one

## Symptom

Found by an independent model tester. A stalled import or restore, or a lost write, put another valid
file under a row file's key. The scrubber and backups accepted it, and the next build made its rows
permanent.

## Cause

A file was checked only against its own checksums, and build IDs repeated after a restore or a forced
recovery.

## Fix

`RowSet.file_checksums` holds 32 bits of each file's directory checksum. Builds, the scrubber, export
and backup read through one function that compares it. Older nodes keep the unknown field, so it needs
no feature level. One checksum per set was rejected: a handoff reads only the first files, and a repair
must know which file is wrong.

A controller's first update under each log leader skips a random range of IDs, since a leader change is
all that it sees of a restore or recovery. A sharded export skips too; an import's keys already had
random parts. Garbage collection asks the leader for the manifest after each listing, so a controller of
a discarded history deletes nothing.

Row sets of earlier releases have no checksums until they are rebuilt. For those, only the scrubber's
new comparison of the row count applies.

## Tests

`ValidFileWithOtherRowsIsDataLoss`, `RowFileOfAnEarlierSnapshotIsReplacedFromTheLog`,
`ScrubDetectsMissingRowsWithoutFileChecksums`, `NothingIsDeletedWithoutTheLatestManifest` and
`test_restored_cluster_reuses_no_id_of_the_original`.

## Cost

4 bytes of manifest per file and row set: 600 KB for 600 import files in 250 partitions, by calculation.
One manifest transfer per collection pass. IDs have ten or more digits after a leader change.
