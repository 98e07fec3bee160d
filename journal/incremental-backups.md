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
