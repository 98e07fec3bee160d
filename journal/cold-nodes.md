# One cold code per product

Figures are measured with `cold_benchmark` and 1,000 queries, on one thread of a 32-vCPU Zen 5 virtual
machine at load averages of 20 to 110, unless marked otherwise. Counts and recall are exact. The same
binary's CPU time varied by a factor of 2.5 with the load, so only alternating runs compare. "225M" and
"2.25B" are 10.6M-row partitions of those corpora. Tuning and these figures used the same queries.

## Problem

A cold search should cost about 500 us and 17 reads in all. One 225M partition took 21 reads and
124,000 codes. Its profile was flat: the kernel 22%, the sign scan 23%, the second stage 14%, cell
selection 10%, edges 7%.

[cold-codes.md](cold-codes.md) had rejected a code per product, since it needs memory of its own and
passed 9% of the blocks. That simulation coded blocks, which often mix products.

## Design

A node is one row, or 2 to 4 photos of one product that lie close together. It has the code that a row
had. Each photo of a larger node has 2 bits per axis, relative to the node's *decoded* point. A photo's
residual has a seventh of a row's variance, so this is more exact than 3 bits from the centroid, in less
memory. The saved bytes become fine bytes. With one photo per product nothing changes.

A rank and select table maps nodes to rows for 0.3 B per row. Sorting a cell's nodes by size would need
no table, but would break the blocks that edges point to, and version 1 files.

| Step, 225M | Recall | Codes | Reads |
|---|---|---|---|
| Before | 0.9823 | 124,450 | 21.3 |
| Nodes, and cells of 512 rows (not measured apart) | 0.9841 | 50,185 | 17.2 |
| The same at 0.85 of the width | 0.9740 | 31,845 | 17.1 |
| Then one cosine variance for all cells | 0.9725 | 22,398 | 17.1 |
| Final: each group's median variance, calibrated, a first round of 13 pages | 0.9826 | 37,072 | 16.4 |

A cell's own variance is high if it holds one much-resold design, and such cells were always scanned.

| Single changes near recall 0.975 | Recall | Cost |
|---|---|---|
| Sign margin 1.8 or 3 deviations, not 2.1 | -0.0016, +0.0007 | -380, +1,700 nodes in stage 2 |
| Edge sources within 1.1, 1.5 or 0.5 radii, not 1.25 | -0.0013, +0.0024, -0.026 | -180, +640, -760 edges |
| Read miss rate 0.5% or 2%, not 1.25% | +0.0026, -0.0021 | +2.3, -1.2 reads |
| Group width factor 1.4, not 1.8 | -0.0047 | -1,450 centroids |
| First round of 15 pages, not 10 | -0.001 | -0.26 rounds, -0.4 reads |

## Result

Three alternating runs at load averages of 75 to 110. At a load of 40, the seeded 225M search took 330
to 580 us.

| CPU us, before and after | 225M | 2.25B |
|---|---|---|
| Unfiltered | 1,197-1,341; 926-1,032 | 1,624-1,735; 1,077-1,351 |
| Seeded | 1,020-1,154; 709-803 | 1,359-1,457; 978-1,157 |
| A tenth visible | 2,802-3,299; 1,519-1,679 | 3,843-4,039; 2,058-2,161 |
| 20 merchants | 1,444-2,053; 1,584-1,807 | 2,062-2,208; 1,726-2,207 |
| Random vector | 15,000-16,929; 5,278-6,027 | 18,414-20,042; 6,809-7,491 |

The guess was 1.7 times on the scan and the result is 1.3 to 1.4 in all, because what remains is mostly
scattered cache misses. The seeded 225M search touches about 16,000 cache lines (calculated), 9,000 of
them in runs. Its profile: kernel 29%, stage 2 17%, stage 1 13%, stage 3 11%, edges 8%, cells 5%.
Allocation is 1%, so scratch space is still allocated per search.

The filtered and random gains are partly bought with recall: 0.992 fell to 0.976 and 0.980, through
widths that the build calibrates for each.

## Secondary partitions

Everything above was tuned on one partition, and the recall suite passed on one. With 10 partitions
and seeded searches, 10 of 80 rows missed 0.96. Widths were calibrated with 16 home cells and with
edges, and a query of another partition has neither. Larger cells and the smoothed variances had
probably removed the slack that hid this. The runs below import 500,000 images and hand them off, with
600 queries per class, through real nodes. Equal settings differed by up to 0.005 between runs.

| `listings`, cumulative | Match | No match |
|---|---|---|
| At first | 0.937 | 0.928 |
| A width calibrated without home cells and edges, for a miss rate of 2.5% | 0.947 | 0.945 |
| The third of the probes with the farthest hits must pass too | 0.957 | 0.962 |
| A miss rate of 1.5% | 0.959, 0.964 | 0.969, 0.970 |
| The width for distant queries starts later; a read miss rate of 1% (in use) | 0.961 | 0.970 |
| Not used, instead of the last row: no narrowing for distant queries | 0.967 | 0.971 |
| Not used, likewise: each cell keeps a variance above the median | 0.967 | 0.974 |
| The second row with `search.effort` 3, which leaves the routing loss | 0.984 | 0.997 |

On the 225M partition the secondary width is 8.1 against 7.2, and an unfiltered search ends at
37,900 codes, 17.0 reads and recall 0.983. The tables above precede these changes. The misses
of `brands` stayed at effort 3, and were in routing. The cost of a search across several dense
partitions was measured only on a cluster, before these changes.

The lowest class of each shape at the end: `listings` 0.961, `reference` 0.964, `one-photo` 0.969,
`long-tail` 0.973, `isotropic` 0.974, `activations` 0.976, `clusters` 0.977, `brands` 0.980 and `seasons`
0.993. Before a routing fix of the same hour, `long-tail` had 0.956. The dense corpora and `photos` were
not run through nodes.

## Wrong guesses and bugs

- **Random vectors** were estimated to need 0.6% of a partition. They need about 20%, probably because
  their hits are extreme rows of unremarkable cells, and are not each other's neighbors.
- A tuning variable named `HOME` read the home directory as 0, so the first sweeps scanned no home cell.
  The own-vector test caught it. The second and third tables are from those sweeps, but for the last row.

## Not built

| Idea | Simulated in NumPy |
|---|---|
| Ranking cells with the residual covariance of the segment, or of the group | 135,000 and 129,000 rows for recall 0.97 without edges, against 111,000 by distance alone |
| Bits by principal axis | 1.16 times less error variance at 225M, 1.25 with a basis per group, 1.67 with one photo per product. The last might save 2 reads |

## Merchant lists

Rice codes replaced varints, the two Bloom filters are sized apart, and a greedy plan adds the lists
before every other refinement but 2 filter bits. They now fit with one photo per product and 200
categories (unit test). They still do not with thousands of categories as well, or with only a few rows
per merchant. The CPU time of 20 merchants did not improve: each listed node is about 8 cache misses.

## DiskANN

The comparison was rewritten, and its one full run failed. Four data sets were built at once on 32
cores, with 2 degrees each, and none finished in 25 minutes; the 16M index did not finish at one degree.
The builds should run one after another. All that it yielded: at 2M rows and degree 32, DiskANN needs a
list of 53 for recall 0.95 with one photo per product, and reaches 0.95 on reposts with no list up to
500. Kestrel needs 14.5 reads for 0.949 there, and took about 18.4 before, mostly because an effort below 1
now narrows the reads more than the scan. The targets at 16M are unmeasured. One round at 40,000 rows
showed that the new benchmark runs, with ratios of 1.7 for reads and 1.6 for CPU time at recall 0.95.
