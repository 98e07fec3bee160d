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
| Distance to the intersection of two half-spaces | 15% to 20% fewer of 250 flat partitions at equal recall. Built later; see below |

Through real nodes (100,000 rows, 12 partitions), `brands` went from 0.742 to 0.994 with a hidden
neighborhood, and from 0.785 to 0.990 for a buyer who sees a tenth.

The calibration is conservative for a corpus much denser than its sample: on the reference data
with 250 partitions it gives 0.41, where 1M rows need 0.34, and keeps 0.997 with 28 partitions
instead of 0.99 with 17. Lowering the ratio for hits nearer than the sample's would recover that.

Searches limited to merchants used to read every partition without a bound. They are now routed like
any other, so a large merchant's search stays local and the second round carries a score bound.

## At the density of 300M and 3B images

Earlier figures came from at most 12M rows. `routing_benchmark` generates the whole reference corpus
once, keeps the 256 nearest products of 512 queries per tier, and runs the real router and read
coordinator against nodes that answer exactly. All figures here are simulated in that way, or in numpy
on the same neighbors.

```sh
routing_benchmark --cache n300
routing_benchmark --cache n3000 --images 3000000000 --hot-partitions 63 --cold-partitions 190 \
  --hot-nodes 24 --cold-nodes 24
```

The calibration kept 0.998 of the neighbors, where it aims at 0.9925. Partitions needed for 0.995:

| Rule | 9 of 75M rows | 21 of 225M | 63 of 750M | 190 of 2.25B |
|---|---|---|---|---|
| Partitions that hold a hit | 1.74 | 1.99 | 2.44 | 2.83 |
| Plane against the nearest centroid | 2.16 | 2.92 | 4.75 | 7.37 |
| **Its intersection with a plane against one of the next 3** | 2.14 | 2.83 | 4.42 | 6.79 |
| The same with the next 31 | 2.14 | 2.83 | 4.41 | 6.79 |
| The same, with a threshold proportional to the squared hit distance | 2.20 | 3.24 | 5.55 | 9.81 |
| Two planes, and border rows replicated for 10% more memory | 1.99 | 2.62 | 4.07 | 5.84 |
| 25% more | 1.80 | 2.49 | 3.63 | 5.38 |
| 100% more | 1.12 | 1.63 | 2.64 | 3.77 |

**Replicating border rows was not built.** It saves 7% to 14% of the partitions for 10% more rows in
each, and both tiers are within 1% of their memory limits. In 64 dimensions nearly every row is near
some border.

**Wrong guess: lower the ratio for every near hit.** The needed ratio falls with the corpus's density
about as the hit distance does, by a fifth from the sample to 3B. Within one corpus it does not: the
fifth row of the table is worse than a constant ratio. Nor does it fall on all data. With 32
partitions, and a sample of 16,384 from 3M rows:

| Data | Kept, sample's ratio | Kept, 0.8 of it | Trend predicted from the sample | True trend |
|---|---|---|---|---|
| Gaussian of rank 10 | 0.996 | 0.981 | 1.10 | 0.99 |
| Isotropic | 0.995 | 0.983 | 1.08 | 0.97 |
| Decaying spectrum | 0.998 | 0.992 | 0.84 | 0.85 |
| Reference, 190 partitions of 2.25B | 0.9986 | 0.9947 | 0.74 | 0.80 |

So training measures the trend, between its sample and a sixteenth of it. It uses the mean squared
offset of neighbors along the nearest boundary's normal, because a tail quantile is too noisy to
extrapolate. Three quarters of the trend, down to 0.8, is stored as a floor. The ratio returns to the
sample's as the last hit gets as far as the sample's, which covers filters and a tier that shrinks. On
the recall suite's nine generated shapes, extrapolating 61-fold, that loses 0 to 0.004 (`activations`
0.996 to 0.992, `long-tail` 0.990 to 0.987) and saves 0% to 7% of the partitions.

| Per search, nearest node first | 300M: partitions | Messages | 3B: partitions | Messages | Kept, 300M / 3B |
|---|---|---|---|---|---|
| Hot, before | 2.38 | 1.67 | 6.09 | 4.04 | 0.998 / 0.998 |
| Hot, with both changes | 2.21 | 1.60 | 4.79 | 3.41 | 0.9955 / 0.996 |
| Cold, before | 3.40 | 1.85 | 11.3 | 5.06 | 0.998 / 0.999 |
| Cold, with both changes | 3.08 | 1.78 | 7.78 | 4.08 | 0.9955 / 0.997 |

Most of that gain is bought with 0.003 of recall. Going on to 0.99 would save another 7% to 19%, but
the indexes spend the rest of the margin. Messages assume replicas in contiguous runs, not the
planner's placement. Planning and merging took 4 us per hot search at 300M, 9 us at 3B, and 31 us for
both tiers at 3B; twice that on a busier machine.

Through real nodes, the recall suite passed on seven generated shapes at 100,000 rows in 12 to 35
partitions (lowest 0.969), and on `one-photo` with 300,000 rows in 160 partitions that split into over
400 (lowest 0.970).

## Balanced centroids beside tight clusters

At 500,000 rows, `brands` then fell to 0.953 for a buyer who sees a tenth. The discount on the exact
bound was 0.7 times the distance to the centroid, and balanced training had probably moved centroids
off the clusters. The discount now follows the sample's hit distance, down to a floor. Measured once
through real nodes, as recall and partitions per search:

