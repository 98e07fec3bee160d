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

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Memory

A search node measures what it holds besides indexes, mostly rules, and keeps four
margins of 1/256 of its memory plus 8 MB (less on small nodes). Indexes may use the rest, and at most 92%,
of `node.memory_mb` or of the machine's pool. Rule
writes are refused beyond a share of the smallest node. A node that is added
with too little memory for the existing rules exceeds its limit.

The buffers of a hot node's graph walks share 1/32 of its memory plus up to 8 MB. Beyond that, long walks end as
`overloaded`. A cold node has the same budget. Half of it limits the concurrent reads, at 512 KB each but at least 4 per thread,
and the other half the lists and candidates of long searches. A gateway keeps at most a sixteenth of its memory in rule history; a
search by `image_id` that needs more gets 503. Memory besides indexes delays loads at once, but lowers the hot capacity or blocks a job only once it has
been in use for 30 s. A node near its limit loads one segment at a time.

| Hot indexes exceed their limit by | The node |
|---|---|
| Anything | Loads no staged segment |
| One margin | Unloads staged segments. For a minute, each needs one more margin of free memory to load again |
| Two margins | Releases replaced segments early |
| Three margins | Stops indexing uploads, so its answers are partial. Removals still apply |

If replicas cannot hold a partition beside its replacement, the controller lets up to half of them
unload the old one while the others serve it. The only replica of a partition keeps it, so a
cluster with one replica needs room for a second copy of a cold partition.

### Memory of the log and the rules

These figures are measured with `log_memory_benchmark` and `visibility_benchmark`, except the
calculated 10 B. The totals are extrapolated, and apply to each process.

| State | Held by | Size | Example |
|---|---|---|---|
| Delisted products, until they are relisted | Log replicas | 2 B each if IDs are assigned in sequence, 7 B if they are random | 240M a year: 0.5 to 1.7 GB a year |
| Idempotency keys, for 24 to 25 hours | Log replicas | 29 B each, for at most 68M keys. Uploads and relistings with a key get 429 from 64M on. One of a write with stale items counts as three, plus one for each 14 of them | 250 keyed requests/s for 6 hours: 160 MB. At the limit: 2 GB |
| Versions, for 169 to 170 hours | Log replicas | 19 B each, or 21 B with unused heap, for at most 44M. Versioned uploads stop at 41.25M, which leaves room for removals. Beyond the limit, removals share 1M more entries | 5M versioned writes a day, each of another product: 740 MB. At the limit: 940 MB |
| The images and merchants of versioned `PUT` requests, for 7 to 8 days | Log replicas | By calculation, 16 B per image and 24 B per request, for the latest 16M of both. Older ones, and those from before an upgrade to 0.4.0, are read from search nodes when a deletion needs them | At the limit: about 340 MB |
| Versions of products' attributes | Log replicas | 38 B per change of one integer, measured with `attribute_benchmark`. Changes of products' attributes with an idempotency key get 429 from 48M keys on | At the limit: 1 GB |
| Late deletions of merchants in progress | Log replicas | By calculation, about 100 B for each of at most 20,000, and 32 B for each of the last 100,000 uploaded images | At the limit: 5 MB |
| Approved and blocked buyers | Log replicas, gateways and search nodes | About 10 B each | 1.1M approvals: 11 MB |
| The same, by buyer | Search nodes | About 21 B each | 1.1M approvals: 25 MB |

The rules count 31 B per buyer, 64 B per region and 160 B per merchant. On every gateway and search node, they may take half
of the `node.memory_mb` that indexes leave, and at least a sixth of it or 16 MiB. A write that would exceed this gets 507.
Only its net growth counts, so a write that removes at least as much as it adds is not refused, nor is a suspension.

A write that adds at most 500 buyers and regions may exceed that share by 1/32. It may also use memory that the nodes measure as unused,
except for the last 1/16 of `node.memory_mb`, until the rules take five eighths. If it adds only blocks and excluded regions,
these fractions are 1/16 and 1/64. For up to 3 s after an election, larger writes can get 429.

A product has up to two versions. `kestrel_node_log_log_versions` is their total.

Deleting a product does not remove it from the delisted set. To free that memory, relist the product
after deleting it.
