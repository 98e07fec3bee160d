# Codes and pages of cold format 2

[cold-nodes.md](cold-nodes.md) continues this entry, and reverses its choice of a first stage.

Figures are measured unless marked otherwise, with `cold_benchmark` on one thread of a 32-vCPU Zen 5
virtual machine at load averages of 25 to 220. Counts and recall are exact. CPU times were up to twice
those of a quiet machine, so only alternating runs compare. "Dense" is a 10.6M-row partition of the
2.25B corpus; the other shapes are those of `bench/recall` at 2M rows. Tuning used queries 0 to 999,
and [the published figures](../docs/index-performance.md) queries 1,000 to 1,999.

## Problem

Format 1 stored 10 bits per axis, which capped recall at 0.91 in a delisted neighborhood and made
`min_score` 1 miss. It took 34.3 B of memory with one photo per product, had no room for a category,
and read all 30 bytes of every scanned code. Next to products with thousands of photos it read 206
pages per search and still ended at its silent read limit.

## First stage: a code per product, or the signs of each row

The performance review proposed one code per product. `experiments/product_codes` evaluates both on
the cells that real searches visit (simulated: no kernel was written for the product code). The table
gives the share of rows that reach the second stage, at the narrowest margin that keeps 99% of the hits.

| First stage | Bytes per row | Dense | Long tail | One photo |
|---|---|---|---|---|
| **Signs of each row** | 9 | 1.3% | 7.8% | 3.3% |
| Signs of each 4-row block | 2.5 | 9.1% | 15% | 26% |
| Exact mean of each block, an upper limit for a 2-bit code | 4.5 | 2.5% | 11% | 18% |

A row in the second stage costs about 15 times one in the first. So the product code might save a
quarter of the scan on dense data (extrapolated), and would lose by far with one photo per product. It
also needs memory of its own, unless photos are coded relative to it, whereas the signs are simply the
top bits of the code. Signs were chosen.

A first-stage margin of 2, 2.5 and 3.5 deviations gave 0.9368, 0.9375 and 0.9374 on dense data; 2.1 is
in use. Searches that end at `min_score` use 4: an existing test lost one hit there, and after two
wrong guesses (a wider border, a wider radius) the cause was a sign estimate over 3 deviations off.

## Second stage

The norm of the residual is stored apart, and the direction has 3 or 4 Lloyd-Max bits per axis. The
estimate is unbiased and its deviation is known per row, within 15% at cell radii from 0.02 to 0.8 (unit
test). Centroids have 16 bits, because 8 would be as coarse as a cluster of re-encoded copies. The
rotation equalizes the variance among the 3-bit axes and among the 4-bit axes, which signs need.

| Fine bytes (8 axes each), one photo | 1 | 2 | 4 |
|---|---|---|---|
| Reads at recall 0.98 | 21.7 | 19.4 | 16.8 |
| Memory B per row | 32.75 | 33.75 | 35.76 |

So the build spends whatever 33 B leave on fine bytes and merchant lists, and shrinks time buckets and
Bloom filters when it must (`memory_plan.cc`). The price of fitting one photo per product into 33 B is
about 2 more reads than format 1. Random queries need more reads too, 51 against 37 on dense data:
format 1 had little error along the axes of low variance, where such queries lie.

A row that may be the query's own vector first got a margin of 6 or 7 deviations. Two of 1,200 rows in
a test then failed `min_score` 1, because isolated rows have atypical codes. The build now stores the
lowest cosine between any row and its code, which makes that a bound.

## Pages

Vectors are stored as the log holds them. The 12-bit code of the score would be 32 B smaller, but
exact vectors let a later release improve the score without a new format.

| One photo, equal width | Recall | Codes | Disk B per row |
|---|---|---|---|
| **24 rows per page** | 0.9831 | 29,100 | 220 |
| 20 rows, 48 edges per block | 0.9846 | 29,400 | 254 |
| Edges within a cell cost 3 times as much instead of 1.15 (2 is in use) | 0.9839 | 29,400 | 220 |
| Cells of 128 rows, for 0.74 B more memory | 0.9832 | 24,500 | 222 |

Edges still matter: without them, dense recall fell from 0.938 to 0.834 at the same width.

## Result, and a wrong guess

The guess was that reading 9 bytes instead of 30 would halve the CPU time. It did not. Three alternating
runs on dense data, at a load average of 60:

| CPU us | Format 1 | Format 2 |
|---|---|---|
| Unfiltered | 1,130 to 1,409 at recall 0.972 | 1,293 to 1,534 at 0.980 |
| A tenth visible | 3,314 to 3,746 at 0.985 | 2,938 to 3,626 at 0.990 |
| 20 merchants | 1,612 to 2,129, 40 reads | 1,188 to 1,485, 16 reads |

The cheaper scan was spent on recall: it covers twice as many codes. In the profile the first stage is
about a third of a search, choosing cells a seventh, the second stage and edges a fifth, and the kernel
most of the rest. The roofline of the first stage is memory: 2 MB per search.

## Version 1 files

Converting the resident codes bit by bit would have needed a second decoder, and rebuilding at load
takes minutes. Instead the loader keeps the rows, pages and lookups, and encodes the rows anew. The
dense partition opens in 12 s on 4 loaded cores instead of 0.4 s, and then has recall 0.977.

## Degenerate builds

Core-us per row at 2M rows: 1.7 for identical vectors, 5.4 for three quarters identical, 19 for one
product. Distinct vectors within 0.0003 of each other took 127, and 42 at 500,000 rows: they share one
cell, and calibration searches could not be interrupted inside it. Scanning cells in bounded steps
lowered that to 53. Searching such a cluster costs 90 ms, and the work budget ends it.

## Open

- DiskANN was not run again, so the targets against it with one photo per product are unmeasured.
  By the figures above, neither reads nor CPU time improved there.
- Merchant lists do not fit with one photo per product, or in segments with few rows per merchant.
- A block code in front of the signs could still help dense multi-photo data. It can be derived at load.
- Reads are synchronous, and each search allocates its scratch space.
