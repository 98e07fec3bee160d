# L11: two runs of one command were not fenced

## Symptom

Found by an independent model tester. A stalled backup replaced a finished one. A resumed restore
deleted or added chunks in a live store. Overlapping exports published each other's files, and a new
sharded export joined an abandoned one.

## Cause

Each run checked its location once, and then wrote and deleted unconditionally.

## Fix

A token per run cannot stop a write that has passed its check. Instead, `store::claim_contents` records
in a write-once object what will be written, so overlapping runs write equal bytes or nothing. A restore
claims its backup in `log/origin`, and no longer deletes. A backup claims each chunk and its descriptor.
An import claims each row file and task result. An export's shard claims its output directory, and
starts a new export if it was claimed for another. Backup and restore also check at the end that their
objects still exist.

An export's local files differ between runs, so they use an `flock` per shard and temporary names per
process.

## Limits

A shard that never started in an abandoned export still joins it within 30 minutes. The shard that had
started then begins another export, and shards of two exports are refused together. `--export-id` avoids that.
[l11-claims-without-conditional-writes](l11-claims-without-conditional-writes.md) covers stores that cannot create an object atomically.

The claim also kept an interrupted shard from being repeated in a new directory, as release 0.3.0 had promised. It now
joins if another shard has finished, because a new run of all shards is then noticed at that one. Before that, the first
shard of a new run and a repeated one have the same input, so only `--resume` can tell them apart.
Test: `InterruptedShardJoinsAFinishedOneFromAnotherDirectory`.

## Tests

`StalledBackupDoesNotReplaceAFinishedOne`, `StoreOfAStalledRestoreAcceptsOnlyTheSameBackup`,
`StalledRunWithChangedInputReplacesNoRowFile` and `tests/integration/test_command_fencing.py`.

## Cost

A few small requests per object. A store that has begun one restore refuses any other backup.

## K24: a new export that starts with the interrupted shard

Found by an independent model tester. Shard 0/2 has finished, and shard 1/2 was killed. Within 30 minutes, a new run into another
directory starts with shard 1, which joins the old export. Shard 0 then starts a new one, and fails because the directory holds another
position. No wrong data can be imported, and running all shards once more succeeds.

In 0.4.0, no fix kept the promise that an interrupted shard can be repeated alone. Take two runs: in one, the operator repeats shard 1 on a replacement
machine, and in the other starts a new export with it. Its arguments, its directory and the cluster's state are equal, and the first run
needs the old position. Shard 0 cannot follow it afterwards: it would omit writes that were acknowledged before either command.

The proof assumes equal arguments. With `--export-id`, a shard joins only the export of that name, whatever its directory or history.

| Option | Verdict |
|---|---|
| Require the ID with `--shard`, and delete `--resume` and the directory rules | Simplest, and also covers a shard that never started. It breaks every documented sharded export, for a fault that cannot import wrong data |
| Derive the ID from the output directory | Shards in several directories would silently become several exports |
| An optional ID, and an error in the ambiguous case | Chosen. The error names `--resume` and `--export-id`. Repeating a shard in a new directory now always needs one of them |

Tests: `NewExportThatStartsWithAnInterruptedShardHasOnePosition` and `InterruptedShardInAnotherDirectoryJoinsAFinishedOneOnlyIfResumed`,
which replaces the test named above.
