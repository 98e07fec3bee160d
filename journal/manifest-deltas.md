# Manifest updates that cost their size

All figures are measured, once each, on a 32-vCPU AMD EPYC virtual machine at load averages of 40 to 95
from other builds, at nice 19. The command is `python -m bench.cluster_cpu handoff`: 150 processes, 125
hot and 375 cold partitions, and a handoff of 100,000 images. Rows 3 and 4 also set
`recall.cpu_percent=0`.

## Problem

An update named unchanged partitions and tasks by reference, but each of 150 processes parsed about 900
references, searched linearly for each, copied the whole manifest and validated it again.

## Options

| Option | Verdict |
|---|---|
| Move tasks out of the manifest | A second replicated structure, with its own compare-and-swap, snapshots and upgrade. Staged partitions would still change the manifest |
| A view for nodes, without tasks | Replicas would derive a second record stream, and gateways show tasks in status |
| Hand-written persistent structs | Every reader of `pb::Manifest` changes, and each new field needs code |
| **Protobuf messages that borrow their submessages** | Chosen. Readers keep `shared_ptr<const Manifest>`, and a new field needs nothing |

A delta is computed on the wire format, so comparing two subtrees is one `memcmp`. Applying it creates only
the messages on the changed paths, and attaches the others with `UnsafeArenaAddAllocated`. The deleter
owns and detaches them. Task progress is under 100 bytes plus the manifest's scalars, so it still goes
to every node: `apply_delta` is 1 to 2% of the profile of a node during a handoff.

## Results

| Step, each on top of the last | Seconds | Core-seconds | Search nodes | Log | Builders |
|---|---|---|---|---|---|
| Before | 30.2 | 476 | 274 | 72 | 91 |
| Deltas | 23.6 | 198 | 63 | 55 | 57 |
| [Batched polls](write-cost.md); a standby controller stays idle | 35.0 | 228 | 62 | 69 | 75 |
| Builders report from their own state, several results at once | 2.8 | 21 | 8 | 2 | 9 |

The idle cluster uses 1.9 to 3.3 cores, which is most of the search nodes' share in rows 2 to 4.

**Wrong guess.** I expected deltas to finish the job. The handoff did not get shorter, because its 439
updates were serial and each took 80 ms: a builder fetched the manifest, which the leader copied on its
consensus thread, compared it by reflection, and lost the compare-and-swap to another builder. The leader
then copied it again to check permissions. A builder now edits a skeleton of its follower's manifest that
holds only its own attempts. The delta of that skeleton is valid for the whole manifest, and the leader
accepts it by deriving the same bytes.

The last row has two causes that were not measured apart: that change, and the builders'
batching of small tasks, which cut the updates from 439 to 25.

## Left as it is

- The controller still copies the manifest and fetches every status for each plan, and a gateway rebuilds
  its topology for each update (7% of its profile). These are few processes.
- A split sends the staged routing tree whole, about 130 bytes per partition.
- Replicas validate each update in time linear in the segments.
