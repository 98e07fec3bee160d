# Independent test of recall, with a print-on-demand corpus

The promise: with default settings, every class of query has a recall of at least 0.96 and lacks the best match in under 1% of
its answers, and proofs equal brute force. All figures are measured once at f37f37c9, on a machine with a load of 130 to 230.
So they are recalls and charged work, not times. The later commits 5ab90969 and 2159654e change no rule.

## The corpus

`prints` is a sum of two independent parts: a blank garment, which dominates, and an artwork that several blanks share. No
other corpus has products whose ten nearest neighbors lie in ten clusters, each of them an ordinary member of its cluster.
Merchants follow the artwork, categories the blank, and both drift with upload time.

## Open: K91, later hits in other clusters

One index, searched in two steps as in a cluster, with 400 queries for each figure:

| Data | Hot | Cold | With effort 2, hot and cold |
|---|---|---|---|
| 200,000 rows, 12 blanks per artwork, artwork weight 0.8 | 0.959 | 0.941 | |
| The same with one blank per artwork (control) | 1.000 | 0.996 | |
| The same with weight 0.5 | 0.999 | 0.996 | |
| Weight 1 | 0.924 | 0.935 | 0.994 and 0.994, for 2.6 and 2.5 times the work |
| 50,000 rows, weight 0.9 | 0.933 | 0.953 | 1.000 and 1.000, for 1.6 and 1.7 times |
| The expected failure: a cluster with 100,000 rows, weight 1 | 0.898 | 0.931 | |
| `prints`, 9M rows: all queries with a match (300) | 0.975 | | |
| There, artworks on 12 products or more | 0.947 | | |
| There, large prints | 0.953 | | |

No answer of the small corpora lacked the best match, and at most 0.8% did in a class at 9M rows.

The likely cause, from reading the code: the first hit is clear, so the wide scan is skipped. The rule for the last hit is
calibrated on the neighbors of moved photos, whose offsets from their cells are nearly independent of the query. Here the offset
is the artwork, and points at the query, as that of a planted match does. Scanning for all hits with the first hit's rule should
find them, but the author of the search core estimates that at 5 to 7 times the CPU of every search. It was not tried.

## What held

- **The four dense partitions of the cost check**, with 14 classes of 99 to 200 queries each: two garments added (from this
  partition, or any), strong noise, a fixed watermark, the partition's mean removed, shrunk toward that mean, signs only, the three
  main axes reversed, the twelve main axes removed, the stored vector, a + b - c, the 100 nearest products excluded, one merchant
  near the query, and a tenth visible. Only queries that route to the partition were kept. The lowest recall was 0.983. Of about
  11,100 answers, 5 lacked the best match. Two of those were in one class of 200 (hot, trained, 100 excluded), which is 1.0%
  and was not repeated with more queries.
- **Drift.** 100,000 rows appended to 400,000 calibrated ones, without new cells: isotropic, rotated, wider, or in 20 tight clusters.
  The lowest recall was 0.977, and at most 0.2% lacked the best match. With 1M `prints` of new scenes and genres appended
  to 9M, it was 0.990 and 0.5%.
- **Proofs.** The truth of these runs was `kExactHits`. It equaled the exhaustive scan in the 1 to 4 queries of each class that
  were compared. `kExactFirstHit` found every best match that a default search had missed, and no search that claimed a proof
  lacked it. This tests the indexes, not the gateway's `is_first_hit_exact`.

## The suite

docs/recall.md has the figures at 500,000 rows.

- K94, `activations`, fifth page: 2 of 166 answers lacked the best match after the rebuild, and 2 in the cold tier. A repeat with
  `--classes "fifth page" --queries 3600` gave 18 of 600 after the rebuild, and none before it or after the split. So it depends on
  the index, not on the precision of the vectors. The first hit of a later page may be one that all earlier pages missed, which is
  hard by selection. Imports of 100,000 and 250,000 rows into two partitions missed none of 200. The next section has the cause.
- K95, cold, other background, of 500 answers: 8 were below 0.5 on `taxonomy` and 6 on `trained`, and 5 lacked the best match on
  `reposts`. The cause was not examined.
- `prints`, cold, fifth page: one search was still partial after 60 s of retries, which ended the run. A search beyond its work
  budget needs idle capacity, and the machine had none. A second run of the last three classes, at a lower load,
  completed, and the table includes it.

## Fixed: K94, the group factor is 0

Measured at 49e33d8c. The suite's case repeats exactly: the same 18 of 600 queries in two clusters. Each missing product ranks between
about 100 and 350, so an earlier page should have had it. `exact_first_hit` finds all 18. A temporary build changed the hot tier's
rule for the first hit, for the fifth page only:

