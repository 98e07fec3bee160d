# Routing

## Problem

The number of graphs that a search visits sets its cost. The research prototype (153M rows, no
network) measured 648 us per search with 32 k-means partitions against 1,972 us with 32 hash
partitions. It left open whether finer centroids help, how to choose the margin without tuning, and
how to split a partition online.

## Wrong guess: many fine centroids per partition

The first interface had up to thousands of centroids per routing node, each mapped to a partition,
because published systems route by sub-centroids. Before implementing it we measured it offline:
4M reference products (one photo each), 1,000 queries, exact top 10, k-means cells grouped by a
second k-means. The table gives the mean partitions needed to keep 98% / 99% of the neighbors.

| Partitions | 1 centroid each | 16 each | 128 each |
|---|---|---|---|
| 4 | 1.47 / 1.61 | 1.70 / 1.90 | 1.86 / 2.02 |
| 8 | 1.84 / 2.05 | 2.39 / 2.71 | 2.56 / 2.88 |
| 24 | 3.08 / 3.60 | 4.32 / 4.99 | 4.56 / 5.38 |

Fine centroids need 16% to 49% more partitions. Our explanation: this data has no gaps between
clusters, and a union of small cells has a longer boundary than one convex cell. Grouping cells by
a graph partitioner might do better and was not tried. We kept one centroid per partition, which
also keeps the manifest at 128 B per partition.

## Selection rule

Same experiment, 24 partitions, 99% of neighbors:

| Rule | Partitions |
|---|---|
| Gap: squared centroid distance less the smallest | 3.60 |
| Distance to the bisecting plane | 3.62 |
| That distance divided by the query's 10th-neighbor distance | 3.80 |

The plain gap wins, so per-query adaptation buys nothing. The needed margin does depend on the size
of the corpus: for 8 partitions it was 0.50 at 2,000 products, 0.32 at 100,000 and 0.23 at 4M,
which is 0.62 to 0.65 times the mean squared 10th-neighbor distance in each case.

The first rule therefore used two fixed ratios: a first round with gaps up to 0.34 times the squared
distance to the query's centroid, widened to 0.58 times the squared distance of the last hit.

## Wrong guess: fixed ratios need no tuning

An integration test with rank-10 Gaussian data, written without knowledge of the rule, measured
recall 0.941 after splits. Offline, with 8 partitions and 400 queries:

| Data | Rows | Neighbors kept by the fixed rule | Gap for 99% | Gap / squared hit distance | Gap / (hit distance x centroid distance) |
|---|---|---|---|---|---|
| Rank 10 | 24,000 | 0.931 | 0.307 | 1.41 | 0.94 |
| Rank 10 | 300,000 | 0.974 | 0.215 | 1.67 | 0.87 |
| Reference | 24,000 | 0.986 | 0.351 | 0.61 | 0.55 |
| Reference | 300,000 | 0.987 | 0.289 | 0.62 | 0.50 |

With a low intrinsic dimension, more of the offset to a neighbor points across the boundary. Raising
the constants to 0.38 and 0.8 only reached 0.945 there and cost 26% more partitions on the reference
data. The last column barely depends on size but does depend on the data, so training now measures
it on the sample and stores it in the routing node. The first round assumes a hit distance of 0.8
times the centroid distance, and the gateway widens if the real one is larger.

## Wrong guess: the gap scales with the distance to the centroid

The recall suite's `brands` corpus has tight clusters of one merchant each. With that merchant
hidden, 0.1.0 returned 0.74 to 0.79 through real nodes and claimed full coverage: a query next to
its centroid widened by almost nothing, however far its hits were. The widening was also capped at
32 partitions, silently.

Measured offline in numpy: 1M rows of each corpus (240,000 photos), 300 queries per class, exact
results, and three trees: flat with 8 and 250 partitions, and about 250 grown by binary splits. The
table gives the ratio that keeps 99% of the neighbors, as its range over trees and query classes.

