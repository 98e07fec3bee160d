# Cells with short codes and true bounds

## Problem

The search for the best match was nearly all of release 0.4.0's CPU time at production density, and the
cold tier missed outliers. A graph distance costs about 50 ns and a scanned code 1 to 3 ns, so wide
searches should scan. Two studies proposed different structures: k-means cells in the order of their
gap, and k-d blocks with exact boxes. A prototype had both, and a third that grew out of the first.

## Decision

Use **cones**: k-means cells of about 200 nodes in groups of 20, with 8 bytes of signs per node and true
bounds per tile of 16 nodes. Keep the graphs for the ten hits.

- For the calibrated best match, cones take 1.3 to 3.4 times less CPU time than boxes on four
  dense partitions. They need 4.1 B per image against 6.3. Their
  codes need no training, and the cold tier has such signs already.
- Boxes prove the first hit 1.5 to 4.5 times faster. Proofs are rare, and memory does not allow both.
- Flat cells of 1,024 nodes are as fast as cones for the best match in the own partition, or faster. Cones
  read less, and are mostly faster for proofs and on small corpora. Both are settings of one implementation.

| Target | Result |
|---|---|
| With a match, at most 2 times the plain search | **Met only on cold `dense-2250m`** (1.7). The others take 2.3 to 4.1 times. A looser calibration gives about 2 in the hot tier |
| Without, at most 6 times | Met in the quiet runs, narrowly on `dense-750m`: 5.6, but 6.8 in one busy run |
| Under 1% of the best matches missing, and 1.3% of planted ones | Met on the dense partitions and 21 of 22 other corpora. **`backgrounds` misses 1.8% of its planted matches** |
| Twice as fast as SVS | **Missed.** The graph and the scan together about tie with it at equal misses, and are 1.5 to 3 times slower at equal recall. ScaNN was not run |
| 154 B hot, 35 B cold | 151.5 and about 33.1 B (calculated) |

## Method

```sh
cell_benchmark --directory DIR --dataset dense-750m --rows 15300000 --timed-queries 300
cell_benchmark --directory DIR --dataset dense-2250m --rows 11700000 --cold --timed-queries 300
```

All figures are measured on AMD EPYC (Zen 4) virtual machines unless marked. A timed search follows a
flush of the caches. The *quiet* machine ran only the benchmark, as 10 concurrent processes on 32 vCPUs, in three
runs. The *busy* one had load averages of 30 to 170, so only its counts are reliable. Calibration uses
stored rows alone. The design was tuned on the same query classes that are reported, and there was no
second set of queries.

| Term | Meaning |
|---|---|
| Mode `match` | The calibrated search for the best match, from the hits of the real plain search (`SearchGoal::kHits`) |
| `hits`; `both` | The scan alone finds the ten hits; and the best match too |
| `exact_first_hit`, `exact` | Proofs, from the same hits |
| Class `planted` | A buyer's photo, moved between two regions until its match leads by only 5% |
| `shifted` | A stored photo, moved likewise. It is harder, since no part of its offset is noise |
| `neighbor` | A query of another partition, with the hits of an unrelated own query as its bound (modelled) |

The node and photo stages run on a stand-in for the tiers' storage. It does not merge equal vectors, and
has no masks. Cold codes have realistic errors but are stored decoded, and their pages are counted, not
read. So cold times and bytes omit reads and decoding, and overstate the size of a node.

## Structure and stop rule

| Stage | Reads | True bound, with factor 1 | With a lower factor |
|---|---|---|---|
| Group, cell | 76 B per centroid | The distance of its farthest photo | Also a limit on the *gap*: its squared distance less that of a near centroid |
| Code | 8 B per node, 64 B per 16 tiles | A cone around the node's signs holds its photos | The error's cosine with the query is at most the factor |
| Node, photo | The tier's own codes | An angle around the code holds the photos | The same |

So one scan serves both purposes, and the five factors are its only parameters. The sign test is a
weighted Hamming distance with one integer limit per tile. Weights are rounded down, which keeps it a
bound. At most 0.5% of the nodes, those far from their cell, get groups of their own, where no gap applies.

The calibrator bisects the lowest factor at which each stage admits a probe's photo, and takes a high
quantile. The probes are stored photos, planted matches, and 144 queries far along three kinds of
direction. Hits beyond 98% of the stored photos' distances have a second set of factors.

