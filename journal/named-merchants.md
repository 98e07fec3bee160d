# Searches of named merchants

Figures are measured on 4 shared cores of an AMD EPYC virtual machine under a load average of about 60,
once each, unless stated. Counts are exact. CPU times vary by up to 2 times between runs.

## Problem

In the mixed peak, 2% of the searches name 1 to 20 merchants, drawn in proportion to their images. At 300M
images on real machines, release 0.2.0 took 83,600 hot distances for one, against 9,000 for an ordinary
search, with a p99 of 82 ms, and of 308 ms with the cold tier. A merchant was either scanned whole, or found
by a walk that passed 30 to 1,000 hidden rows for each visible one.

## Hot tier: lists by region

An index trains 1,024 centroids on a sample, and sorts the rows of each merchant with at least 2,048 of them
by their nearest centroid. A search reads the regions in order, and scans appended rows and smaller merchants
exactly. An entry is 4 bytes, for adjacent rows with one node.

| Option | Why not (reasoned, not built) |
|---|---|
| Rank a merchant's runs by their node indexes, which follow a k-means order | Reading a run's node index costs the same cache miss as reading its vector. Appended nodes and reused slots have no such order |
| A merchant tag per node, scanned in the near regions | The cost follows the corpus, and a node can have many merchants |
| Lists of nodes instead of rows | One miss fewer per entry, but a viral photo leads through every other merchant's copies |
| Storing the lists in the snapshot | With eviction in place, an index outlives its snapshot's rows. So it rebuilds the lists in steps, whenever it has grown by 1/32 |

The stop rule needs no calibration. A node is near if it is within the bound, whatever the filters, or among
the scan's 10 nearest, or if it tightens the bound. The scan stops at a multiple of the entries and regions
that it had read at the last near node. On data without locality it therefore reads everything.

`merchant_benchmark --snapshot FILE` compares with the exhaustive search. Its distances count every row of a
scanned node, as those of the exact scans always have: about 4 for each cosine on the reference data.

| Multiple, with 12M reference images and no graph search | Recall | Distances |
|---|---|---|
| 1.5 | 0.989 | 11,600 |
| 2 | 0.996 | 14,200 |
| 3 | 0.999 | 18,900 |

The multiple is 1.8, because 1.5 gave 0.956 for 1.8M named rows. With the planner, against the old plans:

| Index | Recall | Distances | CPU us | p99 CPU us |
|---|---|---|---|---|
| Reference, 12M; three alternating runs | 0.995 to 0.994 | 21,300 to 11,000 | 663-938 to 305-414 | 4,000-5,700 to 1,100-1,800 |
| `dense-750m`, 10M | 0.995 to 0.984 | 26,200 to 17,900 | 1,270 to 690 | 4,800 to 2,900 |
| `long-tail`, 1M | 0.998 to 0.999 | 41,200 to 19,500 | 2,200 to 1,000 | 10,200 to 4,400 |
| `taxonomy`, 1M | 1.000 to 0.999 | 16,900 to 11,800 | 980 to 590 | 3,900 to 1,700 |
| `brands`, 1M | 0.997 to 0.997 | 257,000 to 182,000 | 8,000 to 6,500 | 61,000 to 52,000 |

The other 12 corpora have a recall of at least 0.995. The lists took 0.1% to 0.9% of the memory. In `brands`
the limit leaves room for only 3 of its huge merchants.

No index of 75M rows fitted the machine. A region scan's cost does not depend on the index's size, so 12M rows
were divided among 163 merchants with the sizes of the largest at 75M. A scan of 0.6M, 0.9M and 1.8M named rows
took 24,500, 37,500 and 64,700 distances, 0.4 to 1.0 ms, with a recall of 0.993, 0.989 and 0.982. That is about
3,000 plus 1/28 of the rows, which the planner assumes. The wrong guess was a square root: for a large merchant
a region is too coarse. So the graph still serves the largest merchant, with 3% of the rows. Extrapolated to
75M rows, the 26% of searches that name it take 35,000 distances or more, and the others about 15,000. The mean
is then at the target of 20,000 or above it. More regions for the largest merchants are the next step.

## Cold tier: lists within the near cells

A merchant with up to 1/128 of a segment's rows had all of them scored, at 60 ns each, in every partition that
the search reached. Now its list becomes a bitmap of chunks, the usual frontier yields the near cells, and only
their selected chunks are read. Lists of at most 4,096 rows are still scored whole: below that the cells cost more
than they save. Measured with `cold_benchmark --dataset dense-225m --rows 9000000 --queries 100 --cases merchant`,
before the cold scanner was pipelined. Cells are codes, charged us and recall.

| Merchant's rank | Whole list | Cell scan, no list | **List within cells** | That, with edges |
|---|---|---|---|---|
| 2 | 28,000; 2,631; 0.996 | 222,700; 1,374; 0.991 | 5,500; 974; 0.992 | 7,600; 1,097; 0.992 |
| 5 | 15,600; 1,406; 0.998 | 322,800; 1,972; 0.996 | 3,300; 686; 0.997 | 5,500; 818; 0.997 |
| 10 | 10,900; 941; 0.996 | 401,300; 2,527; 0.995 | 2,400; 569; 0.995 | 4,700; 708; 0.995 |
| 30 | 7,100; 554; 0.998 | 563,700; 3,713; 0.997 | 1,500; 473; 0.998 | 4,000; 618; 0.998 |

With the new path forced for every resident list, eight corpora of 1M rows kept a recall of at least 0.992.
A merchant above 1/128 has no resident list, and a search that names it still scans cells.

## Routing: unchanged

An index that lists rows sees no hidden ones, so its report also selects the exact bound. With 12M images in 24
cold partitions on 8 simulated nodes, the calibrated bound for the merchant of rank 100 gave 69 reads and a recall
of 0.984, against 141 and 0.999. But that bound lost merchants in one far region ([routing](routing.md)). A
summary of each merchant's rows per partition would tell the two cases apart. It was not built, so at 3B images a
search still visits most partitions, each at a lower cost.
