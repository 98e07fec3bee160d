# The cold index

This entry describes format 1. [cold-codes.md](cold-codes.md) and
[cold-stop-rules.md](cold-stop-rules.md) continue it for format 2.

Figures are measured unless marked otherwise, on one thread of a 32-vCPU AMD EPYC (Zen 5) virtual
machine with a load average between 20 and 200. Counts and recall are exact; CPU times vary by about
20% between runs, so smaller differences mean nothing. Tuning used 1,000 to 1,500 queries other than
those behind [the published figures](release-0.1.0.md#the-cold-index-against-diskann). Recall is by product, at 10.

## Problem

Find the 10 nearest products among 16M images with at most 36 B of memory per image, everything in
the process included, and with half the reads, I/O rounds and CPU time of DiskANN.

The research prototype was a walk over pages, guided by 24-byte product-quantization codes. It
needed 13.6 and 25.7 reads for recall 0.95 and 0.98 by *image*. Recall by product is harder, because
10 products lie on about 9 pages. It had no answer for selective filters.

## Design

A walk spends most of its rounds approaching the result. With accurate codes in memory, the approach
needs no disk at all. So the index is a hybrid:

1. Scan the resident codes of the nearest k-means cells. This finds about 80% of the result.
2. Read the pages of the best candidates in one round and score them exactly.
3. Follow their edges to the remaining 20%, which lie in a long tail of cells.

Each part alone, on the first version at 16M rows:

| Search | Recall | Codes scanned | Reads | Rounds |
|---|---|---|---|---|
| Narrow scan, no edges | 0.800 | 14,200 | 15.4 | 2.15 |
| Wide scan, no edges | 0.971 | 115,900 | 17.2 | 2.22 |
| About 8 cells, then edges | 0.944 | 13,500 | 19.2 | 2.82 |
| Narrow scan and edges | 0.966 | 20,700 | 17.3 | 2.49 |
| Medium scan and edges | 0.974 | 31,600 | 17.3 | 2.39 |

Edges save three quarters of the scan and half the CPU time at recall 0.97.

## Roofline

| Resource | Limit | Reached at recall 0.987 |
|---|---|---|
| Reads | About 10: a hit's IDs are only on its page | 19.4; 13.9 at recall 0.958 |
| Rounds | 2: one for candidates, one for their edges | 2.5 |
| Kernel time | About 11 us per read on this virtual disk | About 200 us |
| Scan | 4.4 to 5.1 ns per code just to touch random cells; 2.2 ns to score cached codes | About 6.5 ns |

The scan is bound by memory, not arithmetic, so it has no AVX-512 kernel. What is left to gain is
fewer bytes: the number of codes, and the cache misses of each edge.

## Codes

Scalar codes of the residual from the cell's centroid replaced product quantization. They need no
lookup tables, and a per-row scale makes them as accurate inside a tight cluster as anywhere.

| Change | Effect by itself |
|---|---|
| Error made orthogonal to the vector (400k rows) | Error along the vector 0.0116 to 0.0008; reads 19.1 to 14.4 at recall 0.986 and 0.984 |
| Best of 4 scales instead of the one that clips nothing | Error per axis 0.0110 to 0.0097; reads 14.9 to 14.4. Trying 8 gains nothing |

| Axes with 4 bits (others 3), 4M rows | Bytes with tag | Reads at recall 0.988 | Index memory |
|---|---|---|---|
| 32 | 32 | 16.6 | 34.6 |
| **16** | 30 | 18.0 | 32.7 |
| 0 | 28 | 23.7 | 30.7 |

The first version took 32 bytes, and a real node then exceeded 36 B per row. Wrong guess: 28 bytes
would cost 15% more reads. It cost 43%, probably because the lost bits were those of the axes along
which queries differ most from their neighbors.

Stored vectors began with 8 bits per axis, which capped recall at 0.987. Two more bits raised the cap
to 0.995. Row fields shrank from 32 bytes to the 14 to 27 that a segment needs, which kept most edges.

## Edges

Recall at 4M rows with a narrow scan, where the cap was about 0.988:

| Change, each alone | Recall |
|---|---|
| 42 nearest blocks | 0.9631 |
| Twice the leaves in the neighbor search | 0.9654 |
| No edges within a cell; a 15% penalty on them | 0.9644; 0.9641 |
| Reverse edges, and distance divided by the root of the target's local scale | 0.9700 |
| The same, divided by the whole local scale | 0.9667 |

The leaves, the penalty and the root are in use. Following only the blocks within 1.2 search radii,
not all 8 of a page, halves the codes scored and costs 0.6 points; 1.25 is in use.

Failed: scoring a block only after several edges had voted for it. It reached 0.9573 with 10,850
codes, where the plain radius reached 0.9590 with 10,770.

## When to stop scanning

The search radius is the squared distance of the 10th hit.

- **Gap rule** (first version): scan cells up to 0.5 radii beyond the nearest centroid. It gave 0.97
  on three data sets and looked finished. Points uniform on a 24-dimensional sphere then gave 0.74.
- **Per-query yield** (failed): scan to a multiple of the mean gap of the best 30 blocks. One query
  is too small a sample. It needed 28,500 codes for 0.9665, against 18,600 for 0.9682, and the sphere
  stayed at 0.74.
- **Calibration** (in use): the build searches for 400 of its own rows, each with its product hidden,
  and stores the narrowest width that finds 98.2% of what a very wide scan finds. The sphere reaches
  0.97. The product must be hidden from the walk too, or its own edges give the answer away.
- **Absolute rule** (in use): scan cells whose centroid is within (1 + width) radii of the query. On a
  12.9M-row partition of a 225M corpus it reaches 0.982 with 119,000 codes; the gap rule needed about
  140,000. It also widens by itself under filters and across partitions, and replaced two heuristics.
- Opening cell groups at 0.75 of their gap: 0.4 points for 8% more codes, where a wider scan needs 28%.
- No gain: weighting cells by their radius, a width that shrinks with the codes scanned, and the
  nearest centroid's distance as the unit.

Pages are read while a candidate's estimate is within 1.5 standard deviations of the bound. On the
first version, 0, 0.5, 1, 1.5 and 2.5 gave recall 0.928, 0.948, 0.960, 0.966 and 0.970 for 11.7, 13.3,
15.1, 17.3 and 23.3 reads. Deferring candidates that the current round will probably eliminate cut
reads from 24.1 to 17.3, for 0.4 points and 0.17 rounds.

A node that holds only neighboring partitions raises its bound by a share of the routing gap. With 21
partitions on 3 nodes, shares of 0, 0.1, 0.2 and 0.4 gave 36.5, 32.4, 30.5 and 29.2 reads at recall
0.962, 0.961, 0.959 and 0.951; 0.15 is in use.

Density costs more than size: the partition of the 225M corpus needs about 80,000 codes for 0.978
with 27% of the images hidden, twice as many as a 16M corpus needs for 0.985.

## Cells

| Change at 4M rows | Result |
|---|---|
| 128 rows per cell instead of 256 | 20% fewer codes, but 0.6 B more per row and more centroids to score. Not used |
| 512 rows per cell | 27% more codes |
| 0, 1 or 4 global k-means iterations | The same recall per code. Removed, which saved 2 core-us per row |

## CPU time

- Time per code fell from 11 to 6.5 ns with software prefetching, and then silently returned to 15.
  The profile showed stalls on the kernel's first load and no prefetch instruction anywhere. g++ 12
  treats a function that only prefetches as pure and deletes the call. `always_inline` restored it:
  73,000 codes now cost 0.87 ms where they had cost 1.3.
- One set of experiments ran a stale binary after a failed build. Identical results on four data sets
  gave it away, and it was repeated.
- Estimated and not built: scanning one code per block and the other three only near the bound. Blocks
  that mix products, and cache-line granularity, leave about 15% of a search.

## Bugs

| Bug | Found by |
|---|---|
| With `min_score` near 1, an image was not found by its own vector: the margin ignored the remaining error along the vector | A unit test with isolated rows. Rows that may be identical now get 7 deviations |
| With `min_score`, a search read one page per round (6.3 rounds) | The round count of a benchmark |
| A search could end short when all remaining candidates lay on pages already read | Reading the code |

## The competing design: a plain inverted file

`experiments/ivf` keeps only centroids in memory and reads whole posting lists. It shares this index's
k-means, stopping rule, page reader and score, and packs 39 rows per page. At 16M rows:

| Index | Recall | Reads | Rounds | CPU us | Memory B per row | Disk B per row |
|---|---|---|---|---|---|---|
| Inverted file, 128 rows per list | 0.948 | 835 | 13.6 | 4,580 | 0.6 | 105 |
| Inverted file, 32 rows per list | 0.945 | 591 | 9.7 | 3,550 | 2.4 | 105 |
| The same | 0.984 | 1,453 | 23.2 | 8,140 | 2.4 | 105 |
| This index | 0.950 | 14.8 | 2.6 | 460 | 32.4 | 168 |
| The same | 0.980 | 17.7 | 2.5 | 480 | 32.4 | 168 |

Its sizes are calculated and include no ID lookups. Its rounds follow from batches of 64 pages, and
one request per list would save some CPU time, but neither changes the bytes read. Copying border rows
into several lists, as SPANN does, was not tried.

The inverted file wins on memory by 13 times. But a disk with 100,000 reads/s serves about 80 of its
searches per second at recall 0.98, against 5,600 of this index's. It would suit an archive that is
rarely searched.

## Result against DiskANN

The targets for reads, CPU time, disk and build time are met. The target of half the rounds is met at
recall 0.98. At 0.95 it is not shown: DiskANN's lower bound at a beam width of 16 is only 1.4 times
our 2.6 rounds, and two rounds are this design's floor.
