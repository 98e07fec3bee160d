# Replacements that keep unchanged images

A feed that repeats a product's photos uploaded them again. 1,000 such events moved 756 images into the hot tier, and made them match `uploaded_after`.

## Who compares

The log knows no stored image, and only it can decide at the write's position.

| Option | Verdict |
|---|---|
| The log stores a hash of each image | 3B entries in every replica's memory (calculated: 48 GB), which an erasure would have to remove too |
| Each search node and builder decides for its own rows | The old copy and the new one are in different tiers, so neither node knows both |
| **The gateway looks the images up, and the log checks that nothing has changed them since** | Built. The log already remembers 256 KiB of recent masks for imports |

The write therefore needs the search nodes, and gets 503 without them. A lookup of a new image asks only the partitions that the ID filters
name, as a product's list does. Two replacements that keep the same images do not conflict, so concurrent price updates need no retry.

## The record

| Option | Verdict |
|---|---|
| Deletions of the other images, and an upload | No index changes, but a later or pending import would bring back rows of the product |
| The kept IDs in a list of their own | Versions, scans of merchants and imports would each need to learn of it, and a record could lack images |
| **All images in the upload, with the kept ones last** | Built. Only decoding changes. A kept image costs the log its vector again |

Both indexes and the builder already had a merchant's mask that spares products, and now also have a product's mask that spares images.

## Precision

A hot index stores 12-bit codes, and the first version compared only those. So a hot image whose vector differed by less was kept with its old vector (K75), although
the API promises a comparison of float16 vectors. No search could tell the difference, but an export could.

| Option | Verdict |
|---|---|
| A checksum in every hot row | 1.5 to 3 GB per replica at 750M (calculated), and another snapshot format |
| Round every upload to the code | Changes the stored vectors, and does not help the existing ones |
| Keep the time, and let builds take the record's vector | Changes what a record means. Routing uses the float16 vector, so the row might belong to another partition |
| The gateway reads the log | The log has no imported or expired rows, and after trimming each read fetches a chunk of 16 MB. Gateways have no access to the store |
| The lookup returns the exact vector | A node that waits for the store would look slow, and lose its searches |
| **If the codes are equal, the gateway asks the same node for the exact vector in a second call** | Built |

The index and the row files have a snapshot's rows in the same order, so the node reads 176 bytes at a computed offset, and verifies them with the index's code. A later row is in a
local delta or in the open one. The log replaces either source. If no intact copy exists, the image counts as changed, and the upload repairs it.

The price: while the store is down, a replacement with an imported or expired hot image gets 503. While it hangs, so does one with any image of a snapshot, until the node has noticed that.

Measured with random replacements of 3 unchanged hot images among 90,000, for 4 s each, in alternating runs. The cluster, MinIO and a Python client shared 4 vCPUs of a busy
machine, and the client probably limits the rates before the change. One run is missing, because MinIO did not start. No request failed.

| Source of the vectors | Version | Replacements/s, closed loop | p50 at 100/s, ms | p99 at 100/s, ms |
|---|---|---|---|---|
| Row files (an import) | Before | 1304, 1433, 1908 | 3.3, 4.5, 3.5 | 8.3, 22.3, 12.2 |
| | Now | 527, 526, 362 | 6.2, 7.3, 8.6 | 17.2, 32.0, 44.3 |
| Deltas | Before | 1484, 1467, 2004 | 3.1, 3.1, 3.5 | 81.2, 9.1, 8.7 |
| | Now | 1029, 1130, 1246 | 3.8, 4.5, 4.6 | 8.8, 17.0, 16.1 |
| The log (no snapshot yet) | Before | 1191, 1380, 1781 | 4.6, 6.1, 4.1 | 22.0, 107.8, 16.6 |
| | Now | 646, 718 | 5.2, 6.7 | 14.2, 28.5 |
| The same, trimmed, with chunks of 256 KiB | Before | 1646, 1368, 1243 | 4.3, 4.1, 4.9 | 15.0, 17.7, 64.7 |
| | Now | 686, 672, 667 | 12.6, 5.9, 7.5 | 32.2, 24.5, 27.6 |

A hot image costs its node about 0.35 ms more CPU from a file. From a row file it also costs one request to the store, for which MinIO took 1.1 ms of CPU, and S3 would add its latency, which was not
measured. Cold images cost nothing more. Decoding the whole delta into new buffers took 2.8 ms for each image, and allowed 370 replacements per second.

**A wrong guess:** the gateway first found the node by routing the new vector. Equal codes do not imply one partition, so the node now searches its segments for the position.

## What the tests found

- **By reading:** the log's window omitted the pages of a late deletion, which delete images. A kept image would have been lost. It is now a mutant.
- **By the `catalog` simulation, in 68 of 1,000 seeds:** a replica that derives a block's last records counts the uploads back from the block's end, and counted
  kept images too. The integration tests had passed.
- **By reading, and in 2 of 6 random histories on real processes:** builds and exports remembered only a product's last replacement, because "a kept image that an earlier one
  masked was uploaded again". An append with `--base-position` stores the ID again without a mask. Once a replacement kept that image, a rebuild restored the removed copy beside it.
  Each kept ID now has the last mask that did not keep it. A list of all replacements would have grown with the log.
- **By following the change feed's steps:** while a first import was pending, every `PUT` with a new image got 503, because the reserved positions are `missing`. That stopped the
  feed for the whole import. The comparison now ignores that range: its rows are not stored yet, and the replacement masks them.

The history checker cannot tell which images a late deletion in progress has removed, so its clients never overlap the two for one merchant. The simulation does.