| Corpus | Gap / (centroid distance x hit distance) | Boundary distance / hit distance |
|---|---|---|
| reference | 0.20 to 0.86 | 0.16 to 0.42 |
| photos | 0.33 to 1.23 | 0.18 to 0.51 |
| long-tail | 0.30 to 3.57 | 0.20 to 0.56 |
| brands | 0 to 34.6 | 0 to 0.63 |
| isotropic | 0.12 to 0.35 | 0.24 to 0.31 |

The distance to the bisecting plane is a true lower bound, so its ratio cannot pass 1. At equal
recall it needs about as many partitions in a flat tree, and a third fewer in a binary one (26
against 41 on the reference data). Then, simulating both rounds with a ratio calibrated per node:

| Attempt | Result |
|---|---|
| Calibrated ratio alone | Still 0.50 to 0.83 on `brands` with hidden neighborhoods, and 0.86 on `long-tail`. The sample has no voids, so no calibration on it sees them |
| Correct for the sphere's curvature | The ratio varies a little less, but 10% to 40% more partitions. Dropped |
| Widen again while the outermost partitions hold hits | 0.58 to 0.91 on the same cases, and up to 3.5 rounds: nothing in a void is evidence. Dropped |
| Also search a partition within the exact bound, less 0.9 times the centroid distance | At least 0.971 everywhere |
| **The same with 0.7** | **At least 0.986, except 0.977 for hidden photos in the binary tree**; under 15% more partitions on the reference data |
| Add boundary distances along a path as if orthogonal, instead of their maximum | 20% to 45% fewer partitions in the binary tree for 0.3 to 3 points. Kept, with ratios 3% larger per level, which brings hidden photos to about 0.985 (interpolated) |
| Distance to the intersection of two half-spaces | 15% to 20% fewer of 250 flat partitions at equal recall. Not built yet: it needs the pairwise centroid distances |

Through real nodes (100,000 rows, 12 partitions), `brands` went from 0.742 to 0.994 with a hidden
neighborhood, and from 0.785 to 0.990 for a buyer who sees a tenth.

The calibration is conservative for a corpus much denser than its sample: on the reference data
with 250 partitions it gives 0.41, where 1M rows need 0.34, and keeps 0.997 with 28 partitions
instead of 0.99 with 17. Lowering the ratio for hits nearer than the sample's would recover that.

Searches limited to merchants used to read every partition without a bound. They are now routed like
any other, so a large merchant's search stays local and the second round carries a score bound.

## Splits

Retraining flat k-means moves rows between all partitions. A tree makes a split local: one
partition is rebuilt, and a partition ID always stands for the same set of vectors, so a hot node
can replay the log into a staged or retired partition without knowing which manifest is current.

Centroids were first specified as int8. They are int16 because int8 cannot separate a partition
full of near-identical photos, and with one centroid per partition the width costs nothing.

## Centroids against hash partitions in the running system

Measured once each at commit f8c861a: 12M images in 6 hot and 9 cold partitions, on 3 hot machines of
3 cores, 3 cold machines of 2 cores and 2 gateways of 3 cores, over HTTPS. Traffic is the evening peak
workload, whose target products are Zipf-distributed. Hash partitioning is
`partition.hash_routing=true`.

| | Centroids | Hash, scatter-gather |
|---|---|---|
| Highest passing searches/s | 13,665 | 6,000 |
| Recall, hot / all | 0.987 / 0.987 | 0.995 / 0.972 |
| Partitions per search, hot / all | 2.2 / 4.8 | 6 / 15 |
| Messages per search, hot / all | 1.3 / 2.6 | 2.1 / 4.1 |
| Page reads per cold search | 23 | 50 |
| Hot + cold CPU us per search at 4,000/s | 379 + 283 | 711 + 469 |
| p99 ms at 4,000/s, hot / all | 11.9 / 14.7 | 11.2 / 17.9 |
| The same with a cold machine paused for 15 of 25 s | 18.1 / 19.4 | 11.9 / 29.4 |
| Partial answers during that pause | 0 | 0 |
| Import, s | 153 | 164 |
| Handoff of 300,000 images, s | 41 | 57 |

Centroid routing gives 2.3 times the rate, although skewed traffic favors hashing. Rebuild cost does
not separate them, because a handoff touches every partition in both designs. The differences in the
last two rows are probably noise: the object store was serving another import meanwhile.
