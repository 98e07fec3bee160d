# Earlier figures of the indexes

These sections were in the manual until the changes of [scan-latency](scan-latency.md), and describe the code before them. They are measured on
32-vCPU AMD EPYC virtual machines. [hot-cells](hot-cells.md), [cold-cells](cold-cells.md) and [cell-speed](cell-speed.md) have the full partitions and the in-memory libraries.

## Against DiskANN

Release 0.2.0, with 2M reference images: medians of three alternating rounds. DiskANN is diskannpy 0.7.0
with degree 64, build list 100, 32-byte PQ and 1% of its nodes cached. `make bench-peers` runs it.

| Per search | Recall | Kestrel | DiskANN |
|---|---|---|---|
| Reads | 0.95 | 10.7 | 36.7 |
| Reads | 0.98 | 11.5 | 54.9 |
| CPU us | 0.95 | 335 | 1,118 |
| CPU us | 0.98 | 359 | 1,422 |

DiskANN indexes every photo, while Kestrel groups a product's four. The lead is therefore expected to be
smaller with one photo per product, which was not compared on this release.

## Against a plain inverted file

In release 0.2.0, `ivf_benchmark --index FILE --rows 16000000 --queries 1000` measured `experiments/ivf`, which keeps only
centroids in memory. Interpolated, it needs 640 reads and 3.7 ms of CPU time at recall 0.95, and 1,280
reads and 7.1 ms at recall 0.98.

## Attribute filters

Both indexes test a copy of the values before they read a node, or list the passing nodes from it. Figures are the range of three runs on
32 vCPUs of an AMD EPYC, for a range of prices. Recall was at least 0.984 with a filter, and no answer in a full partition lacked the best match.

The cost check ran both tiers at once, with `--attributes --threads 6 --classes price-5,elsewhere-5` and so on. Its ratios are to nine
searches with a match and one without. The cluster is `ATTRIBUTES=1 IMAGES=48000000 bench/local_peak.sh --duration-s 5 --search-rate 4000
--filtered-share 1 --filter-percent P`, which passed each time.

| Products that pass | Hot CPU, ms | Ratio | Cold CPU, ms | Ratio | Cluster CPU, ms | Ratio | Goal |
|---|---|---|---|---|---|---|---|
| No filter | 0.50 to 0.57 | | 1.6 to 1.8 | | 1.6 to 1.7 | | |
| 50% | 1.4 to 1.6 | **2.8** | 2.7 to 3.5 | **1.6 to 2.0** | 2.3 to 2.6 | 1.41 to **1.52** | 1.5 |
| 5% | 3.5 to 3.7 | **6.6 to 7.0** | 5.0 to 5.5 | 2.9 to **3.4** | 3.8 to 4.1 | 2.4 | 3 |
| 1% | 3.7 to 4.3 | | 9.2 to 10 | | | | |
| 0.1% | 1.0 to 1.3 | 1.8 to 2.3 | 1.6 to 2.0 | 1.0 to 1.1 | 3.8 to 4.6 | 2.4 to 2.6 | 10 |
| 0.01% | 0.70 to 0.88 | | 1.4 to 1.7 | | | | |
| 5%, none of them near the query | 14 | | 17 to 18 | | | | |

Bold ratios miss their goal: a filter usually hides the photographed product, and a search without a match alone costs more than that.
With 5,000 price changes a second, the evening peak passed at 16,000 searches/s, and the p99 of removals was 236 to 260 ms, against 239 to 251 at 4,000 without them.
The copy takes 5 s to build at each load of a full hot partition, and 1 s in the cold tier.

`bench/peers/measure_qdrant.py` runs Qdrant Edge with an indexed price on 1.1M images of `dense-750m`. Both programs have one thread, and draw different queries.

| Products that pass | Hot index, CPU us | Recall | Qdrant, CPU us | Recall | Speedup; the goal is 2 |
|---|---|---|---|---|---|
| 50% | 419 to 463 | 0.986 | 1,744 to 2,344 | 0.987 | 4.0 to 5.4 |
| 5% | 700 to 756 | 0.998 | 2,101 to 2,697 | 0.988 | 2.8 to 3.7 |
| 1% | 498 to 582 | 1.000 | 501 to 522 | 0.998 | **0.9 to 1.0** |
| 0.1% | 114 to 117 | 1.000 | 107 to 108 | 0.999 | **0.9** |
| 0.01% | 75 | 1.000 | 64 to 73 | 1.000 | **0.9 to 1.0** |
