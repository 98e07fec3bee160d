# The speed of attribute filters

[product-attributes](product-attributes.md) missed five of six goals for the CPU time of a filter. Figures here are measured with
`search_cost_benchmark --attributes --methods two-steps` on one full partition of each tier. Those of single changes come from one run on a shared
32-vCPU virtual machine, where equal runs differ by up to half. [Index performance](../docs/index-performance.md#attribute-filters) has the final ones.

## Roofline

A hot partition has 4.6M nodes, and a core reads about 10 to 15 GB/s.

| Plan | Least work | Time |
|---|---|---|
| List | A 16-bit key for each node, 9 MB, and then 30 ns for each passing node | 0.6 ms at 0.1%, and 2 ms at 1% |
| Scan of the cells | The codes in the ball. A filter hides the photographed product, so that is at least the ball of a search without a match | 1.0 ms |

The goal at 5% is three times the evening peak's mix, or 0.8 ms. That is below a search without a match, and at 50% half of the searches
are such. So no test of values reaches those two goals. They need codes of only the passing nodes, which is an index for each filter.

## Options

| Option | Verdict |
|---|---|
| A bitmap of passing slots, cached for each filter | Not built. A buyer's price range is rarely another's, so it would mostly help benchmarks |
| Minima and maxima for each tile | Not built. Prices do not follow the vectors, so 16 of them span nearly the whole range |
| A sorted list for each integer | Not built. It takes 4 B, needs an overlay for changes, and does not help a scan of the cells |
| Values by slot | Not built. The hot cells are rebuilt online, and a change would need a map from nodes to slots |
| 8-bit keys | Not built. Fixed buckets hold 1.2% of the prices each, and quantiles need rebuilds |
| **Values by node, with integers as 16-bit keys** | Built. Both tiers know a row's node, and similar nodes have near numbers |

The summary is derived at load, so no format changed. It keeps no history: a search ends by scoring the nodes that changed after its read
position, whatever it saw of them. The store of runs stays the authority for each hit.

## Each change

CPU ms, hot / cold.

| Change | 5% | 1% | 0.1% | 0.01% | 5%, elsewhere |
|---|---|---|---|---|---|
| Before | 3.5 / 6.4 | 8.0 / 14 | 5.2 / 4.3 | 2.7 / 4.3 | 65 / 28 |
| The summary, where a node with differing rows always passes | 2.3 / 4.4 | 3.1 / 9.0 | **7.3 / 5.7** | **36 / 8.9** | 14 / 15 |
| A list takes the rows of those nodes from a table of their runs | 1.9 / 4.5 | 2.4 / 8.2 | 0.66 / 1.9 | 0.42 / 2.0 | 11 / 14 |
| A bitmap once the tests have cost as much; a cold search predicts its scan | 2.1 / 4.4 | 2.6 / 6.6 | 0.82 / 1.5 | Not run | 10 / 12 |

**Wrong guess:** nodes with differing rows are too few to matter. They are about 1% of the nodes, but they are the popular reposts, with thousands
of rows each. The table of their runs takes 1.6 B per hot product. The cold tier needs it only for graph rows, because its copies are consecutive.

The bitmap's gain is within the noise. Grouping the store's planes by four instead of eight saved a byte per run, which keeps the cold tier under 16 B.

The first summary of a hot partition took about 15 s at each load, because every row of a repost reread 32 of its copies, and every node
rewrote all planes. It now takes 4 s on the same busy machine, and a cold one 0.7 s.

## Against the code before

Three alternating runs on a machine that ran nothing else, against the same commit without these changes and those of
[hits-in-other-regions](hits-in-other-regions.md). That host was slower than the shared one. The two tiers ran at once, so each disturbed the other.

| CPU ms | Hot: before | After | Cold: before | After | 48M images: before | After |
|---|---|---|---|---|---|---|
| A match; the evening peak | 0.33 to 0.41 | 0.34 to 0.39 | 1.5 to 1.7 | 1.3 to 1.5 | 1.52 to 1.67 | 1.58 to 1.73 |
| No match | 1.9 to 2.0 | 1.9 to 2.3 | 3.5 to 4.0 | **4.2 to 4.9** | | |
| Named merchants | 1.8 to 2.2 | 2.0 | 3.5 to 3.8 | 3.8 to 4.3 | | |
| 50% | 1.2 to 1.4 | **1.4 to 1.6** | 2.9 to 3.1 | 2.7 to 3.5 | Not run | 2.3 to 2.6 |
| 5% | 4.9 to 6.0 | 3.5 to 3.7 | 7.3 to 8.2 | 5.0 to 5.5 | 5.7 to 5.9 | 3.8 to 4.1 |
| 1% | 9.2 to 11 | 3.7 to 4.3 | 15 to 17 | 9.2 to 10 | | |
| 0.1% | 3.7 to 5.7 | 1.0 to 1.3 | 3.7 to 4.1 | 1.6 to 2.0 | 11 to 12, and failed | 3.8 to 4.6 |
| 0.01% | 2.8 to 4.8 | 0.70 to 0.88 | 3.2 to 4.0 | 1.4 to 1.7 | | |
| 5%, elsewhere | 51 to 64 | 14 | 33 to 34 | 17 to 18 | | |

Two cells are worse. A cold search without a match scans the same codes as before, so the overlap with the hot run may explain it; that was not tested. At 50%, the
counted hot work is unchanged too: the tests of the keys cost what they save.

With 1.1M images, 0.1% took 67 to 95 us on the shared machine and 115 on this one, which only equals Qdrant. The scan of all keys
remains, so twice its speed probably needs the sorted list.

## Named merchants

Not improved. A hot search counts 1.0 ms in its own partition and 0.15 ms in another, spread over the row table (20%), the owners' test (18%), the
codes (17%) and the nodes (20%). No kernel can give the factor of 2 to 3 that the goal needs. Fewer partitions could: such a search uses the exact
routing bound, because a merchant may lie in one far region ([routing](routing.md)). That needs a summary of each merchant's rows per partition.
