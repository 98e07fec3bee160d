# The hot index

This entry describes release 0.1.0. [hot-recall.md](hot-recall.md) replaces its stop rule, precision and layout.

The hot tier must answer by product from memory, accept rows at once and stay near 260 B per image.
The research prototype, a flat Vamana graph with one node per image, took 69 us at 3.9M rows and
recall 0.95 against 8-bit truth, and 43 to 73 core-us per insert.

Figures below are measured on 16M reference rows with 3,000 tuning queries, unless stated. They come
from a 32-vCPU AMD EPYC (Zen 5) virtual machine with a load average of 80 to 190, so variants ran
alternately in one process and differences under 10% in time are noise. Distance counts are exact.
Pairs are "at recall 0.95 / at recall 0.98".

## Roofline

A pointer-chasing and prefetching microbenchmark, with transparent huge pages in the guest:

| Array | Dependent load | Prefetched random line | 16 lines per 4 KiB page |
|---|---|---|---|
| 16 MB | 208 ns | 5.0 ns | 5.7 ns |
| 256 MB | 245 ns | 8.9 ns | 8.4 ns |
| 2 GB | 359 ns | 40.6 ns | 15.0 ns |

The last row suggests that the host maps guest memory with small pages, so address translation sets
the limit, not bandwidth or arithmetic. A search at recall 0.95 reads about 1,750 centroids from a
256 MB array (16 us), and about 450 lines of edges, members and rows from 2.5 GB (7 to 18 us). Its
roughly 15 rounds each wait for two dependent loads (9 us). That gives 32 to 43 us, against 50 to 58
measured. In a profile, half of the time is stalls on centroids, edges and members and the kernel that
consumes them, 19% is row checks and 17% was frontier selection before the quickselect.

## One node per product

A product's photos share a node if they are within half of the typical distance to the 10th nearest
other product. The walk scores centroids, and scores the members of each expanded node. The threshold
is measured from the data, because grouping unrelated photos would hide them.

| | One node per photo | Grouped |
|---|---|---|
| Distances | 1,693 / 2,868 | 1,963 / 3,125 |
| Hops | 83 / 145 | 71 / 119 |
| Time, us | 55 / 79 | 56 / 73 |
| Build, core-us per row | 37 | 13 |
| Memory, B per row | 268 | 194 |

The guess was a search 1.7 to 2 times faster. It was wrong: the best photo is often much nearer than
its centroid, so the walk needs a wider margin, which cancels the smaller graph. Grouping stays for
the build time and the memory.

## Each change alone

| Change | Before | After | Kept |
|---|---|---|---|
| Expand many nodes per round instead of one | 99 / 210 us | 57 / 76 us | Yes |
| Prefetch every neighbor's vector | 83 / 118 us | 57 / 76 us | Yes |
| Rounds grow by 1/2 of the expanded nodes, not 1/8 | 59 / 98 us | 57 / 76 us | Yes |
| Rounds double | 57 / 76 us | 62 / 86 us | No |
| Direct-mapped visited set in L1 instead of a bitmap | 88 / 154 us | 74 / 152 us | Yes |
| Nodes stored in k-means order | 57 / 78 us | 53 / 69 us | Yes |
| Finer order: 256 branches, 5 iterations | 59 / 81 us | 62 / 85 us | No |
| Branch-free quickselect instead of the standard library | 61 / 83 us | 58 / 78 us | Yes |
| Prefetch into L2 only | 57 / 76 us | 58 / 75 us | No |
| Prefetch the next round's edges | 70 / 161 us | 79 / 162 us | No |
| Score a far node's neighbor only when seen twice | 70 / 161 us | 83 / 173 us | No |
| Defer members until 18 nodes are expanded | 57 / 76 us | 52 / 74 us | No: noise, more code |
| Beam of 1 instead of 2 in upper layers | 1,875 distances | 1,840 | No: clustered recall 0.986 to 0.963 |
| AVX2 instead of AVX-512 | 57 / 76 us | 61 / 83 us | By CPU |
| Portable kernels | 57 / 76 us | 86 / 132 us | By CPU |

