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

A hot index stores 12-bit codes, from which both tiers compute every score. The gateway applies the same rounding to the new vector. So a hot
image whose vector differs by less than that is kept, with its old vector. An exact test would need a checksum in every hot row, 1.5 to 3 GB per replica at 750M (calculated), and
another snapshot format. No search could tell the difference; an export can.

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
