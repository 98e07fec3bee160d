# Bulk import

Measured figures are single runs on a 32-vCPU AMD EPYC (Zen 5) virtual machine with 125 GB, shared
with other load.

## Problem

300 million images must be served within 45 minutes, on machines with 24 GB of disk and about
100 MB/s of network each, while live writes continue and win. At 20,000 images per second, the
upload path would need over four hours, pass every aged row through hot memory and lose upload times.

## Shuffle layout

The costs are calculated for 300 million images in 26 partitions.

| Option | Cost |
|---|---|
| Each builder reads the whole source and keeps its partition | 26 passes, and builders would need the source and its parsers |
| One object per batch and partition | 13,000 objects, and their list in the manifest or a second index |
| Spill to local disk, one object per shard and partition | 53 GB of local disk in all, and a crash loses a shard's work |
| **One object per batch, with a section per partition** | Chosen. 513 objects of 103 MB, written from memory. A builder reads 5 to 15 MB ranges |

File `i` holds a fixed range of source rows, and the routing and start time are in the manifest. So
the store's listing is the only checkpoint, shards need no coordination, and a resumed run may use
another shard count. The key prefix has a random token, because a new cluster on an old store would
otherwise take the old files for its own.

Other builds write new row files without the deleted rows. An import's segments keep the shuffle
files instead, which saves uploading and temporarily storing another 53 GB. The price is that the
next build of each partition replays the log from the start, and that the files stay until every
partition has been rewritten. Replaying from the start is also what applies earlier delistings.

Partitions are planned at 75% of the limit. The first choice was 80%, but k-means children reach 1.25
times the mean, so the largest would have split directly after the commit.

## Measurements

`kestrel import --synthetic 0:5000000 --threads 3`, with one builder of 6 threads, a directory store
and `partition.max_rows=1000000`, at a load average of 47:

| Phase | Time |
|---|---|
| Training, reservation and 40,000 merchant rules | 4 s |
| 77 row files | 3 s |
| Building and loading 7 partitions | 18 s |

The command used 12.7 core-seconds, 2.5 microseconds per row, half of it in the kernel. One core
therefore produces about 70 MB/s, and a shard on a real machine is bound by its network. The builder
computed indexes for 17.2 of its 17.8 seconds, because its second task reads and uploads meanwhile.

In a 1.5M import with two shards, one shard was killed after 4 s and started again. The other waited
for its files, and the final counts were exact.

## Limit

Imported vectors exist exactly only in their row files. Rebuilding them from index files was
rejected: a quantized vector can belong to another partition, where a search by the original vector
need not look. The store's redundancy and backups protect them.
