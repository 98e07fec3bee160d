# One calibrator for both tiers

## Problem

The calibrator of [cell-design](cell-design.md) took 12 to 14 core-seconds for a full partition on Zen 5, and 50 on a
busy Zen 4. It ignored that the graph finds most matches, and had no probes near tight clusters.

## Method

```sh
cell_benchmark --directory DIR --dataset dense-750m --rows 15300000 --designs cones --modes match,joint \
  --classes match,no-match,planted,shifted,neighbor-match,neighbor-no-match --first-trial 4000 --timed-queries 300
```

Figures are measured on a shared Zen 5 virtual machine, so counts are reliable and times are rough.
Those marked *computed* come from dumped centroids, with 2,048 probes and a loss of 0.7% in the cell stage.
Pairs are with and without a match. Mode `joint` is the search in the own partition, and `match` that in any other.

## Probes without searches

The factors that a probe needs follow from its query, its photo and the ball, in about 20 us. So each
of 1,024 stored photos gets one plain search for its nearest rival, and then six moved queries. The graph
searches only for the probes with the highest factors, to learn whether it finds them and whether another
photo beats them. 256 wide scans give the probes for the hits, and 64 to 192 exact ones the far probes.
That takes **3.6 to 5.6 core-seconds** for three times as many planted probes. Files store the result.

The stages share one limit on the lost probes, which is counted directly, because the losses of the
group and the cell stage overlap.

## The joint rule

A probe that the graph finds counts as found. The rule serves only an index whose graph the same query
has searched; routing's wider round for the best match also visits others.

| MB with a match; `shifted` missing | Scan alone | Joint |
|---|---|---|
| `dense-750m` | 1.8; 0.06% | 1.3; 0.35% |
| `dense-trained-750m` | 3.1; 0.16% | 1.3; 0.37% |

**Wrong guess:** all five stages can be joint. The code factor then fell from 0.26 to 0.15. But that
stage loses the same share of every kind of match, and for atypical matches beside tight clusters, of which
the graph misses 91%, the joint rule missed 7% to 10%. Now only the group and cell stages are joint. The scan alone
may lose 6% of the probes in an index of 3M nodes, and less in a smaller one, where the gain was only
about 20 us. Below 250,000 nodes all shares fall further, to a fifth.

## The origin of a gap

A cell's gap was measured from the base distance, or from the ball's squared distance `d²`. Beside a tight
cluster the base is nearly `d²`, while the cell of an ordinary match lies at `r² + d²`, where `r²` is
its mean squared radius. A class of queries between a stored photo and the nearest tight cell showed it (computed):

| Origin, at least | Thousands of codes, `dense-750m` | Its `shifted` missing | Beside tight clusters: `brands`; `dense-trained-750m`; `reposts` |
|---|---|---|---|
| Base and `d²` | 164; 763 | 0.4% | 13.4%; 0.9%; 3.8% |
| And `r²` | 151; 708 | 0.4% | 3.4%; 0%; 3.8% |
| And `r² + d²/4` | 141; 691 | 0.3% | 0.9%; 0%; 2.5% |
| And `r² + d²/2` (in use) | 133; 714 | 0.1% | 0%; 0%; 2.5% |

So the rule was corrected, and no such probes were added. The figure of `reposts` is 2 of 79 queries. The
same origin keeps the base distance of a dense partition from excluding the cells of a sparser one.

**Wrong guess:** it suits the ten hits too. They are not moved, so the term only admits sparse cells from afar:

| Origin for the hits, `dense-750m` | `r² + d²/2` | `r² + d²/4` | `r²` | No radius |
|---|---|---|---|---|
| Thousands of codes; recall | 265; 0.990 | 186; 0.988 | 167; 0.990 | 137; 0.993 |

Without the radius, `rare-outliers` read 2.8 times the codes, and a sparser partition has no protection. `r² - d²/4` is in use.

