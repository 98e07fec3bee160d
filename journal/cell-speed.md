# The speed of the cell scan

## Problem

The prototype of [cell-design](cell-design.md) scanned a full `dense-750m` partition at 7 to 8 GB/s, on a
core that read scattered runs of 2 KB at 19 to 20 GB/s. A search with a match cost 2.3 times the plain one.

## Method

Measured on a shared AMD EPYC (Zen 5) virtual machine with load averages of 25 to 75. A driver ran the
scan and the node stage for 150 queries with fixed factors, after a flush of the caches, and kept
each query's lowest time of six. Old and new binaries alternated, and read the same bytes.

## What was tried

| Change | With a match, us (2.0 MB) | Without, us (9.3 MB) |
|---|---|---|
| Before | 258 to 405 | 1,139 to 1,296 |
| The same, repeated at once, so that the caches hold the data | 220 | 839 |
| The fused scan | 196 to 210 | 779 to 898 |
| The same, repeated at once | 117 | 586 |

**Wrong guess:** misses of the TLB dominate, because the centroids and extents are smaller than a huge
page. Joining a centroid's code and shape into one record, and rounding both arrays up to huge pages, changed
the time by -7% to +3%, which is noise here. Both stayed, since the fused kernel reads one record.

The warm run showed that two thirds of the time was arithmetic and mispredicted branches. A cell cost
185 ns, of which the signs took under a third. These four changes were measured only together:

- One kernel prepares, lists, prefetches and tests the extents of a batch. A test ends in two square roots
  and a division. The old loops that listed its tiles branched on that result, so nothing overlapped it.
  Now 16 tile numbers are always written, and the count advances without a branch.
- The cells of up to 64 groups form one flat list. Each group had six short loops before.
- A centroid stores its squared norm, so its distance needs no square root or division.
- A counting sort with 64 buckets orders groups and near cells. Only the first few shrink the ball.

The scan now reads 10 to 12 GB/s, a little over half of the roofline.

| Not built | Reason |
|---|---|
| A gap for each tile, by its radius | Computed from the centroids: at best 21% to 33% fewer codes, if tiles were sorted by each photo's radius. But it opens no fewer cells, and a cell's fixed cost is about that of its codes |
| Sums of 8 bits over four tiles at once | About a third fewer instructions per tile (estimated), for a scale of the weights that depends on the limits |
| Half of the signs first | At an estimated 8% of survivors, three of four tiles would need their second half |

## The hot index against its peers

```sh
make bench-peers PEER_OPTIONS="--dataset dense-750m --skip-cold --hot-peers svs scann faiss-lists --degrees 32 --instruction-sets avx512"
```

Measured on 1M rows, on the same machine at load averages of 65 to 90, with the script's constants lowered to 2,000
queries and 1 s per point. Cells are CPU us per search, as the range of three alternating rounds, for each library's
faster setting. ScaNN and Faiss pay one Python call per search. At *default*, a peer must reach the recall of Kestrel's
default settings and miss at most 0.1% of the best matches; Kestrel missed none.

| Data | Quality | Kestrel | SVS | ScaNN | Faiss | Speedup over SVS, by round |
|---|---|---|---|---|---|---|
| `dense-750m` | Recall 0.95 | 116 to 120 | 119 to 167 | 158 to 171 | 379 to 459 | 1.0 to 1.4 |
| | 0.98 | 144 to 169 | 214 to 257 | 224 to 242 | 669 to 896 | 1.4 to 1.8 |
| | Default: 0.983 | 160 to 186 | 367 to 536 | Not reached | 985 to 1,085 | **2.2 to 3.4** |
| `trained` | 0.95 | 35 to 37 | 39 to 54 | 64 to 71 | 87 to 108 | 1.1 to 1.5 |
| | 0.98 | 40 to 42 | 42 to 60 | 62 to 68 | 81 to 102 | 1.0 to 1.4 |
| | Default: 0.998 | 66 to 86 | 85 to 138 | 85 to 95 | 162 to 195 | **1.0 to 1.8** |

The target of twice the speed at equal recall and misses is met on `dense-750m`, and **missed on `trained`**. ScaNN reranked
at most 400 rows, and may reach the default quality on `dense-750m` with more.
