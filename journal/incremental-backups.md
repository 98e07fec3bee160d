# Incremental backups, and going back to a position

**How it was known.** Each backup was a full copy, 1.2 TB at 3B images (extrapolated), and a wrong deletion could only be undone back to the last one.

## Sharing objects

Builds and chunks are immutable, so a backup names those of the last one and copies the rest. It first compares that one's last record with the log's,
because a forced recovery can reuse positions and build IDs. In the test, changing 1% of 3,000 images adds under 5% of the first backup.

| Overlapping runs | Verdict |
|---|---|
| A lock in the manifest | Rejected. A killed run would block the next for 30 minutes |
| Consecutive numbers, created exclusively | Built first, and dropped. Without conditional writes, the next run completes a killed run's claim and then fails, and two killed runs need an operator |
| A descriptor under its position | **Chosen.** Runs may overlap, because `--keep` deletes no chunk, and only builds that the cluster no longer needs. A running backup's pin is such a need |

A run that is killed at its end can leave one partial chunk for good.

## Going back

The manifest at the target names builds that came after the backup, which the cluster may have deleted since.

| Option | Verdict |
|---|---|
| Keep every build in the store for days | Rejected. Several times the catalog's size |
| Replay the records unchanged, then reset the layouts | Rejected. The watermark would decrease, which no later replay of that log accepts |
| Rewrite the later manifest updates to change no segment | **Chosen.** Positions stay, and the hot tier derives the later uploads from the log |

An import's rows are in neither the backup nor the log, so the restore stops before its commit.

**Not done.** A backup has no checkpoint yet, so its restore still replays the whole log, and `--archive` reads that log once more to derive the manifest.
The descriptor already has the field. Nothing was timed at 1M images or more.

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Back up

```sh
kestrel backup --config cluster.toml --output /backups/2027-01-08
kestrel backup --config cluster.toml --output https://s3.example.com/backups/2027-01-08 \
  --credentials-file s3.key --region eu-central-1
```

The cluster keeps serving. The backup holds its state at one log position, which includes every
write acknowledged before the command started. The command needs only a log majority and the object
store.

| In the backup | Not in the backup |
|---|---|
| Every retained log record up to the position, and with `log.trim` a checkpoint: images, deletes, listing changes, visibility rules, versions and API key hashes | `cluster.toml`, certificates and `admin.key` |
| The index and row files of both tiers, bulk-imported images included | Idempotency keys, builds in progress, and deltas and mask checkpoints, which only shorten restarts |

- A full backup has the size of the log plus the index and row files. It is not
  encrypted, and it contains the vectors of deleted images.
- Each object is checked against its checksum while it is copied. A corrupt one fails the backup.
- The object `backup` is written last. Without it a backup is incomplete, and `restore` refuses it.
- Of two overlapping runs into one output, only the first to finish succeeds.
- The command waits out throttling and outages of either store.
- An output that already holds a backup or a cluster's store is refused. So is a cluster whose bulk
  import has not committed.
- A pin in the manifest keeps garbage collection from the objects that are being copied. If the
  command dies, its pin expires within 30 minutes.
- `TMPDIR` needs space for four index files.

#### Incremental backups

```sh
kestrel backup --config cluster.toml --output /backups/daily --incremental --keep 14
```

The output then holds several backups of one cluster, which share their objects. Each restores alone, and adds only the records and
the builds since the last one. `--keep N` then deletes all but the newest `N`, and what only those needed; nothing else deletes any.
Records stay until the cluster has expired them and no kept backup holds them. After an erasure, the next backup copies the records again.

- Shared objects are checked for their presence and size, and not read again. Start a new output from time to time, or test a restore.
- A new output is required if a shared log chunk is missing, or a forced recovery gave up records of the last backup.
- The metric `last_backup_age_seconds` covers both kinds of backup.
