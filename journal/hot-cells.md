# Cells in the hot index

## Problem

On a full partition of `dense-750m`, a search without a match took 40 to 60 times the plain walk, because the
search for the best match was a wider walk. [cell-design.md](cell-design.md) chose a scan of cells instead. This
entry is about fitting that scan into an index that takes uploads and evictions while it is searched.

All figures are measured on a shared 32-vCPU AMD EPYC (Zen 5) virtual machine at a load average of 40 to 120,
unless marked. The same binary varies by up to 1.6 times, so counts decided wherever they could. Partitions have
15.3M rows. The class `shifted`, neighbor and foreign partitions, and the smaller corpora, were run by a scratch
driver. The design was tuned on the same classes that are reported.

## Result

`search_cost_benchmark --tier hot --queries 150`, three alternating runs against commit `1ef16000`, whose plain
walk is that of release 0.4.0. The ratio is to that walk in the preceding run.

| CPU us | Old hits alone | Old, two steps | New, two steps | Ratio | Target |
|---|---|---|---|---|---|
| `dense-750m`, match | 182 to 211 | 231 to 276 | 144 to 208 | 0.7, 1.1, 0.8 | 2 |
| `dense-750m`, no match | 214 to 229 | 8,900 to 13,100 | 944 to 1,360 | 4.1, **6.4**, 5.4 | 6 |
| `dense-trained-750m`, match | 211 to 240 | 5,400 to 5,600 | 621 to 660 | **3.1, 2.6, 2.8** | 2 |
| `dense-trained-750m`, no match | 234 to 320 | 7,700 to 8,600 | 669 to 800 | 2.2, 2.5, 3.4 | 6 |

Recall@10 was 0.979 to 0.999, and no answer lacked its best match. On `trained` a match is hardly nearer than the
other hits, so 72% of the searches with one still scan.

| One run: CPU us; recall | `dense-750m` | `dense-trained-750m` |
|---|---|---|
| Planted match | 582; 0.988 | 605; 0.996 |
| A tenth visible | 1,871; 0.990 | 1,867; 0.995 |
| Named merchants | 1,570; 1.000 | 1,035; 0.998 |
| Limit 100 | 545; 0.980 | 1,308; 0.987 |
| Random vector | 5,735; 1.000 | 5,961; 0.998 |
| `shifted`: best matches missing, of 1,000 | 3 | 4 |
| Bytes per image, before; after | 146.8; 150.8 | 153.5; 158.2 |

Before the scan's last speedup, `exact_first_hit` took 4.8 ms with a match and 15 ms without, and `exact` 20 ms.
Converting a version 3 file takes 80 to 95 core-seconds, and loading version 4 about 8. On 1M reference rows, an
appended row takes 7.4 core-us instead of 5.8, and linking it 31 instead of 47, without the planted matches.

## Design

- **Owners.** A slot has one owner. When another merchant uploads a known photo, its node gets a second slot that
  passes every owner filter. Finding the first slot instead can take a pass over all slots.
- **Rebuilds.** Cells are built from the rows, so a rebuild needs no lock until it catches up with the last 256.
  It runs on the eviction thread, which keeps the two apart without an epoch guard that lasts a minute.
- **True bounds.** The old exhaustive scan bounded code errors at 3.5 to 4 deviations, which is no proof. Exact
  searches now use 14 deviations for a member's estimate, which is its worst case, and the largest measured distance
  of a row from its code: 0.011 to 0.013. The worst case of that would be 0.063.
- **Small indexes** have cells from 4,096 nodes. With 32,768, a search without a match on 24,000 nodes cost 7.9 times one
  with a match. While a scan for the best match costs under 100 us, its factors are widened, up to a proof.
- **Far queries** scan for all hits. The walk's calibration therefore has no random vectors and no layer scans.
  A query is far if its nearest node is beyond 1.05 times the usual tenth distance. With 1.25, the corpus of rare
  aligned products kept a recall of only 0.954. Without the test of the mean gain, the one-axis corpus fell to 0.851.

## Each change by itself

