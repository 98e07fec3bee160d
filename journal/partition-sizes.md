# Balanced and joined partitions

## Balance

The largest k-means cell was up to 1.5 times the mean. That forced splits right after an import, and
the largest partition sets every machine's swap reserve.

| Option | Result |
|---|---|
| An additive weight per centroid | Exact and simple, but changes the assignment function, the stored tree and the router's bounds. Not built |
| Scaling each centroid's length | Rejected on paper: shortening a centroid enlarges its cell only slightly |
| **Gradient descent on the centroids** | Chosen. Points near a boundary push both centroids by the difference of their cells' errors. Assignment is unchanged |

Measured with `placement_benchmark`: 262,144 reference vectors for training, and 2M others for the
sizes.

| 99 partitions | Largest | Smallest | Partitions per search | Training, core-s |
|---|---|---|---|---|
| k-means | 1.218 | 0.745 | 8.45 | 9.4 |
| Balanced | 1.047 | 0.963 | 8.48 | 9.9 |

Both rows predate the calibration for dense corpora. The largest is 1.02 of 6, 1.03 of 18, 1.08 of 148
and 1.07 of 176. Descent stops at 1.02 on the sample, so the rest is sampling error. Imports now fill
partitions to 80% of the limit instead of 75%.

Balance has a price where clusters are uneven, because boundaries then cut through the large ones.
Measured once with `bench.recall brands clusters --rows 100000 --queries 300 --partitions 12`, for
queries with a match on hot snapshots:

| Corpus | Recall without, with | Partitions | Distances |
|---|---|---|---|
| `brands` | 0.994, 0.993 | 1.4, 1.5 | 3,794, 6,315 |
| `brands`, after splits | 0.994, 0.990 | 2.4, 2.8 | 7,959, 8,919 |
| `clusters` | 0.996, 0.996 | 7.8, 7.8 | 7,148, 6,945 |

We accept it, because at the size limit such a cluster has to be cut anyway. With balancing, no class
of either corpus was below 0.987.

## Joins

After deletes or a large handoff, small partitions stayed for good.

| Option | Result |
|---|---|
| Undo a split: a node whose children are all small becomes a leaf | Built, but not enough: an import's tree is one node with all partitions as its children |
| Remove a centroid | Rejected. Its rows scatter over many neighbors, which would all be rebuilt |
| **Let several centroids of a node lead to one child** | Built. No other row moves, and the router keeps every cell's bound |

Routing nodes are immutable, so the second form gives the node and its ancestors new IDs. Release 0.1.0
rejects repeated children, so joins wait for feature level 1.

Small is not the same as shrunk: `kestrel import --hot-partitions N` creates small partitions on
purpose. Each partition therefore records its peak, and siblings join only at half of their peaks and
half of the limit. A split needs three quarters of the limit, so the two cannot alternate.

Reading the code found a trap that no test had: a joined partition can be split again under its old ID
while another job's staged tree still holds the old node, and the log would then reject every update.
A join's commit now rewrites the other staged trees.

The cluster simulation ran 1,500 seeds with 673 joins and no violation. Its trees have no centroids, so
it covers only the first form. It also did not detect, within 400 s, a mutant that reads the log from
the wrong snapshot, so a unit test checks that. A hot join reads the log from its oldest snapshot and not the deltas,
and every gateway fetches its hot ID filters again afterwards.
