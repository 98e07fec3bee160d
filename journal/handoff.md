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