| Floor, as a share of the centroid distance | `brands`, sees a tenth | `reposts`, match | `long-tail`, match |
|---|---|---|---|
| 1, as before | 0.953, 6.1 | 0.997, 3.1 | 0.986, 4.3 |
| 0.85 | 0.975, 6.3 | 0.997, 4.1 | 0.996, 6.1 |
| **0.8** | 0.989, 6.4 | 0.998, 4.5 | 0.998, 6.9 |
| 0.5 | 0.998, 7.2 | 0.998, 6.4 | 1.000, 11.0 |
| 0.5, only for hits beyond 1.1 centroid distances | 0.988, 6.5; named merchants still had 1% below 0.5 | 0.997, 3.4 | 0.991, 4.9 |

Corpora with near duplicates pay 45% to 60% more partitions for this, and the reference corpus nothing.
The gateway cannot tell the two cases apart. A node could, by reporting that filters rejected its
nearest rows. The median also misses clusters that hold under half of the rows.

With 0.8, the whole suite on `brands` (`--rows 500000 --queries 600`) still misses one of 32 rows: in
the cold stage, 1.0% of the searches with named merchants are below 0.5. With 0.65 it misses none, and
`reposts` and `long-tail` search 5.6 and 9.7 partitions.

Splits differ from run to run, and the next run with 0.65 missed that row again. Three times the effort
changed nothing, so the cause was routing: the named merchant's cluster lay far from the query, wholly
beyond boundaries that the calibration on all rows judged too far. No constant fixes that. A search that
names merchants now uses the exact bound. At 100M images it asks all 4 hot partitions instead of 3.3,
and 9.9 of 10 in both tiers instead of 7.5. Its cost at 3B is not measured.

## Voids, reported by the first node

On `drift`, hidden and delisted neighborhoods had a recall of 0.94 to 0.97, and 0.999 with one partition.
The discount on the exact bound followed a scale guessed from the centroid distance, 0.4 to 0.6 there,
while unfiltered hits lie at 0.2.

| Attempt | Result |
|---|---|
| Widen by the centroid distance over the cell's radius | Fixes 16 partitions at three times the partitions per search, and not 3 partitions |
| Use the alignment statistic | It is 0.16 to 0.21 on `drift` and `reference` alike |
| Report the tenth nearest row, hidden or not | Not built: among reposts or a product's many photos that is a copy, so unfiltered searches would pay |
| **Report the tenth nearest product that filters hid** | Chosen. It replaces the guessed scale, its floor of 0.65 and the factor 2 for categories |

An index that lists a selective filter's rows sees no hidden one, and its search uses the exact bound. The
cold scan estimates its first 1,024 codes before it tests tags, to have a sample. The gateway applies the
report after the first round, and asks again for partitions that the node had pruned by the old bound.

Measured once each with `python -m bench.recall CORPUS --rows 200000 --partitions 16 --queries 400` on 4
shared cores, in the stage `hot, snapshot`. Cells are recall and partitions per search.

| Corpus | Class | Before | After |
|---|---|---|---|
| `drift` | Hidden neighborhood | 0.967, 2.1 | 0.992, 3.1 |
| `drift` | Delisted neighborhood | 0.975, 2.7 | 0.997, 5.2 |
| `drift` | Other categories | 0.992, 9.9 | 0.993, 12.0 |
| `reference` | Match | 0.995, 4.2 | 0.995, 4.2 |
| `reference` | Sees a tenth | 0.991, 5.0 | 0.992, 5.3 |
| `reference` | Hidden neighborhood | 0.976, 5.0 | 0.987, 5.6 |
| `reference` | Other categories | 0.999, 12.1 | 0.994, 9.6 |
| `reposts` | No match | 0.988, 10.8 | 0.980, 5.8 |
| `long-tail` | Match | 0.998, 7.5 | 0.986, 4.1 |
| `long-tail` | Sees a tenth | 1.000, 9.9 | 0.998, 12.0 |

In partitions of 4,000 rows, a buyer who sees a tenth is served by lists, and asks 39 of 48 instead of 12.
The cold tier gains less: hidden neighborhoods on `reference` stay at 0.969. `brands` without a match has
0.957 before and after. Nothing was measured at the density of 300M images, where `routing_benchmark` has no filters.

## Queries at the center of a tight cluster

`brands` without a match had 0.954 in 16 partitions. Ten offline trainings all kept at least 0.9995, so I
read the centroids of the failing cluster. Balancing had cut two brands among three cells each, whose
centroids were 0.6 to 0.7 away. A query at a cluster's center has its hits on all sides, 0.09 away, and needed
boundaries beyond 0.03. The ratio of 0.31 describes stored rows, whose neighbors lie on their own side.

A boundary within a tenth of the centroid distance now gets twice the ratio. Ordinary searches cross such a
boundary anyway. Measured once each; `brands` through real nodes, the others in one process:

| Corpus, partitions | Before: recall, partitions per search | After |
|---|---|---|
| `brands` without a match, 16, uploaded | 0.954, 2.0 | 0.993, 2.2 |
| The same after a snapshot | 0.965, 2.0 | 0.999, 2.2 |
| `reference`, 40 | 0.988, 5.59 | The same |
| `reposts`, 8 | 0.995, 2.03 | 0.995, 2.06 |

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
