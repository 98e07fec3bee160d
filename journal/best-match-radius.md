# The radius of the search for the best match

## Problem

Release 0.4.0 failed 2,000 searches/s at 48M images. The rules of [W5](w5-match-on-another-background.md) and
[W13](w13-best-match-in-each-class.md) cover a fixed geometric radius, which was chosen on corpora of 200,000 rows. In a full partition of
`dense-750m`, that radius holds about a million distances for a query without a match, 100 times those of its ten hits. Planted matches could only widen it.

## Decision

1. **A search has a goal:** the hits, the best match, or both. A search for the hits reports the best score from which the second search
   would add nothing, so most queries with a match need none. The gateway runs the second one once, from the best hit of both tiers.
2. **One match effort per index** scales the radius, in both tiers (`planted_matches.h`). It is the highest effort up to 1 at which the median planted
   query costs at most 400,000 work units, or more if 2 of 192 planted rows need more. Both tiers derive it when they load, so no format changes.
   The rows move toward other regions and across gaps. A hot walk that ends below 200,000 units raises a lowered effort in steps.
3. **A long hot walk samples up to 1,024 nodes**, predicts its rest from the share within its limits, and yields to the scan if that is cheaper.

## Cost check

Measured with `search_cost_benchmark`, 150 queries per class, on files that release 0.4.0 built: 15.3M rows of `dense-750m` (hot) and 11.7M of
`dense-2250m` (cold). The old and new binaries alternated three times on a 32-vCPU virtual machine with a load average near 100, which about doubles CPU times.
Cells are the range of CPU milliseconds, and the distances. The old binary is bc84c90: it has the goals, and its single search is that of 0.4.0.

| Search | Hot, match | Hot, no match | Cold, match | Cold, no match |
|---|---|---|---|---|
| The hits alone, both binaries | 0.40 to 0.53; 7,900 | 0.46 to 0.56; 8,800 | 1.5 to 1.8; 86,000 | 5.0 to 6.2; 154,000 |
| Release 0.4.0 | 0.77 to 0.96; 34,000 | 46 to 62; 915,000 | 5.6 to 7.5; 736,000 | 38 to 41; 3.9M |
| Two steps by themselves | 0.86 to 0.95; 34,000 | 45 to 72; 921,000 | 5.9 to 6.3; 602,000 | 51 to 57; 4.0M |
| The calibrated radius and the prediction, in one step | 0.53 to 0.58; 10,900 | 12 to 14; 303,000 | 1.8 to 2.2; 91,000 | 7.1 to 8.4; 519,000 |
| **All, as a cluster searches** | 0.50 to 0.61; 11,800 | 11 to 12; 313,000 | 1.8 to 2.1; 101,000 | 12 to 13; 1.0M |
| Share with a second step: old radius; new | 63%; 30% | 100% | 94%; 3% | 100% |

Two steps gain nothing within one partition. Their gain is that the other partitions and the other tier start from the best hit of all.
A hot search without a match still costs over 20 times its hits.

Of 1,000 planted matches that lead by 5% and lie along the difference between two partitions' centroids, the hits alone missed 4.4% (hot) and 1.6% (cold).
Release 0.4.0 and the new rule both missed none, for 16.6 against 4.7 ms (hot) and 22.5 against 6.2 ms (cold).

The other classes of the mixed peak, in one run of 30 queries each. Cells are CPU milliseconds of 0.4.0, of the two steps, and of an exhaustive search.

| Class | Hot | Cold |
|---|---|---|
| A tenth visible | 63; 22; 104 | 38; 13; 80 |
| 1 to 20 merchants | 7.6; 6.0; 8.9 | 22; 13; 13 |
| Limit 100 | 1.6; 1.5; 93 | 8.4; 5.4; 86 |
| Random vector | 255; 156; 111 | **84; 136**; 391 |

A random vector became dearer in the cold tier, because both steps scan nearly every cell. In the hot tier it pays for the walk of its hits and then for a scan.

**The prediction by itself**, on 3M rows of a corpus of 12M at an effort of 1: a random vector fell from 13.6M to 8.4M work units, against 7.9M for the scan.
The other classes did not change, because their walks were cheaper than the scan.

**Loading.** On the loaded machine, the hot partition loaded in 18 to 27 s instead of 22 to 43, because its planted searches are shorter. The cold segment
opened in 16 to 18 s instead of 2 to 4: it now runs about 2,500 searches on four threads. A segment of under 400,000 nodes runs none.

## Two wrong calibrations

The figures above precede both fixes, which cost about half of the gain. With them, the hot effort on `dense-750m` is 0.83. A search without a match takes 469,000 distances (hot) and 1.9M (cold),
about half of 0.4.0's, and one with a match 17,000 and 151,000. [The docs](../docs/index-performance.md#cost-check) have the final check. The planted matches and the other classes were not measured again.

