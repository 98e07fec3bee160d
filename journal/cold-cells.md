# The cold tier on the shared cell scan

Work package 3 of [cell-design.md](cell-design.md). Figures are measured on AMD EPYC virtual machines of 32 vCPUs, on one
partition of 11.7M rows of `dense-2250m` unless `dense-trained-2250m` is named. The *quiet* machine ran 12 searching
threads and nothing else. The *busy* one had load averages of 40 to 90, so its counts are exact and its times rough. Tuning
and the final figures used the same query seed.

## Problem

The cold search had its own estimate for cells, its own sign stage and two calibrators, one of which ran at every load. A search
without a match scanned 2M codes and read 40 pages. No stage had a true bound, so there was no proof, and outliers were missed.

## Design

| Part | Choice | Reason |
|---|---|---|
| Signs | The tiles of the cell index are the only copy. Its basis is a signed permutation of the codes' basis | No memory for a second copy |
| Centroids | Those of the assignment, not the means that the codes start from | A row lies in one of its 8 nearest cells, so a scan of the 16 nearest finds it by its own vector |
| Node stage | One byte per node bounds the distance of its rows from the decoded point. Without room for it, the cell's maximum applies | It replaces five margins |
| Reads | Calibrated searches keep the deviations of the estimates. Proofs use each cell's largest relative error of a member | A true bound reads 390 pages instead of 20 |
| Best match | A second pass, whose bound is the best hit | The old pass read every candidate within 1.5 times its squared distance again: 20 more pages, against 5 |
| Outliers | The build moves up to 0.5% of the rows into groups of their own | Converted files have none until their rebuild |
| Older files | Encoded anew at load, by the build's code | One search core |

There is no writer for version 2, because it would need the old extents and their calibration. So cold builds wait for feature level 4.

## Result

```sh
search_cost_benchmark --tier cold --index FILE --corpus-rows 2250000000 --rows 11700000 --queries 400 --threads 6 [--trained]
```

Quiet machine, mean CPU ms, as the range of three alternating runs. "Plain" is the previous code with every rule for the best match
switched off, which stands for release 0.4.0 without that search.

| Class | Plain | Before | After | After over plain | Recall | Trained: plain | Before | After | After over plain | Recall |
|---|---|---|---|---|---|---|---|---|---|---|
| Match | 0.96-1.05 | 1.3-1.5 | 1.4-1.6 | 1.3-1.6 | 0.991 | 1.06-1.19 | 9.6-10.1 | 2.8-3.4 | **2.5-3.2** | 0.990 |
| No match | 1.11-1.22 | 12.7-14.0 | 3.4-4.3 | 3.1-3.7 | 0.992 | 0.91-1.12 | 11.4-12.0 | 3.2-3.5 | 3.0-3.6 | 0.991 |
| Planted | | 6.1-6.9 | 2.4-2.8 | | 0.989 | | 8.4-9.7 | 2.9-3.1 | | 0.994 |
| A tenth visible | | 13.4-14.2 | 5.5-6.1 | | 0.990 | | 12.1-12.5 | 5.1-5.7 | | 0.983 |
| Named merchants | | 9.3-9.7 | 3.8-3.9 | | 0.993 | | 7.2-8.1 | 2.9-3.5 | | 0.994 |

No answer lacked the best match; among 1,000 queries per class on the busy machine, at most one did. A segment opens in 0.5 to 0.6 s instead of
5.2 to 6.3, and takes 32.8 B per image, converted or not. Converting one takes 27 core-seconds on 4 threads.

**The target of 2 times with a match is missed on the trained corpus.** Its matches lead so little that 88% need the second pass, against 3%.
The hits alone lack only 0.4% to 0.7% of the best matches there, but a looser calibration would also apply to `backgrounds`.

**The target of 12 ms for named merchants at 3B is missed** (extrapolated). On the busy machine, the own partition takes 3.5 ms and each of the
next 34 takes 0.5 ms, with the bound of an unrelated query. That is about 20 ms.

On the busy machine, an early version took 9 and 36 ms for `exact_first_hit` with and without a match, and 100 ms for `exact`. The exhaustive
search that it replaces took 32 to 43 ms, but bounded rows only by 5 deviations. Tiles in page order have loose cones, so a proof scores most nodes.

In one segment of 300,000 rows of each of the 15 generated shapes, recall was at least 0.982 with a match, without one, and for a buyer who sees a
tenth. At most 0.5% of the best matches were missing, except for the random queries of `clusters`: 3 of the first 100, and 7 of 1,000. The same corpus with other
rounding missed none, because its far factor of cells was 0.10 instead of 0.05. So 48 far probes per kind are few.

## Each change by itself

Busy machine. Times compare binaries that shared one core.

| Change | Effect |
|---|---|
| Probes move along the spread of a *product's* photos, not of a node's | Outliers toward a far query: 35% of the best matches missing, then none. Such photos never share a node |
| A ball at `min_score` is 5% wider | A match that just reaches it: 4 of 150 missing, then at most 1 |
| The hot tier's calibrated share for a clear match, instead of testing whether the first ball lies within the last | Second pass for 71% of the matches, then 4%; 435,000 codes, then 318,000 |
| Named merchants: copies selected by cell, lists decoded once the sign scan has cost as much, and no second pass after a list (not measured apart) | Own partition: 4.8-5.8 ms, then 4.1-4.8. Another one: 0.86-1.04, then 0.56-0.87 |
| No prefetch of signs that the scan has just read | 1% to 2% |
| Prefetching codes into the L2 cache | None |
| Keeping the arrays' addresses in registers in the node stage | None: it waits for its cache misses |
| Lower factors of groups and cells for the hits, 0.17 and 0.09 instead of 0.26 and 0.13 | 20% less CPU time at recall 0.981 instead of 0.992. Not used: a neighboring partition has few edges, and falls from 0.982 to 0.943 |

Handling the nodes that pass the signs is 35% to 47% of a plain search, the sign scan 16%, and the centroids 7%. A node costs about 40 ns, and its
code is a cache miss. So the code stage's factor matters more than any kernel: 0.19 instead of 0.30 saved 29% at the same recall.

## Bugs and wrong guesses

- A search that changed from the scan to a list in the middle of a cell skipped the rest of that cell, as already scanned. The property test of the
  proofs found it in 3 of 300 searches.
- A tester's corpus had 0.1% isotropic rows among 250,000 of few dimensions, which the calibration's sample hardly holds. Queries between one of
  each lacked 21 of 300 best matches. The stages now follow their true bounds where that costs under 150 us, and under 1% are missing. A limit of
  100 us did not reach that segment. At 1,000,000 rows the rule still applies, and 0 of 200 are missing.
  A segment too large for the rule remains exposed: that case was not measured. On 60,000 reposts, a search without a match scans
  43,000 codes instead of under 30,000.
- Scaling the factors by a low effort hardly lowered the recall on isotropic data, where every cell is nearer than the hits. A low effort shrinks the ball instead.
- Cells grew by 140 B, so merchant lists no longer fitted with one photo per product. Their mean size went from 256 rows to 416.
