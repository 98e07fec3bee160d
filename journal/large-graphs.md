# A few large hot graphs

A hot search took 9,600 distances in 9 partitions of 75M images, and 46,000 in 142 partitions of 750M.
Counts here are measured on AMD EPYC (Zen 5) virtual machines.

## Ways to partition

`partition_designs_benchmark` searches product centroids with a plain best-first walk, and gives every
later partition the bound of the earlier ones. An edge between partitions is taken from the whole graph,
so the joined designs are shown at their best. Cells are distances at recall 0.95 / 0.965 / 0.98.

```sh
partition_designs_benchmark --images 75000000 --partitions 9 --queries 2000
partition_designs_benchmark --images 750000000 --partitions 142 --built-partitions 20
```

| Design | 75M, 2.3 partitions per search | 750M, 5.0 |
|---|---|---|
| Separate partitions, beam 48 in the later ones | 4,390 / 5,370 / 7,530 | 10,320 / 12,840 / 18,340 |
| The same, beam 12 | 4,660 / 5,910 / 8,300 | 11,140 / 14,430 / 21,060 |
| Later partitions entered through edges from the earlier walks | 3,150 / 4,020 / 5,880 | 5,790 / 7,490 / 10,880 |
| **One graph** | 2,870 / 3,570 / 4,970 | 5,650 / 7,460 / 10,450 |
| Partitions joined by edges, pruned to the usual degree | 2,830 / 3,500 / 4,830 | 5,290 / 6,830 / 9,340 |
| Partitions joined by additional edges | 2,730 / 3,350 / 4,520 | 4,550 / 5,640 / 8,180 |

**Large partitions were built.** At 75M they are within 10% of the best design, the search is unchanged,
and they need no second kind of edge. Joined partitions need node indexes that span indexes, about 1,000
core-seconds of linking after each restart (estimated), and a repair whenever a partition leaves a node.

The other rows matter at 750M, where repair limits a partition to a fraction of a machine. Additional
edges leave each partition's own graph intact, so recall would never depend on them; they would cost
about 5 B per image (estimated). Entering a remote partition by edges is nearly as good as one graph,
but its edges would have to name rows, because replicas number their nodes differently. Neither is built.

**Wrong guess:** that later partitions waste their beam. A smaller one costs more at equal recall,
because their few hits lie at the boundary and have few edges from near nodes.

## Better edges

The joined designs beat the one graph, which they should not. The neighbor lists of a bulk build miss
more neighbors as the layer grows, so a large graph was worse than its pieces. On 10M rows of
`dense-750m`, distances at recall 0.975, fitted over three efforts:

| Edges | Distances |
|---|---|
| Pruned lists, then the pruned union with their reverse (0.2.0) | 6,570 |
| The same, from the results of a search with beam 64 | 6,080 |
| **Those, but the union is cut by rank; a reverse edge counts 1.5 times its rank** | 5,510 |
| A reverse edge counts 0.5, 1, 2 or 3 times | 5,820; 5,540; 5,500; 5,800 |
| Pruning factor 1.05 or 1.4, instead of 1.2 | 5,650; 5,510 |

