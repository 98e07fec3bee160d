# Handoff, snapshots, merges and splits

Measured figures are single runs of `kestrel local` on a 32-vCPU AMD EPYC (Zen 5) virtual machine
with 125 GB, shared with other load (load average 45 to 190). Times are therefore pessimistic. Byte
and update counts do not depend on the load. Options without a measurement were not built.

## Problem

Rows must move from hot to cold while any process can crash or pause. No query may find a row in
both tiers or neither, and a stalled build must not exhaust hot memory.

## Where progress lives

| Option | Result |
|---|---|
| The controller sends tasks by RPC and remembers them | A standby must reconstruct them, and a stale builder needs separate fencing |
| Assignments in the manifest, results in heartbeats | Each result waits for a heartbeat and a poll, and must be repeated until it is seen |
| **Both in the manifest** | Chosen. The version comparison that fences a paused controller also fences a paused builder. Builders have no RPC server |

With 4,000 images, a handoff takes 0.6 s including eviction, and a rebuild 0.3 s. With 8,000 images
in 11 partitions, the watermark moves after 0.95 s and the merges and snapshots end at 2.3 s. The
price was traffic; see [placement](placement.md#100-processes).

Each attempt gets its own object keys and segment IDs, and belongs to one start of one builder
process. Binding it to the builder's name would let a killed process's late upload overwrite its
successor's.

Jobs exclude each other by partition instead of comparing inputs at commit: a handoff takes the
whole cold tier, and every other job one partition. Optimistic commits would discard a finished
handoff whenever a split won. Handoffs and cold rewrites alternate, because either priority starves
the other under continuous requests.

## Where a build gets its rows

| Source | Cost at 3 billion images (calculated) |
|---|---|
| The log | Every partition's build replays 150 days of IDs, 18 GB. Imported rows are not in it |
| Index files | Vectors are quantized, so errors accumulate and partition assignment changes |
| **Row files beside each segment, then the log** | Chosen. 176 B per image in the store. A build replays only the log since its row files were written |

Replaying changes that rows already reflect is harmless: a mask affects only lower positions, and
the last listing record wins. A build therefore merges row files of different ages by replaying from
the oldest, and the shuffle applies no changes at all.

Remaining cost: each build replays the log by itself. In the 100-process run, 200 builds each read
the same visibility records, by estimate most of the 1.4 GB that the log sent. At full scale, a week
of IDs is 0.8 GB per cold partition and a week of vectors 5 GB per hot partition (calculated).
Shuffling the log once per round of snapshots would remove the second, but would make the last
partition of a staggered round replay for longer.

## Admission

The obvious limit is capacity minus the rows that nodes report. It overshoots without bound when
nodes lag, and changes with every heartbeat. The limit in use depends only on the manifest:
capacity, less the snapshots' rows, plus the upload count at the oldest snapshot. It overestimates
by the uploads between the oldest and the newest snapshot, so a snapshot is renewed before that
reaches half the headroom. An idle cluster writes no manifest updates.

## Memory is returned

Handing off half of 1M hot rows took a hot node's indexes from 190 to 96 MB, and its resident memory
from 338 to 240 MB. Under `kestrel bench` (2M images, 500 searches/s, 1,500 uploads/s), a handoff of
500,000 took 10 s with no violation or partial answer, and eviction ended 8 s later. In that run,
resident memory fell only from 338 to 329 MB. The likely cause is the allocator problem below: with
a fixed mmap threshold, the first experiment gave 274 and 175 MB. In-place eviction was not built.

## Bugs and wrong guesses

| Found by | Problem | Fix |
|---|---|---|
| An integration test with a 512 MB budget | A builder's idle memory after each of five rebuilds of 200,000 rows was 203, 300, 417, 502 and 578 MB. `malloc_trim` was assumed to suffice, but glibc raises its mmap threshold and each short-lived thread's arena keeps freed blocks | A fixed 1 MB threshold, and row files sized by the budget (measured together): 52 MB idle each time, and a peak of 128 MB instead of 684 |
| Calculating the memory bound | A split held the parent and one child, so a partition that grew 60% past a builder-bound limit could never split | A split samples, then reads its input once per child |
| The same | A snapshot planned before a builder outage stayed a snapshot, however large the partition became | A hot task is planned again at each assignment |
| The same | A handoff of unfamiliar vectors can send a whole batch to one cold partition | If a shuffle's section exceeds the build limit, the handoff halves its range |
| Review of the commit condition | A handoff waited for the first cold segment, which it keeps. If that was corrupt, its rebuild waited for the handoff | A commit waits only for new segments |
| Review of retries | A builder that fails everything has the shortest queue, so it would get every retry | Retries visit builders in turn |

A split that leaves over 90% of the rows in one child is abandoned, and tried again at twice the
size. Otherwise thousands of copies of one photo would be split forever.

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Jobs

The active controller starts these jobs by itself. Searches and writes continue during all of them,
and without any controller.

| Job | Starts when |
|---|---|
| Handoff | The oldest hot images are 5% older than `handoff.age_days` (every 7.5 days by default), the hot tier's headroom is in use, or `POST /v1/admin/handoff` asks |
| Snapshot | A hot partition has received 50% to 100% of `hot.max_replay_rows` uploads since its snapshot, or the whole tier half the headroom while the capacity is near. Or an eighth of the snapshot's positions are handed off. Or a replica is out of memory and the snapshot has handed-off rows. Or the snapshot is 512 million positions old, or 16 million if it is empty |
| Merge | A cold partition's later segments have more than an eighth of the first one's rows |
| Rebuild | More than 20% (and 1,000) of a partition's stored rows are deleted or evicted, a stored file is corrupt, a cold segment is 512 million positions old, a file has the format of an earlier release, or `POST /v1/admin/rebuild` asks |
| Split | A partition exceeds the partition limit. One whose vectors are nearly all identical is tried again when it has doubled |
| Join | Sibling partitions together have had at most half of their peak rows, and half of the partition limit, for `controller.join_delay_s`. Siblings of over 2 million rows each also join if they fit in 75% of the limit, or all of them in 90%. Each tier runs one join at a time, and cancels one that keeps failing or lacks memory |

A search costs less in a few large partitions, so each tier's partition limit is as high as these
bounds allow, at the tier's measured bytes per row:

| Bound | A partition takes at most |
|---|---|
| Repair | 13.5 GB, which a serving node downloads in seven minutes |
| Memory | What the smallest node would have free if the largest machine were lost, but at least an eighth of that node (a sixteenth if cold), and at most half of the median one |
| Cold disk | Two thirds of what the smallest disk would then have free, but at least a sixth of it, and at most a third of the median one |
| Builders | What the largest builder can build in 85% of its memory: 480 B per cold row, and 330 B per hot row, or 200 B if 2/15 of its disk hold 256 B per row |
| `partition.max_rows` | That many rows, and 60 million cold ones |

A hot build that does not fit the builder's memory keeps only the 8-bit codes, and later the graph, in
memory. Everything else is in scratch files under the data directory, which leave nothing behind after a
crash. The task fails unless the disk has 240 B per row free, which includes the snapshot. If another process
fills the disk during the build, the builder exits and the task is assigned again.

A handoff too large for one build per partition moves the watermark in several steps. A hot
partition with more identical vectors than a builder can hold is handed off, and stored as several cold
segments.

The ages in positions and the threshold of a merge are scaled by 0.5 to 1.5 for each
partition, so that rewrites do not fall due together. A handoff waits for running cold rewrites,
splits, repairs and one more rewrite. The other queued ones follow it.

A job commits once its segments are loaded on every responsive replica. If only some replicas load
them, it commits after 15 seconds plus 40 seconds per million rows, at most 15 minutes. Outside
handoffs and imports, a machine swaps one large partition at a time.

A job is blocked if all running replicas have lacked the memory or disk space for one of its segments
for 12 seconds. Until it commits, the status lists `build_failing` with the nodes, the resource and the remedy.

| Blocked job | Response |
|---|---|
| Handoff | It is cancelled, and starts again with half the range after the cold rewrites that are due |
| Rewrite | It is cancelled, and starts again after a delay that doubles from 30 seconds to 15 minutes. A hot one also starts a handoff of an eighth of the hot tier, then of a quarter, then of half, and starts again after each |
| Rewrite of a partition that no replica can hold | It commits, and the result is placed on nodes with room |
| Import | It commits, which frees the partitions that it replaces. Answers are partial until the new ones are loaded. If its cold partitions would not fit then either, it waits for more nodes or `--abort` |
