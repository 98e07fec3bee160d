# Partitions as large as a machine

At 75M hot rows, one graph needs 3,570 distances where nine partitions need 5,370 at the same recall.
Four things kept partitions at 16M rows: the builder's memory, the planner's fixed shares, a node's
disk, and a reserve for the copy of a partition.

## The builder's memory

A hot build held its input (176 B per row) throughout, and 384 B of neighbor lists per node. The planner
had to assume 820 B per row, so a builder of 32 GiB could build 30M rows.

| Option | Result |
|---|---|
| Plan with each partition's real bytes per row | Rejected on paper. Resident bytes do not bound the node count (copies and single photos can mix), and the reference corpus would still need over 430 B |
| Keep the input in a mapped scratch file | Rejected on paper: about 200 B per row, but 13 GB of rows and an 11 GB snapshot do not fit a 24 GB disk together, and nodes are added in random row order |
| **Encode the input in place, and release it as it is consumed** | Chosen. Codes, refinements and fields take 148 B. Rows are added before linking, so nothing of the input remains then. The row files must be uploaded before the build instead of during it |
| **Build the lists for one range of nodes at a time** | Chosen, only where they would exceed 330 B per row. The lists are bit-identical. Each range repeats the clustering, and promotes its nodes by itself |

Measured once each with `hot_benchmark --threads 3 --target-recalls 0.95 0.98` on a heavily loaded
32-vCPU AMD EPYC virtual machine, so the times are rough. Memory is the peak resident size less the
benchmark's own 184 B per row. The old peak includes 176 B for its input. Pairs are before and after.

| Corpus | Ranges | Peak B per row | Distances at recall 0.95 | At 0.98 | Core-us per row |
|---|---|---|---|---|---|
| `dense-225m`, 3M rows | One | 473, 281 | 3,160, 3,121 | 5,036, 4,902 | 18, 23 |
| `one-photo`, 1M | Several | 842, 331 | 1,216, 1,298 | 1,865, 1,912 | 35, 41 |
| `clusters`, 1M | Several | 842, 328 | 2,326, 2,530 | 2,797, 2,973 | 31, 41 |
| `reposts`, 1M | Several | 741, 325 | 32,964, 2,465 | 33,126, 2,717 | 21, 24 |

The first change alone gives the first row. Ranges cost 3% to 9% more distances, probably because
promotion by range picks 18% to 31% more upper nodes. The last row is no gain of this work: the
calibration chose to scan another layer.

Not done: a build below the partition's own 148 B per row, and any change to the cold build's 480 B,
which is what limits cold partitions on 16 shared machines. Adding nodes and rows is still serial, at
up to 2.5 s per million rows here. No build of more than 3M rows was measured.

## The limit

A partition can be restored if some machine has room for it after a loss, and some machine always has
the mean share free. So the limit is that share of the smallest node, between a floor and half of the
median node. It is also at most 13.5 GB, for the paced download and for the graph's 2^26 nodes.

- On disks, the same rule with a full reserve gave 16 cold partitions for 300M images on 8 disks of
  24 GB (calculated). Letting a repair use half of the reserve gives 13. We had aimed at 6 to 8: with
  8, two survivors would hold 18 GB and need 6 GB more to merge one.
- An import uses the free disk space, but the running limit uses the disk's size. Deleting a large file
  can hide its space for one heartbeat, which would split every partition.
- The limit does not fall while a dead node has replicas, or a repair would start splits.
- An 11 GB snapshot and 13 GB of cold files do not fit one such disk, so a hot node now reads a snapshot
  straight from the store when the disk is short.

## Replicas

Filling spare memory with replicas of any partition was rejected on paper: the repair of one that has
only two would have to displace others, and a gateway gains most when its machine has the whole tier.
So the tier is either on every machine or not. Load-driven replicas stay, for the cold tier and for full
clusters.

With eight replicas, letting one unload for a replacement would leave one serving after the commit. Up
to half now unload.

## The reserve

With all roles on 16 machines, 3B images and the upload headroom need 393 GB, and 15 survivors have
425 GB (calculated). A reserve of an eighth does not fit. A sixteenth does, and it cannot go entirely,
because a cold partition has no replacement in turn. Letting a repair use the memory reserve too was
not needed, and overfilled survivors in a test.

The results are in [docs/capacity.md](../docs/capacity.md), and all are simulated. The simulation has
no controllers on those machines (0.25 GB each), and no CPU.
