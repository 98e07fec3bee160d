# U: the other leads on stored data

An independent model tester had no time for these. Each verdict is by reading, unless it names a test.

| Lead | Verdict |
|---|---|
| A failed `getdents` ends a node with an exception | Fixed with [L18](l18-read-error-truncates-log.md): nodes use `list_directory`. Two loops remain in commands, whose `main` catches the exception and exits with 1 |
| One abort for "no memory for a TLS session" | Not reproduced. Its suspected cause, OpenSSL's exit handler, is fixed with [H13](h13-refused-start-crashes.md) |
| A store is copied while the cluster runs | [Confirmed, and the procedure is corrected](u-moving-a-store.md) |
| A row file from a later backup of the original cluster has other rows | Fixed with [L20](l20-row-files-bound-to-manifest.md): `test_restored_cluster_reuses_no_id_of_the_original` and `ValidFileWithOtherRowsIsDataLoss`. Row sets of earlier releases have only their row count |
| A second log's controller and builders use the real store | Fixed with [L19](l19-second-log.md): `SecondLogTest` |
| A listing omits an object whose `stat` fails | Fixed: `FailedStatFailsTheListing` |
| A learner counts as an intact voter | Fixed with [L3](l3-repair-counts-non-voters.md): `OutdatedPeerTest` |
| A cut-off follower writes urgent chunks of an abandoned history | Fixed with [L9](l9-history-of-forced-recovery.md), within its limit for old records. It can still add a chunk, but replaces none, and reads reject it: `OnlyTheRecoveredLogReplacesChunks` and `RecordsThatAForcedRecoveryGaveUpAreNotServed` |
| An export reads a stale chunk | The same, because it reads through a replica |
| `fill_later_ranges` keeps stale frames | Fixed with [L2](l2-stale-frames.md): each range's fetch checks the previous term, and a scan follows |
| A shard joins an abandoned export | Partly fixed with [L11](l11-overlapping-commands.md), which states the limit. A standstill of log time extends its 30 minutes |
| A repeated `--as-uploads` is skipped, or uploads every row again | Fixed with [L13](l13-import-of-changed-files.md) and [L14](l14-uploads-of-an-import-undo-writes.md) |
| A node is cut off while every log replica is replaced | Confirmed; see [H6](h6-log-replica-address.md) |
| A search node's store credentials can forge a delta | Open, and documented as a limit of the access policies. Not tried |