## The three designs

Quiet machine, medians. Pairs are with and without a match. The ratio is the plain search and the scan
together over the plain search, with its range. These runs had an earlier calibration (see "Probes"),
under which no design missed over 0.8% in any class.

| Partition; plain us | Design | `match` us | MB | Ratio | `exact_first_hit` ms | MB | `exact` ms |
|---|---|---|---|---|---|---|---|
| Hot `dense-750m`; 403, 404 | Cones | 452; 1,866 | 1.8; 8.1 | 2.3 (2.1-2.4); 5.6 (5.3-5.8) | 7.7; 23 | 26; 70 | 33 |
| | Flat cells | 472; 1,763 | 2.4; 9.5 | 2.2 (1.9-2.3); 5.4 (4.7-5.6) | 9.2; 34 | 40; 111 | 48 |
| | Boxes | 659; 2,639 | 3.5; 13.6 | 2.6 (2.4-3.0); 7.4 (6.6-8.3) | 1.7; 7.4 | 10; 36 | 12 |
| Hot `dense-trained-750m`; 485, 515 | Cones | 1,481; 1,657 | 5.3; 6.7 | 4.1 (3.3-4.6); 4.5 (4.2-4.8) | 16; 18 | 46; 53 | 30 |
| | Flat cells | 1,574; 1,719 | 6.3; 7.9 | 4.1 (3.2-4.9); 4.3 (4.3-5.1) | 23; 29 | 85; 99 | 39 |
| | Boxes | 4,985; 5,536 | 23; 28 | 11.6 (8.0-13); 11.9 (11.5-13.3) | 10; 12 | 48; 55 | 17 |
| Cold `dense-2250m`; 1,187, 1,314 | Cones | 835; 2,525 | 2.6; 9.9 | 1.7 (1.6-1.8); 3.0 (2.9-3.4) | 13; 29 | 34; 82 | 49 |
| | Flat cells | 664; 2,265 | 3.0; 10.9 | 1.6 (1.5-1.6); 2.8 (2.6-2.9) | 15; 46 | 53; 131 | 64 |
| | Boxes | 1,055; 3,709 | 5.1; 17.1 | 1.9 (1.8-1.9); 3.8 (3.8-4.0) | 3.6; 13 | 19; 54 | 19 |
| Cold `dense-trained-2250m`; 1,190, 1,302 | Cones | 2,073; 2,415 | 6.8; 8.1 | 2.8 (2.6-3.0); 2.9 (2.8-3.0) | 40; 27 | 60; 60 | 52 |
| | Flat cells | 2,196; 2,681 | 9.6; 11.4 | 2.9 (2.7-3.0); 3.1 (3.0-3.2) | 33; 35 | 110; 107 | 67 |
| | Boxes | 5,067; 5,533 | 24; 26 | 5.3 (5.0-5.3); 5.5 (5.2-5.7) | 13; 12 | 55; 51 | 26 |

| Cold pages, the same for cones and flat cells | Plain | `match` | `exact_first_hit` | `exact` |
|---|---|---|---|---|
| `dense-2250m` | 18; 19 | 2.3; 6.7 | 9; 54 | 282; 309 |
| `dense-trained-2250m` | 23; 24 | 5.2; 7.0 | 66; 83 | 488; 459 |

| `dense-750m`; `dense-trained-750m` | B per image | Build, core-us per image (busy) |
|---|---|---|
| Cones | 4.1; 4.9 | 2.3; 2.7 |
| Flat cells | 3.8; 4.6 | 1.5; 1.7 |
| Boxes | 6.3; 7.6 | 2.3; 1.8 |

With one photo per product, cones take 13.2 B and boxes 20.6. The graph's build takes 59 core-us. Probes and
calibration add about 50 core-seconds per partition, so converting an old hot snapshot would take about 85.

## The final calibration

Cones, busy machine, so the ratios are rough. The cold partitions were not run again. `--miss-scales 3`
lets each stage lose three times as many probes.

| Pairs are with and without a match | MB | Ratio | Missing, %: match, no match, `planted`, `shifted` |
|---|---|---|---|
| `dense-750m`: the plain search | | | 0, 0.1, 5.8, 20.3 |
| Default | 2.0; 8.2 | 2.4; 6.8 | 0, 0, 0, 0.23 |
| Miss scale 3 | 1.6; 6.5 | 2.0; 5.9 | 0, 0, 0, 0.76 |
| `dense-trained-750m`: the plain search | | | 0.8, 0.2, 0.8, 1.6 |
| Default | 4.2; 5.3 | 2.7; 3.1 | 0, 0, 0, 0.11 |
| Miss scale 3 | 2.2; 2.7 | 1.8; 2.0 | 0.1, 0.1, 0.12, 0.38 |

