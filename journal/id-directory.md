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

Not measured: the time to fill the filters at 3B. It takes about 55,000 sequential requests, so
roughly 5 minutes at 5 ms each, and 6 GB of traffic per gateway with dense IDs or 25 GB with random ones.

## Left open

The filter always sets 8 bits per key, which is too many below 1.5 B per image: 4 would cut the 9.5%
to about 6%. Gateways do not share or store their filters, so each restart fetches them again.