| Rule for the first hit | Missing, of 600 in the suite | Of 300 in one partition of 200,000 rows | Distances there |
|---|---|---|---|
| Unchanged | 18 | 72 | 20,600 |
| Times `compute_page_widening`, as in the cold tier | 15 | 62 | 36,900 |
| `first_hit` instead of `joint_first_hit` | 18 | | |
| Cell factor 1 | 18 | 72 | 20,700 |
| Code factor 1 | 15 | | |
| Node or photo factor 1 | 18 | | |
| **Group factor 1** | **0** | **0** | 21,900 |

Except for the first two rows, the suite's column repeats only the 18 queries. My first guess was the second row, and it was wrong.

**The cause.** In the one partition, which has 41 groups, the calibrated group factor for hits that are not far is 0.000, for the first
and for the last hit. Every scan includes the 12 nearest groups, so `find_scan_factors` asks no factor for a probe in them, and the
probes, which are first and tenth hits, evidently lie there. The 400th hit often does not. `scale_factors` multiplies, so
neither the page's widening nor `search.effort` raises a factor of 0. The far factors (0.72 and 0.31) apply only below `min_near_score`,
which is 0.97, and the suite's failing pages end at about 0.99. Pages 1 to 5 lack the best match in 0%, 0.3%, 1.7%, 13% and 24% of the answers.

**The fix.** Excluded products can exhaust the nearest groups, as a filter can, and the far factor is calibrated for that. So a hot search
with excluded products uses the far group factor for its first hit. Work is the charged microseconds on the cost check's hot partition of 15.3M rows,
with 40 queries and temporary classes that exclude the nearest products:

| Group factor with excluded products | Missing, of 300 | Work with 1, 10 and 400 excluded |
|---|---|---|
| Unchanged | 72 | 1,649; 2,716; 9,068 |
| 1 | 0 | 1,802; 2,828; 9,081 |
| **The far factor** | 0 | 1,664; 2,731; 9,068 |
| At least the far factor times (widening - 1) | 0 | 1,649; 2,716; 9,068 |

The last is as good here, but its formula has no calibration. The suite's case now misses 0 of 600. The work of `match` and `no-match` is unchanged
(143 and 1,677, with 60 queries). No answer of the full partition lacked its best match, with any rule.

The cold tier is unchanged. It raises the group factor to 1 where that is cheap, and its 2 misses of 166 were not examined, so they are part of K95.
The last hit's group factor is still 0 in such an index, so earlier pages can still miss a product, which a later page then returns.

**The test** imports 200,000 rows into one partition. With 80,000, 120,000 or 150,000, all 300 fifth pages were exact scans, which probably explains the
small imports above. With 300,000, 60 missed. Without the fix, `test_later_pages.py` misses 21 of 100 in each of six runs, on 2 to 6 cores. It passes only with none.

## Proofs through a gateway

`reference` and `activations`, each with 150,000 rows in 6 hot and 4 cold partitions; 8,000 rows were uploaded and 3,000 deleted. Each got
1,500 queries (photos, random vectors and sums of two rows) with all three values of `accuracy`, and limits of 1, 10 and 100. Four in seven had a filter:
a price that passes 50%, 10% or 1%, or a price and a merchant's rating. No write ran meanwhile.

| NumPy's brute force over | Largest loss of score at any rank of `exact` | At a first hit with `is_first_hit_exact` | Hits below the last true one by 1e-5, limit 10 |
|---|---|---|---|
| The uploaded float32 vectors | 2.7e-4 | 5.5e-5 | 10 of 9,000 on `reference`, 2 on `activations` |
| **The 12-bit codes of `FineVector`** | 4.6e-6 | 1.2e-7 | 0 |

- **No proof was wrong**, in 6,000 requested proofs and 2,183 default answers with `is_first_hit_exact`. No hit violated a filter.
- **The one miss of 320 in [the timing run](command-timing.md) fits rounding.** That benchmark ties scores within 1e-5. At 10 of 9,000, 320 hits
  have such a miss in 30% of the runs, and scores lie closer at 8M images. Its queries had a random seed, so that hit cannot be examined.
- **The documented precision of 0.0001 was too tight.** The error of a hit's score has a standard deviation of up to 4.2e-5, exceeds 1e-4 for up to 2% of the hits of
  random vectors, and reached 2.0e-4. Over all rows it reached 2.8e-4. The documents now say about 0.0003. They also named float16 as the cause.
- I first emulated the 10-bit codes of quantization.h, whose comment still calls them the reported score. Their error is four times as large.

## Not done

The suite's `dense-*` and `photos`; `prints` at full density in the cold tier; recall under attribute filters; proofs through a gateway at full density.