The rows near 160 us predate the refinement bits, when 0.98 was close to the recall ceiling. The
first row overstates its gain, because the unsorted frontier suits large rounds.

## Precision

With 8 bits per axis the recall ceiling was 0.988 on 2M reference rows, 0.977 on tight clusters and
0.974 on Fashion-MNIST.

- PCA output has a few large components, which waste the range of the others. A fixed Hadamard
  rotation lifted Fashion-MNIST to 0.987. It lowered the clustered set to 0.971, whose uniform
  components were the best case without it.
- An integration test found recall 0.913 after delisting a neighborhood: the survivors form a shell
  with score gaps of 0.0001. Two more bits per axis, stored in the row and read only for candidates,
  cut the error to a quarter. Recall 0.98 then needed 3,100 distances instead of 4,400 to 5,000. They cost 16 B
  per row, which takes data with one photo per product to 274 B, over the 260 B target.
- The limit remains. With the nearest 100, 300 and 1,000 products delisted, recall stays at 0.971,
  0.932 and 0.812 however wide the search is. Two further bits would help, but both tiers must store
  them for copies of a photo to tie, which would use most of the cold tier's remaining disk budget.

## Stopping

A node is expanded while its distance is within a relative margin of the last hit's.

1. The first rule was 10% plus the largest observed advantage of a member over its centroid. Without
 XX the default depended on
   grouping. With a 25% margin the term made no difference, and it was removed.
2. A margin of `2.1 / sqrt(hops)` costs the same as a constant one (1,875 / 3,140 distances against
   1,952 / 3,087), and bounds filtered searches and large limits. A buyer who sees 1% needs 2 to 3 ms.
3. That margin was too small around a delisted neighborhood: 0.69 with 1,000 products delisted. A
   second margin, from the first-quartile hit, applies only when all hits are about equally far. It
   reaches the precision limit above. Starting from the median hit at 13% gave 0.924 instead of 0.968
   with 100 delisted.
4. On 2M clustered rows, a 1% filter gave 0.866: the hits lie in other clusters, to which few edges
   lead. Long walks now also score an even sample of all nodes, which gives 0.993. With 1,000 products
   delisted there, recall rose from 0.56 to 0.84. How much of the rest is precision was not measured.
5. A node that holds only secondary partitions has no shared bound. Counting the routing gap as hops
   cut 7,576 distances at recall 0.983 to 5,335 at 0.980, for 16M rows in 7 partitions. A shared bound
   needs 5,230 at 0.981. Carrying the hop count across partitions gained nothing.

A scan takes over once the walk has computed as many distances as the scan would. The merchant filter
is enumerated only after the walk has cost as much as that enumeration.

## Not built

These are estimates, not measurements.

- **Sign codes on edges**, to skip most neighbors: about 1.5 times faster for 83 B more per row. The
  hot tier is sized by memory. At 750M images and two replicas that is 125 GB to save under one core at
  2,000 searches per second.
- **4-bit traversal**: a centroid already takes one cache line, so a shorter one saves no miss.
- **Compressed edges**: edges are 33 of the 194 B per row, and about 7% of the lines read.
- **Interleaved searches**: a round already has more misses in flight than the core can track.
- **In-place eviction**: a weekly handoff removes 4.7% of the rows, so 70% of the nodes would lose an
  edge. A full rebuild costs 13 core-us per row, or 2.7 core-hours a week at 750M, on a builder. It also
  purges masks and bounds restart time.

## Lookups

Three hash tables (image, product, vector) use linear hashing with chains of row indexes: 6 B per row
each, no rehash pause, and flat arrays that a snapshot stores as they are. The vector table also lists
the copies of a photo newest first, and a search probes it with the query, so a row is found by its own
vector whatever the edges are.
