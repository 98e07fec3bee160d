# Eviction, deltas and cheap handoffs

Measured figures are from 4 cores of a 32-vCPU AMD EPYC (Zen 5) virtual machine at load averages of 20
to 105, one run each unless stated. Figures for 3 billion images are calculated.

## Problem

A small handoff freed no hot memory, and a larger one rewrote every hot snapshot: 5.4 core-hours and
600 GB of store traffic. Every partition was also rewritten each 16M positions, because a restart
replayed the log from its snapshot. That is 2.3 GB per replica, or about 5 minutes of all log
replicas' links after a power loss. Each build read the log's whole range again.

## Eviction

[Eviction in place](in-place-eviction.md) has replaced the design of this section.

| Option | Verdict |
|---|---|
| Rewrite the snapshot on a builder | 9 to 16 core-us per held row, and 800 B of store traffic. Kept as the fallback for a node without spare memory, and for snapshots of which an eighth is handed off |
| Free lists for nodes and groups, rows as a ring | Not built. Only this costs just the removed rows, apart from a scan for incoming edges. But readers would need reclamation epochs, every array and the pending range of the linker would change while the search was being rewritten, and the memory could be reused only by the same partition |
| Copy the memory, then compact the copy in place | Not built. The copy needs a pause of the writer of about a second, on both replicas at once |
| **Copy the remaining rows into a new index, with the old graph** | Chosen. It reads only parts that never change, so nothing pauses, and the search code is untouched |

So this is not eviction in place, and it is linear in the partition. It needs the swap reserve, as a
snapshot does. The threshold of a thousandth bounds its cost per evicted row. At a daily handoff of
1/150 that is about 130 us, three times the cost of inserting the row. The daily handoff was an assumption:
with default settings, one is due every 7.5 days.

`eviction_benchmark --rows 1020000 --window-rows 1000000 --step-rows 6666`, alternating, 6 steps each:

| | Core-seconds per million held rows |
|---|---|
| Rebuild | 9.0 to 12.0 |
| Compaction, first version | 0.77 to 1.39, mean 0.97 (1.5 to 1.8 at 2M rows, before the faster search) |
| Whole groups copied without decoding | 0.74 to 1.11, mean 0.87 |

The rest is diffuse: decoding each row for its vector hash, page faults, the merchant table and the
edges. A copy of the memory would take about 0.1. Carrying the hash chains over would need the writer
to stop splitting buckets. I left that: a node of the 3B cluster holds 23M rows, so it takes 20 to 70 s
of the 5 minutes.

The copy starts from the position and watermark that the node had applied 5 s earlier, whose flags are
still in the history. Starting from the present would have held both copies for 5 s per partition,
until no gateway reads earlier.

### Graph repair

A lost edge is replaced by the nearest neighbor of the removed node that no other edge makes
redundant. Pruning the whole list again, as FreshDiskANN does, would drop reverse edges that keep
nodes reachable, and was not tried. Nodes left with few edges are linked again, and the neighbors of a
removed upper node are tested for promotion. If most nodes go, the rest are linked from scratch.

`--rows 1500000 --window-rows 500000 --step-rows 25000`, two complete turnovers, before the faster
search. Cells are recall / distances.

| Data | Built | After one turnover | After two | Rebuilt then |
|---|---|---|---|---|
| Reference | 0.9925 / 1,666 | 0.9920 / 1,634 | 0.9917 / 1,824 | 0.9925 / 1,705 |
| Clustered | 0.9964 / 6,952 | 0.9977 / 10,141 | 0.9973 / 10,092 | 0.9968 / 7,003 |

Recall and bytes per row do not drift. Search cost does: the upper layer grows by a quarter to a half,
and the margin only rises, because each copy takes the current one as its floor (0.100 to 0.119 in 20
steps). A snapshot resets both.

## Snapshots

| Option | Verdict |
|---|---|
| A builder shuffles the log into deltas | A restart would still look up every uploaded ID for replacements, and would depend on builders and the store |
| Flags by row, as cold checkpoints have | 3 MB per checkpoint whatever changed, and compaction renumbers the rows |
| Deltas with graph edges | A new node changes about 19 old ones, and replicas number nodes differently |
| **Each node saves its rows and the changes that matched** | Chosen. 176 B per upload and replica. The log replay is at most 250,000 positions, also for the builder |
| The builder extends the old snapshot by compaction and linking | Measured by the same benchmark: 3.1 against 7.7 core-s for a step of 5%. It moves more bytes, since the row files remain and the old index must be downloaded, and it keeps the drift above. Not used |

A change that matched no row is in no delta. A relisting after the product's last row was evicted is
such a change, so a delta's delisting must not apply to rows uploaded later. The builder applied
listing changes regardless of position; for deltas it now compares.

**The base snapshot is still rewritten whole.** The limit is the restart, which links the deltas' rows
again: 46 core-us each, 92 core-s for 2M. Serving before they are linked would exceed the work budget.
My first version kept the fixed 500,000 rows, which at 3B still rewrote 34 rows per upload, against
about 70 before. The limit now follows the nodes' threads, and the upload limit forces snapshots only
when it is near: about 13 rows per upload on 8-core machines. On the 2-core machines of the 3B run it
stays at 500,000.

