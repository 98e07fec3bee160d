# Lookups by ID

## Problem

Partitions follow vectors, so a lookup by image ID, a product's list and a search by `image_id` asked
every partition: 253 at 3B images. Search nodes have under 1 B per image to spare, IDs may be random
64-bit numbers, and answers must stay exact while rows are replaced, handed off, split and joined.

## Options

Only the last was built. The other figures are calculated, for 3B images and 253 partitions.

| Option | Cost | Verdict |
|---|---|---|
| ID ranges per segment | Nothing | Every partition spans all IDs of its tier, and random IDs have no ranges |
| A table from ID to partition, sharded over the nodes' disks | 5 B per key and replica; one more round trip and page read | Exact without false positives, but a third stored structure that every handoff, split, import and repair must update atomically |
| Filters sharded over the search nodes' memory by hash | 2 B per image in all; one more round trip | Takes 6% of the cold budget, and nodes would have to call each other |
| Filters on the gateway's disk, interleaved so that one read tests all | 6 GB of disk per gateway; a 34 KB read per lookup | A gateway would need a disk and blocking reads, and each new segment rewrites its group |
| **Filters in each gateway's memory** | 2 B per image and gateway; no round trip | Chosen. A gateway uses under 100 MB otherwise |

The chosen design is only a cache. A segment without a filter is asked, so nothing has to be
consistent with it, no format changes, and it works on segments of 0.1.0.

## Why it is exact

- A cold segment never gains an ID, so its filter is keyed by segment ID and never changes.
- A hot filter is keyed by partition ID, which survives snapshots. The gateway routes each logged
  upload and adds its keys before the position becomes readable. Uploads during a fetch are buffered.
- A node may have dropped rows that were deleted or handed off before the fetch. A hot filter is
  therefore used only for reads at or after the position of its last page.
- An import adds rows without the log, and a join changes a routing node. Both drop every hot filter.
- Deletes remove nothing. A stale key costs one request, until uploads of a fifth of the partition's
  rows cause a new fetch.

An image that no candidate holds is then looked up everywhere. The filters would justify a 404, but
the API promises 503 unless every partition answered. A product's list has no such promise.

## Measurements

Measured once through `kestrel local`: 2M reference images in 63 hot and 190 cold partitions on 8 + 8
nodes, 400 requests per row, on 4 cores of a 32-vCPU virtual machine at load average 75. Segments
this small get 4 B per image.

| Read | Filters | Messages | Partitions |
|---|---|---|---|
| Image | None | 14.2 | 254 |
| Image | All | 1.00 | 1.01 |
| Product | None | 14.1 | 253 |
| Product | All | 1.12 | 1.37 |
| Unknown product | All | 0.01 | 0.01 |
| Image | 1.4 B per image, 5 missing | 4.3 | 9.0 |

The last row's filters did not all fit, because the budget ignored each filter's minimum size. It now
counts that.

False positives per filter are calculated for this Bloom filter, and extrapolated to 253 partitions.
`IdFilterTest` confirms the first rate for dense and for random IDs.

| Bytes per image | 4 photos per product | Extra partitions | One photo | Extra partitions |
|---|---|---|---|---|
| 2 (6 GB) | 0.4% | 1.1 | 2.9% | 7 |
| 1 | 9.5% | 24 | 32% | 81 |
| 0.5 | 57% | 144 | 86% | 218 |

## Filling the filters, and little memory

At 3B images a gateway [took over 14 minutes](time-at-3b.md) to fill them. It sent one request at a time, and each key missed the cache and the TLB.
With under 0.5 B per image it kept no filter at all, and once the corpus had outgrown the memory, new segments got none.

Now it fetches four filters at a time, prefetches the blocks of 64 keys, and uses huge pages. A key sets 1 to 7 bits, by the bytes per image, instead of 8.
When a new filter does not fit, the one that most exceeds its share is dropped, and fetched again at a smaller size.
Measured once on one filter of 16.8M images with four photos per product, on a busy AMD EPYC virtual machine:

| Bytes per image | Images in 3 GB | ns per key, before | After | False positives, before | After |
|---|---|---|---|---|---|
| 2 | 1.5B | 94 | 13 | 0.3% | 0.3% |
| 1 | 3B | 76 | 8 | 7.4% | 4.8% |
| 0.5 | 6B | 64 | 6 | 51% | 22% |
| 0.3 | 10B | No filter | 5 | 100% | 41% |

[The second run at 3B](time-at-3b-cells.md) has the time to fill them.

## Left open

No filter in memory can do much better: telling one of 850 partitions takes 10 bits per key. So a gateway for 10B images needs about 10 GB to ask a twentieth of them.
The next step would be filters on the gateway's disk, written in runs of as many as fit in memory and interleaved within a run, so that a lookup reads one page per run.
They would also survive a restart, which now fetches them again.
