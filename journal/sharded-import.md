# Importing files of any size

Measured figures are from 4 cores of a 32-vCPU AMD EPYC (Zen 5) virtual machine, with a directory
store, at load averages of 50 to 130. Wall times are therefore pessimistic.

## Problem

Every shard read all files on one thread, with 24 bytes of memory and 176 bytes of disk per row of
the whole corpus: 72 GB and 528 GB at 3 billion rows. A build made three requests per row file, and
at a billion rows spent 180 of its 230 seconds on them.

Three things need all rows together: the newest row of each ID, the rank by time that is a row's
position, and the grouping by partition.

## Options

| Option | Cost at 3 billion rows (calculated) |
|---|---|
| Sort whole rows through the store, by ID and then by time | 1,056 GB written before the 528 GB of row files |
| Positions in input order | No sort, but a handoff by time and the coverage's time ranges would be wrong |
| **Shuffle keys three times, and read the input twice** | Chosen. 216 GB: 32 bytes by ID, 24 by time, and 16 to return the ranks to input order |
| Skip the shuffles for ordered input | Not built. The synthetic source would take that path, and a large run would not test what users run |

For the rows themselves, one object per partition looked like the way to make requests linear. It
is not: with 2 GB of buffers and 250 partitions, objects have 8 to 16 MB, as sections of one large
file do, and the manifest would need a list of them. The request size is memory divided by
partitions either way. So a file has 32,768 rows per partition, up to 5 million, and each tier has
its own files. A hint in the row set makes header and directory one request.

| At 3 billion rows, 188 cold and 62 hot partitions (calculated) | 0.1.0 | Now |
|---|---|---|
| Row files | 2,861 | 600 for input in time order, 1,200 in random order |
| Requests of all builds | 1.4 to 2.1 million | 188,000 to 300,000 |
| Requests of the key shuffles | | At most about 55,000 |

Above 150 partitions the file size is at its memory limit, so sections shrink (4.7 MB here), and the
key shuffles are quadratic in tasks of 24 million rows. Both stay small up to 10 billion rows; more
would need a second level.

Shards coordinate only through result objects, as before through row files. A task's outputs have a
random name, or a fixed set of rows, so overlapping attempts are harmless. Files are matched by size
and their first and last 4 KB. That is not proof, so a checksum of every row and its location must be
equal in both passes.

## Measurements

`kestrel import --vectors *.npy --csv *.csv`, 6 million rows with random IDs and times in 6 float32
files, 26 partitions, until the row files were written. Three alternating runs:

| | 0.1.0 | Now |
|---|---|---|
| Wall time | 21.9, 24.0, 26.4 s | 21.6, 24.0, 22.4 s |
| CPU, about 20 s of it training | 46.5, 47.8, 53.9 s | 50.7, 53.0, 51.5 s |
| Peak memory | 0.29 GB | 0.9 to 1.0 GB |

The new path is not cheaper at this size: it parses twice. Its gain is that all of it divides among
cores and shards. The first pass took 2.0 core-microseconds per row, ranking 0.2 and the second pass
2.5 to 2.9. Deduplication, timed with training here, is about 0.4 by the profile. That is about
190,000 rows per core-second. Extrapolated, 300 million rows take 27 core-minutes before the index
builds, or under 4 minutes on 8 cores if disk and store keep up. That size was not run.

`--synthetic 0:47000000 --hot-partitions 62 --cold-partitions 188` has the largest tasks and files
that any import has. It peaked at 2.96 GB, used no scratch disk, and took 105 s and 225 core-seconds.

## Resuming, and limits of the result

A resumed command repeats only unfinished tasks. If a file has another modification time, it also repeats the first pass, and discards the
import if a row differs. The sort keys of an unfinished import stay in the store until it is resumed, replaced or aborted.

Rows take the last reserved positions, in the order of upload time and ID. A time after the import's start becomes that start. The default partition
counts leave partitions 80% full. A hot partition that no builder can hold is split at once, and if it has too many identical vectors for that, the oldest go to the cold tier.

The build target `write_import_files` writes the synthetic corpus as files for such measurements. With `--shard-index` and `--shard-count`, each
machine stores only the share that its shard reads.