Without a match, `dense-750m` reads as much as in the quiet runs, whose ratio was 5.6. The default is far
wider than these partitions need, but `backgrounds` needs all of it. The calibrator ignores that the
plain search finds most matches here, and only half of the planted ones there.

The shapes of `bench/recall` have 500,000 rows. Flat cells and boxes ran with the calibration "up to half noise".

| Corpus | Worst class missing, %: plain; with the scan | Scan alone: lowest recall; worst missing | KB in `match`: match; no match | KB without a match, earlier: cones; flat; boxes | KB of its proof, likewise |
|---|---|---|---|---|---|
| `activations` | 0.3; 0.0 | 0.987; 0.5 | 138; 141 | 149; 277; 1,119 | 759; 1,568; 1,853 |
| `backgrounds` | 49.1; 1.8 | 0.989; 2.9 | 322; 673 | 534; 792; 1,106 | 5,495; 7,753; 2,226 |
| `brands` | 6.5; 0.2 | 0.990; 0.5 | 188; 764 | 929; 906; 5,381 | 4,299; 5,175; 6,008 |
| `clusters` | 0.2; 0.2 | 0.986; 0.3 | 120; 315 | 258; 1,606; 12,279 | 9,779; 33,223; 37,899 |
| `drift` | 0.0; 0.0 | 0.997; 0.0 | 50; 77 | 71; 84; 100 | 312; 356; 294 |
| `isotropic` | 0.5; 0.0 | 0.995; 0.2 | 106; 3,979 | 3,601; 4,905; 12,307 | 35,466; 39,628; 38,184 |
| `listings` | 4.4; 0.4 | 0.989; 0.8 | 186; 312 | 200; 314; 2,338 | 4,257; 6,483; 3,978 |
| `long-tail` | 3.4; 0.0 | 0.986; 0.1 | 255; 469 | 445; 587; 463 | 2,797; 4,227; 1,489 |
| `one-photo` | 14.7; 0.0 | 0.989; 0.0 | 88; 1,042 | 726; 1,007; 1,011 | 5,347; 8,008; 1,835 |
| `originals` | 0.1; 0.0 | 0.991; 0.3 | 105; 95 | 86; 125; 835 | 954; 2,109; 1,800 |
| `reposts` | 2.1; 0.0 | 0.998; 0.3 | 214; 696 | 612; 1,228; 1,949 | 5,651; 9,469; 4,226 |
| `seasons` | 0.3; 0.0 | 0.996; 0.4 | 59; 58 | 54; 120; 1,009 | 447; 2,588; 4,027 |
| `taxonomy` | 0.1; 0.0 | 0.993; 0.8 | 41; 50 | 49; 77; 190 | 348; 567; 338 |
| `ternary` | 2.6; 0.0 | 0.996; 0.0 | 249; 641 | 516; 759; 943 | 4,683; 6,994; 2,576 |
| `turntables` | 2.2; 0.2 | 0.996; 0.6 | 164; 1,722 | 1,023; 2,472; 1,975 | 5,987; 8,815; 5,187 |
| Fashion-MNIST | 0.0; 0.0 | 0.996; 0.0 | 41 |  |  |
| `outliers`, 48,000 rows | 0.1; 0.0 | 0.997; 0.0 | 15 |  |  |
| `outliers`, 1,000,000 rows | 1.0; 0.0 | 0.962; 0.8 | 87 |  |  |
| `rare-outliers`, 48,000 rows | 0.1; 0.0 | 0.999; 0.0 | 56 |  |  |
| `rare-outliers`, 1,000,000 rows | 0.0; 0.0 | 0.985; 0.0 | 38 |  |  |
| `aligned`, 48,000 rows | 0.3; 0.0 | 0.999; 0.0 | 23 |  |  |
| `aligned`, 1,000,000 rows | 0.3; 0.1 | 0.994; 0.1 | 85 |  |  |

`outliers` and `aligned` are the corpora of the cold tier's two known issues of recall. The plain search
in this table is the hot one, so the column of the scan alone shows what the cold tier would gain.