**Gaps between clusters.** The recall suite passed on 16 corpora of 500,000 rows, whose partitions mostly keep the full rule. With 1.5M rows of `backgrounds` in one partition,
the hot tier missed 3.6% of the best matches in a cluster, and 4.2% in one process. The backgrounds differ along directions of low variance, so the differences between regions
held mostly garment, and were too easy. The calibration now also looks for a gap: it starts from another row, and repeatedly shortens the offset and replaces it with the difference between the
means of the hits at its two ends. Only a gap survives that. The effort became 0.91, and 0.5% of 2,000 were missed, for 142,000 distances instead of 66,000.
Ending the iteration when the two ends share hits failed, because the noise of the means sustains itself. The offset's length decides instead. `reference` has such gaps too:
on 1.5M of its rows, the second hardest row needed 0.75, across a gap.

**Tight clusters.** An independent model tester put queries between a product and 500 lookalikes, in a hot partition of 231,000 rows. Cells are misses per 1,000.

| Rule | Ordinary product | Product unlike all others |
|---|---|---|
| Release 0.4.0 | 5 | 196 |
| The calibrated effort | 30 | 398 |
| And always a layer scan of up to 100,000 units | 30 | 398 |
| **The effort rises while the walk is below 200,000 units** | 8 | 228 |

The second column is open, as it was in 0.4.0.

## Options

**Which term to scale.** On `dense-750m` with 1,000 planted queries, without the scan of an upper layer. `d` is the best distance and `L` the edge length.

| Radius | Effort `e` | Work units | Missed |
|---|---|---|---|
| **`sqrt(d² + 1.2 e L²)`** | 0.6 | 832,000 | 0.1% |
| `sqrt(e d² + 1.2 L²)`, with `L` at most `1.4 sqrt(e) d` | 0.5; 0.6 | 491,000; 1,115,000 | 0.7%; 0% |
| `d sqrt(1 + 1.2 e)` | 0.5; 0.6 | 412,000; 559,000 | 1.9%; 0.4% |

They lie on about one curve, so I kept the existing term. The work doubles with each 0.1 of effort. The layer scan adds a quarter here and finds nothing, but W13's tight clusters need it.

**The planted queries.** Their offset is now bisected up to where another row overtakes the planted one. At that offset the hot calibration chose 0.77, at 2.5 times the work of 0.6.
They are harder than a buyer's photo, which spends part of its distance on noise, so the farthest one has 0.9 of that offset. With only that query,
`PlantedMatchesLengthenTheWalkOfASparseGraph` failed: a far query's walk became a scan and found everything, while nearer ones missed 3.8%. Each row therefore has four queries.

**Where the full rule stays.** A limit of 100,000 distances per search would have let every query without a match spend about 2 ms in each partition. At the density of 48M images,
the full hot rule takes 145,000, so little would have been saved. With 400,000 work units, the cheap effort there is about the one that the planted rows need, 0.56 to 0.75.

**The cold tier's triangle inequality** for the members of nodes was over half of its cost. I first scaled it by the squared effort everywhere, which took a search without a
match from 8.8 to 2.4 ms on 9M rows of a corpus of 36M. But at an effort of 0.6, W13's corpora with 10% and 2% of aligned products then missed 1.0% and 2.2% of the best matches, at a recall of
0.84 and 0.92. No planted row shows such a minority. The cells of the hits now keep the whole inequality, and only the further cells get the scaled one. That restores no misses, and
0.93 and 0.98, for 4.0 ms instead of 2.4.

**The full rule for queries far from the rows** did not help: those corpora's queries are not far by either tier's measure. I removed it.

**What the second step returns.** At first it returned only rows above the known best one. But 0.4.0's wide search had also found later hits.

| Recall@10 | One step | Rows above the best | Within 1.2 times its squared distance | **Within 1.5** |
|---|---|---|---|---|
| 80,000 rows whose photos all differ toward the query, cold | 0.999 | 0.956 | 0.976 | |
| 1.8M such rows, hot | 0.999 | | 0.959 | 0.995 |
| The same, cold | 0.981 to 0.992 | | 0.933 | 0.977 |
| 2% of aligned products, hot | 0.963 | 0.898 | 0.936 | |

That costs a hot search nothing measurable, and a cold one without a match about 15 page reads. On the 1.8M rows, the calibration raised the hot effort to 1.33, and neither tier missed a best match in two steps.

## Tests

`SearchWorkTest` holds the counted work of both tiers within a tenth, on 100,000 rows of a corpus of 10M. A slice of `dense-750m` would take 150 core-seconds to generate.
`TwoStepSearchTest` covers both steps. `HotWalkYieldsEarlyToACheaperScan` fails without the prediction. `PlantedMatchesTest` covers the shared rule and the gaps.