| Change | Before | After |
|---|---|---|
| The share of the bound for a clear match is calibrated (0.77 to 0.80) instead of 0.55. Share of `dense-750m`'s searches with a second step, shared designs included | 66% | 16% |
| The walk's calibration counts the rows above its first hit as found, since the scan finds them, and tolerates misses that no margin removes. Distances; recall | 9,205; 0.991 | 7,500; 0.985 |
| The first ball stays when the scan finds a better match. Recall on garments with six listings | 0.950 | 0.959 |
| Under a selective filter, the first ball is at most the typical nearest distance (1.1 times is in use). Counted us of named merchants in a foreign partition | 273 | 162 |
| The scan's estimated work is no longer doubled before it is compared with a list | 162 | 141 |

On 13 corpora the walk missed a match almost only when its best hit lay beyond 0.75 of the bound. A share of 0.8
without the safety factor of 0.9 missed 2 of 150 garments on another background. A repost does not count as a clear
match, and with one that corpus keeps a recall of 0.967.

## Queries between two regions

A tester placed queries between a sparse cluster and the dense rows. The walk stays in one region, and the scan sought only the
best match. Recall@10 on 100,000 rows, by the weight of the dense row in the query:

| Rule | 0.8 | 0.95 | 1.1 | 1.3 | 0.95, on 400,000 rows |
|---|---|---|---|---|---|
| Before | 0.933 | 0.903 | 0.874 | 0.948 | 0.891 |
| A scan that beats the walk's best hit is followed by one for all hits | | | | | 0.937 |
| A far bound without a clear match scans for all hits | 0.947 | | | | 0.984 |
| Both (in use) | 0.951 | 0.978 | 0.956 | 0.961 | 0.990 |
| Both, with a far bound from 1.0 instead of 1.05 times the usual one | 0.953 | 0.991 | 0.979 | 0.965 | |

The far bound adds 0% to 3% to the counted work of unfiltered searches on the full partitions, and 11% with a tenth visible.
The other figures of this entry predate both rules. Scanning for all hits whenever no match is clear would close the gap,
for an estimated 30% more work without a match.

Another seed gave 0.941 to 0.964. The same tester found that a category far from the query cost 14 ms instead of 1.8,
because the scan opened every hidden node in its ball. It now yields to the exact scan once its nodes have cost as much: 2.1 ms.

With commit `97ae791`, the weights 0.8, 0.95, 1.05, 1.1, 1.15 and 1.2 gave 0.979, 0.987, 0.952, 0.941, 0.927 and 0.929, alike with 1 to 8 threads.
So 0.8 became an ordinary test, and the expected failure has 1.15. Why the failing weights moved was not examined.

## What failed

| Attempt | Result |
|---|---|
| Prefetching the walk's vectors, edges or visited bits into the L2 cache | 221, 210 and 166 us became 223, 209 and 168. **Wrong guess:** it had doubled scattered reads on Zen 4 |
| Prefetching all vectors of a step at once | 221 us, unchanged |
| A neighbor partition scans for both hits instead of walking | With a match 199 us against 171, without 298 against 317. On `trained`, 202 against 286 and 239 against 303. Not kept, although it would save messages |
| Base distances relative to each partition's mean | Replaced by a gap origin from each cell's own radius before it was measured |
| Raising the planning size of a row from 236 to 252 B | It lowers the row limit of partitions, which would split those of running clusters. Only imports use 252 |

The walk is bound by cache misses: scoring, its prefetches and the edges take 47% of a search, and no other function
over 5%. So it is no faster per distance than before. At equal recall alone, it is 1.0 to 1.8 times as fast as SVS.

## Named merchants

**The target of 5 ms at 3B is missed.** The own partition counts 1.0 ms, and a foreign one 0.17 ms under the own
partition's bound. For 49 partitions that extrapolates to 9 ms of counted work, or 17 ms of CPU time on the loaded
machine, against 88 ms before. On `trained` it is 5 and 15 ms. Messages are not included.

Three in five of these searches list the merchants' rows in the own partition, at about 140 ns per product: a run leads to
a row block, a row and then a node. Lists of nodes would take about 10 ns per product, for 1.2 B per image (estimated).
They were not built, because the index is already above 150 B. Narrower factors do not help: at half of them,
recall fell to 0.971 and 3% of the best matches were missing.