## Filters, neighbors and the ten hits

Cones in mode `both`, without the graph. Quiet machine, median us, with the earlier calibration. No class
lost a best match, and the lowest recall@10 was 0.991. The graph lacks attributes.

| Class | Hot `dense-750m`: scan; graph | Hot `dense-trained-750m` | Cold `dense-2250m` |
|---|---|---|---|
| Match | 971; 499 | 1,808; 481 | 1,950; 1,224 |
| No match | 1,980; 485 | 1,891; 461 | 3,182; 1,407 |
| Random vector | 14,573; 13,322 | 15,619; 3,489 | 14,575; 22,046 |
| Neighbor, match | 342; 294 | 258; 235 | 554; 504 |
| Neighbor, no match | 693; 287 | 303; 218 | 1,052; 603 |
| A tenth visible | 2,175; 962 | 1,953; 1,123 | 2,630; 2,249 |
| 20 large merchants | 2,773; 2,414 | 2,229; 2,224 | 3,587; 4,130 |
| 20 random merchants; the last figure scores a list of their nodes | 4,229; 549; **267** | 3,242; 643; **296** | 4,298; 2,756; **416** |
| Attribute: 50%, 5%, 1% | 1,457, 2,391, 2,804 | 1,663, 1,979, 2,039 | 2,235, 3,191, 2,979 |
| Attribute: 0.1%, 0.01% (a scan of the whole column, which is exact) | 1,331, 947 | 1,605, 1,060 | 1,155, 842 |
| Only one region passes | 6,146 | 4,289 | 4,938 |

Against the unfiltered scan with a match, a filter of 50% costs 0.9 to 1.5 times, one of 5% 1.1 to
2.5 times, and one of 0.1% at most 1.4 times. The plain graph alone missed 3.5% of the best matches of large merchants.

**The scan does not beat the graph for the ten hits.** In mode `hits` it took 1.6 to 1.9 times the graph's time on
`dense-750m`, at recall 0.989 against 0.982 (busy). Its 5,000 surviving nodes are nearly the graph's 7,200 distances.

| 1M rows, quiet, without flushes, median us (recall; best matches missing) | `dense-750m` | `dense-trained-750m` |
|---|---|---|
| Plain graph, match | 234 (0.983; 0.2%) | 184 (0.982; 0.4%) |
| Graph and scan, a tenth without a match | 448 (0%) | 454 (0%) |
| Scan alone, likewise | 641 (0.992; 0%) | 509 (0.996; 0.1%) |
| SVS, degree 32, float16, without tuned prefetching: equal recall | 289 (0.985; 0.5%) | 143 (0.983; 0.9%) |
| SVS: 0.1% missing | 413 (0.994) | 414 (0.998) |

## Roofline

| One thread, GB/s, scattered runs of | 128 B | 1,664 B | 256 KB |
|---|---|---|---|
| Prefetched into the L1 cache, as all of `src/index` does (busy) | 3.3 to 3.7 | 4.4 to 6.1 | 11 |
| Prefetched into the L2 cache (busy) | 8.4 to 9.8 | 8.7 to 11.9 | 12 |

On the quiet machine, runs of 2 KB were read at 5.1 to 8.0 GB/s, and the scan without a match reached 3.8 to 4.6: 51% to
85% of that within a run. **Wrong guess:** the L2 hint would double the scan too. Together with spreading
the prefetches over the tiles and folding the query's signs into the tables, it gained 8% to 26% per byte.
These three were not measured apart. About half of the profile is arithmetic: the sign kernel has a
quarter, preparing a cell's limits a seventh, and centroids and their selection a fifth.

## Options

### The rule for cells

Thousands of codes that keep 98.7% of the `shifted` matches, or 98.5% of the hits, on `dense-750m`. They were
computed from the centroids of cells of 128 nodes. `d` is the hit's distance and `a` a centroid's.

| Rule | Match | No match | Hits |
|---|---|---|---|
| `a² <= d² + radius² + f d`, with each tile's radius | 151 | 459 | 452 |
| Gap from the nearest cell, `<= f d` | 129 | 490 | 104 |
| The same, with 0.3 of the tile's squared radius | 112 | 436 | 170 |
| Gap from the ninth cell (the fourth is in use) | 150 | 418 | 79 |
| Gap `<= f d²` (in use for the first hit) | 91 | 587 | 126 |
| `a` less the lowest, `<= f d` | 193 | 654 | 160 |
| `f d`, with cells of 64; of 1,024 | 103; 253 | 438; 749 | 89; 183 |

