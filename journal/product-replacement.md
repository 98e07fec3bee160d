# Replacing a product's images

## Problem

Editing a product's photos took a delete and an upload. In a trial, the product was missing from 130
of 608 searches in between. The old images can be in both tiers and in any partition.

## The record

These were compared by reading. Only the last was built.

| Option | Verdict |
|---|---|
| Two records in one log entry | Followers and reads work by record, so a read position could fall between them |
| The gateway looks up the old IDs and names them | Races with uploads, needs every partition to answer, and misses rows that an import has not committed |
| One position for the whole set | No watermark could divide it, but positions identify rows in the merge and in the indexes |
| A new kind of write | About ten places ask whether a write is an upload: pacing, admission, limits, the tail cache, the record index. Each would need a new case, and a missed one is silent |
| **An upload with a flag** | Its first position also masks the product. A mask affects only lower positions, so the new rows survive. Nothing in the indexes' masking or the log's state machine changed |

Reads were already at record boundaries, which makes the write atomic. Release 0.1.0 would ignore the
flag, so the log's feature gate refuses it until the upgrade is complete. An empty list has no item
and thus no position; it is sent as the product's delete.

An upload masks imported rows whenever it was made, and the product mask inherits that. So a
replacement before an import wins over the file's rows of that product; otherwise the import would
create the mixture. An empty one is a delete, and like every delete it counts only once the import's
first attempt has begun.

## The watermark

A watermark inside a replacement would be correct for `tiers=all`, but a hot search would see part of
the set. Row files do not record where writes end, so the shuffle reads the one record that contains
the requested position, and extends the handoff to its end. Rounding down would leave the request
unsatisfied forever. After two failed attempts the shuffle goes on without the record, so that a lost
archive chunk cannot stop handoffs and fill the hot tier.

**My first version would have lost rows.** It raised only the limit. A divided shuffle has no task for
the log if the snapshots reach the requested position, so the rows between that and the new watermark
were read by nobody. I found it while reading `divide_shuffle_task` for the export, before it landed.
`ShuffleThatSkipsTheLogMovesAWholeReplacement` covers it.

## Checks

The history checker models a replacement as one state, and reports a read position or watermark inside
one. A fifth of its writes are replacements in every test but the rolling upgrade. Until now only the
operations campaign used categories and merchant caps; the same switch now enables them everywhere.

The first run of the integration test read an empty product through the second gateway. Its first
read had no `min_log_position`, and a read may precede a write of the last 4 s. The test now names the
position of its first upload.

The cluster simulation has no replacements. Its nodes and builders mask rows with the simulation's own
model, so it would test that model and none of this code.

## Limit

Each page of a list has its own position. A set of more than `limit` images that is replaced between
two pages appears as a mixture to that client. A replacement has at most 1,000 images, which is also
the largest page and the Python client's page size.
