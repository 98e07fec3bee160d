# When a cold search stops

The machine, data and commands are those of [cold-codes.md](cold-codes.md). Figures are measured.

## Problem

Format 1 scanned the cells within a calibrated multiple of the search radius, ignoring their size and
shape. It read pages within a fixed 1.5 deviations, and ended silently at 2M codes or 416 reads. On
long-tailed products, 11.5% of the queries had a recall below 0.5.

The first measurements of format 2 showed 0.89 on reposts and 0.78 on delisted brands. The fault was in
the benchmark: its exact search did not normalize binary16 vectors, whose length error of 0.00003
exceeds the tie tolerance. Format 1 was not measured again on those two shapes.

## Cells

Each cell and group stores the range of its rows' distances from the centroid, and their effective
dimension. From these follows the lowest distance that a row is likely to have, at an angle that one
calibrated width sets. An infinite width gives the triangle inequality, which the exhaustive search
uses. Cells of all segments are scanned in that order, up to the predicted bound.

| Dense data | Recall | Codes |
|---|---|---|
| Groups at the cells' width (7) | 0.938 | 117,000 |
| The same, calibrated (10.8) | 0.987 | 568,000 |
| Groups at 1.5 times the width (7) | 0.976 | 188,000 |
| Groups at twice the width (7), no border | 0.981 | 206,000 |
| Groups at 3 times the width (6) | 0.973 | 184,000 |
| Factor 1.8 (in use), half of each cell's dimension replaced by a constant | 0.983 | 209,000 |
| Factor 1.8, a constant dimension | 0.987 | 361,000 |

On dense data this order is no more efficient than the old rule, which reached 0.971 with 104,000
codes; this one needs about 150,000. It gains on other shapes: isotropic data needs half the codes.

The estimate assumes that the query is independent of the rows, which a photo of a stored item is not.
A border beyond the nearest cell covers that. With a constant border, a single hit just above
`min_score` was found in 90.5% of dense searches and 93.6% on real photos. So the border is calibrated
too, and applies in full when a search has few hits and therefore few edges: 98.1% and 98.9%.

## Calibration

Calibrating on stored rows alone gave reposts a width of 2.1, because nearly every row has near copies.
Queries without a match then had 0.93 under a filter. The build now uses four classes: stored rows,
synthetic new items, new photos of stored items, and nearest neighbors above `min_score`. The reference
scans every cell. On dense data the synthetic items set the width.

Nine further shapes of 400,000 rows were tried once the rules were fixed: rank 4, a curved manifold,
sparse, binary, a 4% minority of another shape, off-center, a tree, cluster radii over two decades, and
only clumps. The lowest recalls at 10 were 0.964 (sparse, delisted) and 0.977 (queries in the minority),
which a sample cannot see. Minimum widths of 5.5 and 0.45, and 16 home cells, raised them to 0.975 and
0.982, for about 50% more codes on reposts. At limit 1, the minority and off-center shapes reach 0.968.

## Reads

Estimates are unbiased, so a true hit is missed with a known probability, given its lead over the
bound. The search takes the leads of its present hits as a sample, and picks the margin at which 1.25%
would be missed. Near ties thereby get 2.3 deviations and well separated hits about 1.

| Target miss rate, one photo | 0.5% | 1% | 2% |
|---|---|---|---|
| Recall at a narrow width | 0.9702 | 0.9681 | 0.9653 |
| Reads | 24.1 | 21.5 | 19.1 |

The pool has no capacity any more. Estimates give a provisional bound, and a pass is repeated if the
hits do not reach it. Products with at least 64 rows are known without a read, so one good row
eliminates the others: 24 reads on long-tailed data instead of 206. The rule that raised a remote
node's bound by its routing gap was removed, because it loses hits whenever the home partition has few.
A pre-filled collector replaces it: 16 reads instead of 23 on dense data, and 21 instead of 44 summed
over 3 nodes with 12 partitions.

## Filters

Once most near rows fail, tags are tested between the two stages. A buyer who sees a tenth cost 2.2 to
2.4 times an unfiltered search on dense data, and at most 1.6 times on the other shapes except brands,
where it is 6.2: the query's whole cluster of 270,000 rows is hidden, and each tag is tested.

A selective merchant list, category or time range is listed if it is short, or if the home cells reject
nearly every row, or once the scan has cost half as much. Categories correlate with vectors, so their
size alone does not decide.

## Through real nodes

`python -m bench.recall SHAPE --rows 200000 --queries 150` gave cold recalls of at least 0.987 for one
photo per product and for clusters, and 0.968 for reposts. There, one of 50 delisted and one of 75
hidden neighborhoods fell below 0.5, which misses the target of 1%. Those segments are small enough to
be searched exhaustively, so routing is the likely cause, but `cold_benchmark` did not reproduce it.
The long-tail run was still in its hot stages after 4 minutes, and was stopped.

## Open

- Segments of up to 32,768 rows use the exhaustive margins. A tier made only of them reads about 60
  pages per ordinary search.
- A random vector scans 5.9M dense codes, for 15 ms. Its offset lies mostly outside the residuals'
  subspace, so the real angles are far narrower than a cell's dimension predicts. Scaling the width by
  the query's variance under the residual covariance should remove most of that.
- Filtered searches reach 0.99, so their width could shrink with the pass rate.
- A cell whose rows all have one hidden owner could be skipped whole.
- The exhaustive search bounds cells strictly, but rows only by at least 5 deviations. A strict bound
  on a row is about 12 deviations wide (calculated), and would read thousands of pages.