**Wrong guess:** the first rule, which is the cone test with a lower factor, was built first. It scans
sparse cells from afar. At the group stage it needed the factor 1, and read all 37,000 centroids.

| Single change, `dense-750m` | Effect |
|---|---|
| Cells of 512 nodes instead of 200 | 6% to 12% more bytes: half of the centroids, and 19% to 29% more codes |
| Cells of 128, on `dense-trained-750m` | 9% more bytes |
| Order in a cell: two shells by radius, each by cosine, against the radius alone; the cosine alone | Proof without a match: 56 MB against 61; 62. Calibrated survivors: 2,700 against 3,700; 2,700 |
| Clustering or ranking in a metric weighted by the variances | At best 16% fewer codes, but 12% more for the hits; with both partly whitened, 37% fewer and over twice as many. Not built |
| A gap's base of at least `d²` | One region passes: 2.75% missing before, none after, together with a wider calibration |
| A column scan below 0.3% | 0.01% pass: 1% missing before, and none after |
| Groups of outliers, on `rare-outliers` | Group and cell factors of 0.32 and 0.14 instead of 0.87 and 0.25, so ordinary queries stay cheap. No gain elsewhere |
| Two rounds of k-means across groups, against none | 9% fewer bytes without a match, for 0.9 core-us per image |
| The newest 10% of the rows appended | 10% more bytes read, 0.2 B per image more, and no more misses |
| The newest half appended | 22% more bytes |
| Half of `drift` appended, whose late rows resemble no early ones | 1.6 times the bytes, and no misses. The appended variants were calibrated after the appends |

Boxes inside k-means cells (`boxes-kmeans`) are built and tested, but were not measured. Lookup-table codes
of 4 dimensions were not built: on a flat spectrum their distortion is 0.34 against the signs' 0.36 (from theory),
and under 1% of the codes survive the signs anyway.

### Probes

| Calibration | Result |
|---|---|
| Stored photos and planted matches only | **The scan alone lost 5% to 24% of the best matches and 30% to 43% of the hits** on the corpora of outliers and of aligned photos. Boxes lost as many |
| With far probes | Recall 0.95 to 0.999, but 0.90 with outliers in one product of 1,000 |
| Their direction from the inverse covariance, not the outlier's own offset | 0.985 and 0.999 there |
| Planted offsets that are up to half noise, gaps linear in `d` | `backgrounds` missed 1.9% of its matches, and 5.4% of planted ones |
| Gaps quadratic in `d` | 1.7% and 3.7%. `dense-750m` read 27% less with a match, and 22% more without |
| And the base distance of the unmoved photo | 0.5% and 1.1%, but `dense-trained-750m` read 5.3 MB, against 1.8 with noise and linear gaps. The quiet runs had this |
| Instead, offsets without noise (in use) | 0.4% and 0.9%, or 0.7% and 1.8% with another draw of the probes. 4.2 MB |

High quantiles of 2,048 probes are noisy. And a calibration covers only the kinds of query that it has probes for. Queries between a product and a
dense cluster of lookalikes have none yet, and were not measured.

## What followed

The cones became the library `src/index/cells`, which both tiers use. `experiments/cells` keeps the
boxes and the benchmark. The figures above are those of the prototype: [cell-calibration](cell-calibration.md)
replaces its probes and its rule for cells, and [cell-speed](cell-speed.md) its scan.

| Planned | Built |
|---|---|
| A column per attribute, by slot | None: attribute values change, and are kept by row. A slot has only its owner, and `SlotFilter` is a hook that only the benchmark uses |
| Widening a tile for a photo that joins a node | Built, then deleted. The hot tier gives such a node a second slot |
| Cold signs without a node per slot | The nodes of a cell have consecutive numbers, so 12 bytes per cell replace 4 per node |
| Outliers that only true bounds exclude | They have a wider gap, and uploads can become outliers |

Readers take no lock beside the one writer. Bounds only widen and a slot's node is stored last, so
any mix of old and new bytes is valid for the nodes that a search must find. Vector loads cannot be
declared atomic, so the writer's stores of signs and bounds are hidden from ThreadSanitizer.