## The tasks of a handoff

An earlier form of `python -m bench.lifecycle.handoff`: 400,000 images into 32 cold partitions, after
1M uploads. The three changes were measured together.

| | Before | After |
|---|---|---|
| Until the watermark moved | 11.3 s | 3.4 s |
| Manifest updates | 69 | 9 |
| Bytes that the log read from its files | 6,549 MB | 159 MB |

1. A builder caches the log's changes, and a task passes them through a Bloom filter of its own IDs.
2. Builds of up to 250,000 rows run side by side, each on one thread.
3. Their results share one manifest update per second.

A task of 12,500 rows then takes at most 0.4 core-s, so training per task did not need attention.

A deeper queue for all small tasks was a mistake: the second handoff of that run took 38 s instead of
15, behind merges that were already assigned. Only a handoff's tasks queue deeper now.

Not solved: a cold merge replays the IDs since its first segment was built, about 300M positions at 3B.
The cache holds about 90M and is dropped when no job runs, so each merge reads most of them from the
log. Mask checkpoints have the answer, but by index row, which row files do not know.

## The simulated year

[The last run](figures-before-0.5.0.md#a-simulated-year), in bytes per image and replica:

| Month | Partitions, hot / cold | Segments per cold partition | Memory, hot / cold | Disk, hot / cold | Store | Builder CPU, us | Builder writes, kB | Recall, hot / cold |
|---|---|---|---|---|---|---|---|---|
| 1 | 3 / 7 | 1.9 | 157 / 33 | 170 / 213 | 398 | 222 | 6 | 0.994 / 0.989 |
| 2 | 3 / 7 | 1.9 | 156 / 33 | 169 / 213 | 432 | 390 | 11 | 0.994 / 0.988 |
| 3 | 3 / 7 | 2.0 | 156 / 33 | 163 / 213 | 379 | 502 | 17 | 0.993 / 0.985 |
| 4 | 3 / 7 | 2.0 | 155 / 33 | 168 / 213 | 381 | 311 | 10 | 0.992 / 0.984 |
| 5 | 3 / 7 | 2.0 | 155 / 33 | 159 / 213 | 379 | 515 | 15 | 0.993 / 0.989 |
| 6 | 3 / 10 | 1.5 | 155 / 32 | 165 / 213 | 380 | 787 | 21 | 0.994 / 0.984 |
| 7 | 3 / 14 | 1.9 | 155 / 32 | 168 / 213 | 381 | 643 | 15 | 0.992 / 0.978 |
| 8 | 3 / 14 | 1.9 | 155 / 33 | 164 / 214 | 403 | 389 | 12 | 0.993 / 0.979 |
| 9 | 3 / 14 | 1.9 | 155 / 33 | 161 / 213 | 423 | 490 | 16 | 0.993 / 0.982 |
| 10 | 3 / 14 | 1.8 | 155 / 32 | 165 / 213 | 382 | 362 | 15 | 0.991 / 0.983 |
| 11 | 3 / 14 | 1.9 | 155 / 33 | 170 / 213 | 384 | 303 | 10 | 0.995 / 0.977 |
| 12 | 3 / 14 | 1.9 | 155 / 33 | 161 / 213 | 382 | 508 | 17 | 0.993 / 0.984 |

Nothing grows. Cold recall is
0.984 to 0.989 in 7 partitions and 0.977 to 0.984 in 14. I did not separate routing from sampling noise.

- The first run, with the fixed snapshot threshold, wrote 20.0 kB per upload, and the last 13.8. That
  first run is what led to the derived threshold. The cold format also changed between them.
- It exceeded my guessed bound of 25 kB in two months, with 28 while the cold partitions split. I
  raised the bound to 40. The last run's highest month is 21.
- The second run hung in month 8, waiting for the store to hold only live segments. Garbage collection
  works by build, so a split's replaced child stays until its siblings are replaced. That is bounded by
  one copy of the split partition. I changed the benchmark's condition, not the collector.

## Bugs

- The watermark's time was that of the last row in the row files. If the row at the watermark had been
  deleted, coverage gave an earlier time than the checker had seen for that position. It is older than
  this work, and showed only in a handoff of part of a snapshot under the checker.
- A load that waited for a compaction's memory reported the node as out of memory, which would have
  started a snapshot. Found by reading.

## Imports

More identical hot vectors than a builder can hold made an import retry forever. The plan now routes
its sample, and moves the oldest rows to the cold tier until every hot partition fits. The key stages
had 13 tasks for 8 shards at 300M rows; their count is now a multiple of the shards'.

At 3B the store peaks at 1,252 GB, at the commit. The sort keys are gone by then. Packing the row
files' IDs would save about 115 GB, and was not built. `--dry-run` and `--as-uploads` still need 32 and
72 B of scratch space per row.
