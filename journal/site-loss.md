# Restoring a lost site from its object store

**How it was known.** With every disk lost and the store intact, release 0.4.0 restored nothing. The store lacked up to 16 MiB of the newest records, and
a backup's restore replays the log from position 1: 1.8 hours more for each year of uploads (extrapolated).

## The newest records

| Option | Verdict |
|---|---|
| End a chunk every 2 s | Rejected. 43,000 chunks a day, in a listing that every replica reads every 30 s. The archiver's scrubbing would also delay the flush |
| Rewrite one object with all unarchived records | Rejected. 8 MiB per write on average, and a late put lowers it |
| Small tail objects on their own thread, deleted once a chunk reads back | **Chosen.** Each record is stored twice for a time |

Chunks that a forced recovery gave up stay in the store, and a restore has no index to reject them by. The first idea, the record with the highest term,
is wrong: a second forced recovery can return to the first history. Each tail object therefore carries the term of every position.

## The checkpoint

It is the state machine's snapshot without the parts that records do not determine, so a new kind of state needs no second serializer.
The index is left out too, because it grows with the history. The restored log knows only the terms of the earlier records.

| Question | Rejected | Chosen |
|---|---|---|
| How replicas get it | Each reads the store: applying an entry would do I/O | The leader replicates the parts as commands |
| How garbage collection learns its needs | The controller reads `log/`: every existing access policy would refuse that. A position in a key: the controller sees a release later than it happened, and would wait for a checkpoint that nothing triggers | The leader returns them with the manifest |
| What a new leader reports | The stored checkpoint's needs: it may be of a history that was given up | None, until it has written its own |
| How many are kept | Two: garbage would wait for two more | One. A damaged one costs a full replay, since no record expires yet |
| The older records | Not copied: backups and imports read them. Copied first: the time would grow with the history | Copied after the cluster may start |

**Costs.** Garbage stays until the next checkpoint: a few seconds with a small state, and about 8 minutes with 2 GB (extrapolated from the pace of 4 MB/s). A store
that is too full for a checkpoint is no longer freed by garbage collection. While records commit, the leader sends about a dozen small requests every 2 s.

**Next uses.** Retention can expire the records before `find_replay_position` of a checkpoint that counts, and erasure can wait for the same checkpoint. Neither needs another format.

## Time

Measured on 6 busy cores of an AMD EPYC virtual machine, with directory stores and `kestrel local`. The catalog is 100,000 cold images. The long history
has 2M further uploads and their deletions, so the log has 307 MB instead of 22. Each cell gives three alternating runs, in seconds from the command's start.

| Input | History | Until the cluster may start | Until complete answers | Until the command ends |
|---|---|---|---|---|
| Store | Short | 0.32, 0.27, 0.52 | 2.21, 2.71, 2.63 | 0.50, 0.53, 0.71 |
| Store | Long | 0.46, 0.37, 0.38 | 2.79, 3.30, 2.71 | 1.22, 1.17, 1.15 |
| Backup | Short | 0.26, 0.28, 0.30 | 3.22, 3.09, 3.12 | The same as the first |
| Backup | Long | 0.89, 0.84, 0.82 | 10.65, 10.51, 10.99 | The same as the first |

The history multiplies the time until complete answers by 1.26, 1.22 and 1.03 from the store, and by 3.3 to 3.5 from a backup. The older records
are copied on the same cores meanwhile. A year of history and larger catalogs were not measured.

## Tests

`simulate site` restores a copy of the store about 65 times per seed, three times in four during a job. Its first 1,600 seeds found no fault, and
each of 22 mutants is detected, 9 of them by it within 40 seeds. `LostStoreTest` scripts forced recoveries, deposed leaders and damage, and
`test_site_loss.py` runs real processes on a directory and on MinIO.

## An inconsistent checkpoint aborted every replica

The fuzzer of log commands found that adopting a checkpoint whose state contradicts its history failed a check, on every replica and at
every start. A temporary state machine now loads the checkpoint first, and the command is rejected if that fails. So the state is parsed
twice, which the times above do not include.