The pass costs 43 core-us per node. I hoped that it would repair a cheaper first graph: with 8 leaves per
vector instead of 25 the result was 5,990. Verifying after the pass, instead of before, undid most of
the gain, because each repaired node prunes its neighbors' edges by distance again. Online links do that
too, so a graph that uploads have replaced had the old quality, until they
[changed](in-place-eviction.md#edges-by-relative-length).

## Calibration by bound

One margin and one scanned layer served a whole partition, and its hardest kind of sample chose them. On
`reposts` every search scanned 32,000 upper nodes for the sake of queries between clusters. The settings
now depend on the search's own bound, in bins of a third of an octave.

Cells are recall / distances for queries with a match, against exhaustive search of the same index.
Corpora have 1M rows unless stated. The last column has the better edges too.

| Corpus | 0.2.0 with crowded groups split | First bins alone | Final |
|---|---|---|---|
| `reference`, 2M | 0.989 / 1,740 | 0.984 / 1,580 | 0.986 / 1,590 |
| `dense-750m`, 10M | 0.980 / 7,580 | 0.981 / 7,980 | 0.976 / 6,480 |
| `one-photo` | 0.990 / 2,410 | 0.983 / 2,080 | 0.983 / 1,960 |
| `reposts` | 0.998 / 33,500 | 0.999 / 7,170 | 1.000 / 9,900 |
| `drift` | 1.000 / 11,000 | | 1.000 / 1,740 |
| `brands` | 0.999 / 7,970 | | 0.990 / 3,440 |
| `listings` | 0.988 / 5,640 | | 0.984 / 3,390 |
| `turntables` | 0.991 / 8,610 | | 0.988 / 6,380 |
| `long-tail` | 0.994 / 13,800 | | 0.990 / 13,950 |
| 3M, with items of 2,000 to 20,000 edited reposts | 0.994 / 3,530 | | 0.984 / 2,390 |

Only `reposts` was measured again after the failure weight below. Its queries without a match still scan
the upper layer, at 39,000 distances. In the last corpus, queries for the reposted items themselves had
a recall of 0.981 to 1.000 before this change.

What failed on the way:

- The margin's floor of 0.06 left `seasons` with 1.7% of its queries below 0.5. They resemble no sample.
  A bin now keeps margin and scans while the whole search costs under about 1,000 distances. Without the
  last condition the scan doubled the distances on `one-photo`, and in a small index the margin made the
  planner scan every row.
- I assumed that work doubles per 0.05 of margin. On thin manifolds it barely grows, and the model chose
  a scan instead. Each sample now measures the growth.
- A target for the mean let 0.9% of those queries fail. A failed sample's misses now count four times.
- Easy samples in a bin hid ties between two clusters (0.93). Means of photos and random vectors must
  now reach their targets alone.
- Lower margins rely more on the extension of short walks, which a secondary partition lacks:
  `one-photo` in 8 partitions fell to 0.972, and a secondary partition's only hit on isotropic data to 0.935.
  It now gets a wider beam and margin.

`listings` lacks the best match in 2% to 3% of its answers, before and after. Those are isolated photos at
a distance of 0.7 to 0.8, not originals among copies.
In most misses no node with an edge to the photo lies within the bound, and the walk is no likelier to find
it than any other hit. On 1M rows and 1,500 queries, **three attempts failed**:

| Attempt | Best match missing | Distances |
|---|---|---|
| None | 1.87% | 4,760 |
| The calibration counts a missed best match 5 times; 11 times | 1.87%; 1.80% | 4,930; 6,240 |
| A reverse edge counts 1 times its rank, so isolated photos get more | 1.87% | 4,800 |
| 0.5 times | 1.80% | 4,790 |

`reposts` and `long-tail` do not overpay in their margins: an effort of 0.8 saves 4% and 2% of the distances, and
takes `long-tail` without a match from 0.975 to 0.955. Most of its margins are the lowest already. On `reposts`,
queries near a repost take about 1,200 distances. The 30% with a far last hit scan the upper layer in sequence, so
the mean search takes 12,500 distances but about the CPU time of 4,800 on `listings`. Both are unchanged.

**A snapshot's scans outlived their reason.** A snapshot of 100,000 rows scanned layer 1 because that cost little,
and online calibration never went below it. After 900,000 uploads of `originals` a search took 19,400 distances.
That floor now ends at four times the nodes: 2,060 distances, at a recall of 0.998.

## Effort in later partitions

Measured with the real router and indexes in one process. The corpus is 5.8M rows of `dense-750m` in 8 partitions,
of which a search reads 3.9; on 750M images in 35 partitions it reads 4.4. The *remoteness* of a partition is
the bound at which routing would skip it, divided by the search's bound.

| Remoteness | Own | 0 to 0.2 | To 0.4 | To 0.6 | To 0.8 | To 1 |
|---|---|---|---|---|---|---|
| Walks per search | 1 | 0.41 | 0.46 | 0.57 | 0.66 | 0.77 |
| Distances per walk | 4,050 | 4,270 | 4,070 | 3,820 | 3,390 | 2,800 |
| True hits per walk | 6.9 | 3.0 | 1.7 | 1.0 | 0.43 | 0.17 |

| Change | Recall | Distances |
|---|---|---|
| None | 0.9811 | 14,190 |
| Routing ratios times 0.9; 0.8 | 0.9764; 0.9691 | 13,110; 12,050 |
| Effort 0.9 everywhere | 0.9735 | 11,780 |
| No extra margin for a shared bound | 0.9770 | 11,470 |
| That, and no wider beam | 0.9699 | 10,020 |
| Effort 0.8 in every later partition | 0.9780 | 11,190 |
| **Effort falls with remoteness, to 0.5** | 0.9795 | 11,510 |

Routing does not overpay: it is the cheapest recall. The chosen rule on other corpora:

| Corpus, partitions | Before | After |
|---|---|---|
| `reference`, 4M rows, 40 | 0.988 / 5,460 | 0.987 / 4,720 |
| `one-photo`, 16 | 0.985 / 4,890 | 0.983 / 4,340 |
| `listings`, 8 | 0.984 / 10,850 | 0.983 / 9,990 |
| `isotropic`, 400,000 rows, 4 | 0.990 / 124,600 | 0.984 / 58,400 |

Applied to every search, it cost delisted neighborhoods 0.005 and random vectors 0.013. So it excludes far queries,
and searches whose filters hid ten products within the bound. The gateway passes that report on to later nodes.
