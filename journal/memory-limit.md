# Staying within `node.memory_mb`

All figures are measured, in single runs on 3 cores of a 32-vCPU AMD EPYC virtual machine at a load
average of 15 to 55, unless marked otherwise.

## Problem

With `node.memory_mb=256` and `kestrel import --synthetic 0:1000000 --as-uploads`, a hot node of 0.2.0
reached 435 MB of anonymous memory. In a 256 MB cgroup both hot nodes were killed after 30 s. Release
0.2.0 counted only indexes, and left 8% for the rest.

The mappings in `/proc/PID/smaps` at that peak:

| Memory | MB | Change |
|---|---|---|
| Indexes, as reported | 210 | Retired segments did not count against growth. They do now |
| Heap: mostly the rules of 40,000 merchants, their index by buyer, and 32,768 retained log positions | 99 | Needed. Now measured |
| Large blocks: open deltas of up to 250,000 rows, their encodings, and download parts | 76 | A delta ends at 8,192 rows. A download part is 1/1024 of the memory |
| Partly used huge pages, of index arrays and per-thread search buffers | 25 | An array below 32 MB uses huge pages only where it fills them |
| Code, which the cgroup also counts | 22 more | Now measured |

Reading the code showed three more. Eight loads could buffer 64 MB of download each. A slow store kept
up to 1,024 deltas in memory, which now wait as files. Builders held the rules without using them.

A rerun showed a fourth: a partition of 79 MB came back from a reload so much larger that the capacity
fell by a quarter. An index learns which photos to group while it links, and a replay from an empty
snapshot linked last, so every photo became a node. A load now links its first 12,288 rows at once.

I had expected malloc's arenas to be the main waste. An idle cold node has nearly the same heap, so it
is the rules, and the arena settings are unchanged.

## Accounting

| Option | Verdict |
|---|---|
| A lower share for indexes | 256 MB needs about 45%, which would halve a 32 GB machine |
| A fixed reserve, or a model of each consumer | Rules have no upper bound, and the next buffer would be forgotten. Not built |
| **Resident memory less the indexes, as the node measures it** | Chosen. It is reported to the controller, and matters only where it exceeds the 8% |

On 32 GB the four margins are 1.7%, so indexes keep 92% while everything else is under 2 GB
(calculated). Admitting staged segments by the current overhead failed: a load's own buffers moved the
limit between 100 and 126 MB, so a segment was admitted and then dropped. Admission and the controller
now use the peak of the last minutes, and only the emergency measures use the current value.

## Making room

In 0.2.0 each node unloaded a superseded partition by itself. Replicas see the same log, so they did
that together. They also stopped indexing together when a split's children grew beside their parent.

| Option | Verdict |
|---|---|
| Only the first listed replica may unload | It cannot know whether the other one serves |
| Refuse uploads once the largest partition could not be held twice | Halves the capacity while builds lag, even of a node that could recover |
| **The controller names one replica, while another is ready** | Chosen. The job commits on that replica, and the other loads after the old segment retires |

A staged segment gives way before a live one stops indexing. Dropping it at once would race with its
commit on both replicas, so the node first reports it as not ready for 2 s. A partition with one replica
is never unloaded: handoffs shrink its replacement instead, which moves rows to the cold tier early.

With hot nodes, cold nodes and the builder each in a 256 MB cgroup, the same million uploads now end
with peak resident sets of 246, 120 and 208 MB, and none of 3,447 hot searches was incomplete. The price
is a capacity of about 480,000 rows, where 0.2.0 claimed 1.3M. Nodes that small also unloaded a replica
38 times, because the controller stages up to 250,000 rows at once.

## Serving before linking

A restarted hot segment served only after linking every replayed row, which once took 70 s on a starved
machine. Searches already scan unlinked rows exactly, within their work budget, and gateways already
use an unready replica as a last resort. So a segment now joins the table after its replay, and is
reported as ready after linking. That needs no timeout, and a healthy replica still gets the traffic.
Segments link one at a time, so that linking does not starve the replay of the others.

After killing both hot nodes with 120,000 rows to replay, the first complete answer came after 5.5, 7.0
and 5.9 s with 0.2.0, and after 1.1, 1.1 and 1.2 s now.