| Other directions for planted probes (computed) | Thousands of codes, `dense-750m` | `backgrounds` |
|---|---|---|
| What `shifted` needs | 193; 517 | 37; 61 |
| Between regions (in use) | 235; 630 | 50; 80 |
| Toward another row | 128; 333: too few | 30; 48: too few |
| Toward another cell | 524; 1,311 | 83; 130 |
| Across a gap, by iterating on near centroids | 429; 1,101 | 68; 108 |

Far probes got a fourth direction, toward an unrelated photo: queries between two tight clusters had a recall of 0.935.

## Outliers

An atypical match has no near centroid, so it must be in a group of outliers. Those were chosen by
the ratio of their distance to the usual one, which strays of tight clusters win. Only a third of the
atypical products qualified, and 1.1% to 2.5% of them were missed (computed). A gap grows by the *difference* of
the squared distances, so that decides now: 0% to 0.4% are missed. An upload beyond all photos of its
nearest cell joins the outliers too, until it would double their number.

Outliers had only true bounds, which cost every visited partition up to 0.5% of its codes. Their gap
now starts at their largest radius, with a factor that is 0.15 higher. With the mean radius, the cold tier no
longer found an isolated row by its own vector.

## The far probes of the hits

The farthest queries of a list have nearly all of its misses, so those lists get a part of the usual share:

| Share | Recall of the scan alone, `outliers` at 1M rows | Thousands of codes, `reposts` |
|---|---|---|
| 2 | 0.87 | 6 |
| 1 | 0.957 | 11 |
| 0.6 (in use) | 0.983 | Not measured |
| 0.4 | 0.983 | 30, which failed a cost test of the cold tier |

## Results

These use the final rules, in mode `joint`, with queries that nothing was tuned on. The plain search is the hot
tier's. Unlike that tier, the benchmark never skips the scan after a clear match. Times are from one run at a load average of 70.

| Partition | Plain; scan, us, with a match | Without | MB | Missing, %: match, no match, `planted`, `shifted` |
|---|---|---|---|---|
| `dense-750m` | 434; 309 (1.7 times) | 644; 997 (2.5 times) | 1.4; 6.5 | 0, 0, 0.06, 0.53 |
| `dense-trained-750m` | 389; 544 (2.4 times) | 498; 686 (2.4 times) | 1.4; 1.7 | 0, 0, not run, 0.05 |

The next corpora have 500,000 rows, or 1M for `outliers` and 210,500 for the atypical matches. Their `planted` and `shifted`
queries are new, and the others may repeat those of the tuning. An asterisk marks a corpus that took no part in it.
`isotropic`, `one-photo`, `aligned` and `rare-outliers` were not run with the final rules.

| Corpus | Worst class missing, %: plain; with the scan | KB: match; no match |
|---|---|---|
| `activations`* | 0.4; 0.10 | 125; 131 |
| Atypical matches beside tight clusters | 91.5; 0.30 | 987; 987 |
| `backgrounds` | 50.6; 0.38 | 449; 983 |
| `brands` | 8.0; 0.11 | 126; 747 |
| `clusters` | 0; 0 | 104; 356 |
| `drift`* | 0.1; 0 | 52; 82 |
| `listings` | 0.4; 0.12 | 233; 469 |
| `long-tail` | 9.2; 0 | 271; 591 |
| `originals`* | 0.1; 0 | 102; 117 |
| `outliers` | 1.3; 0.38 | 61; 61 |
| `reposts` | 0; 0 | 231; 862 |
| `seasons` | 0; 0 | 70; 70 |
| `taxonomy`* | 0; 0 | 48; 62 |
| `ternary` | 22.3; 0.19 | 317; 761 |
| `turntables` | 2.5; 0.14 | 119; 1,294 |

## Limits

A calibration covers only the kinds of query that it has probes for. Planted probes are all moved
between regions, and a shift straight toward a distant cell needs about twice the codes. The joint rule
assumes that the graph finds real matches as often as planted ones; at worst, its scan loses 6%.
