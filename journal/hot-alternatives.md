# Alternatives to the hot graph, and where a search's time goes

## Problem

In release 0.2.0 the hot tier took 61% of the CPU time per search at 300M images, and 65% at 3B. The
question was whether another index, or a cheaper distance, would halve that. Neither does. The cost comes
from the number of partitions that a search reads.

Figures are measured at commit `51a9c67` unless marked as estimates. Except for the 20M setup and the
clusters, they come from a loaded AMD EPYC (Zen 5) virtual machine whose times drift by 30%, so
variants ran alternately.

## One machine, against earlier versions

The evening peak with 20M images in 4 + 4 partitions and trials of 8 s, in two alternating series. Servers
had 8 vCPUs of an otherwise idle EPYC (family 25).

| Commit | Searches/s, by run | CPU us | Median hot, cold, gateway, log | Recall, hot / all |
|---|---|---|---|---|
| `7987d76` (0.1.0) | 13,454; 10,834; 14,672 | 553; 642; 519 | 202, 198, 101, 48 | 0.986 / 0.984 |
| `51a9c67` (0.2.0) | 19,027; 19,027; 20,749 | 391; 385; 371 | 215, 95, 63, 10 | 0.983 / 0.980 |
| `131920c` (baseline) | 10,834; 11,815; 12,884 | 646; 621; 579 | 208, 209, 113, 75 | 0.971 / 0.964 |
| `51a9c67` | 19,027; 16,708; 17,448 | 391; 449; 406 | 221, 104, 68, 12 | 0.984 / 0.980 |

Every role but the hot tier became cheaper. At 6,000 searches/s, CPU time fell from 884 to 511 us, but the
hot median latency rose from 0.85 to 4.1 ms, probably through batching.

## Partitions

| Hot images | Layout | Partitions per search | Distances | Recall |
|---|---|---|---|---|
| 40M | Default partitions | 1.6 | 6,700 | 0.976 |
| 40M | One graph | 1 | 5,500 | 0.984 |
| 60M | One graph, with 75% of merchants visible | 1 | 5,600 | 0.980 |
| 75M | 9 partitions | 2.3 | 9,600 | 0.978 |
| 750M | 142 partitions | 8.2 | 46,000 | 0.979 |
| 750M | One graph, estimated | 1 | 13,000 | |

Each further partition costs an estimated two thirds of a whole search, and adds few hits.

## Profile

12M images at 7,000 searches/s, from `cpu-clock` samples. The machine had no hardware counters.

| Role | us per search | System calls | Shares, % |
|---|---|---|---|
| Hot | 232 | 1.1 | Queue, edges and visited set 27; groups and rows 23; distances 13; kernel 12; stop rule 9 |
| Cold | 128 | 1.1 | Bookkeeping of the scan 35; kernel 30; SIMD 10; `malloc` 6 |
| Gateway | 108 | 3.7 | Kernel 39; routing 11; JSON and HTTP 10; TLS 9; `malloc` 7 |

Distances are an eighth of a hot search, and no function has more than a tenth.

## Roofline

In a 2 GB array with huge pages, a dependent cache miss costs 340 to 370 ns, a prefetched random line 18 to
32 ns, and a sequential line 5 to 6 ns. So only 11 to 19 misses overlap, probably because of address
translation. **Wrong guess:** [hot-speed.md](hot-speed.md) had measured 5 to 7 ns for a random line, and
concluded that it costs what a sequential one does.

| At 12M images | Measured us | Estimated floor | Gap |
|---|---|---|---|
| Hot search, 3,070 distances | 232 | 95 us: 4,000 random lines and an RPC | 2.4x |
| Cold search, 13,000 codes | 640 | 200 us: 12.4 reads, 3 ns per code and an RPC | 3.2x |
| Gateway | 108 | 40 us: two system calls, TLS and JSON | 2.7x |

A hot search that is repeated, and so runs from the cache, still takes 61% to 82% of its time. Interleaving
searches to hide misses can therefore gain at most 1.2 to 1.6 times in the index.

## Options

| Option | Gain | Hot bytes per image |
|---|---|---|
| One partition per tier instead of four, with effort 0.85 | 1.3x: 298 and 288 us against 385 and 382. The lowest recall of a class is 0.964 | Same |
| Codes of the neighbors on each node's edges | 1.3x in the index, an estimated 1.1x overall | 92 to 103 more |
| One partition per tier alone | 1.2x: 310, 340 and 315 us | Same |
| Effort 0.9 alone | 1.07x, in two runs | Same |
| Scanning cells instead of walking a graph | 1.1 to 1.4x at 2M images, about 1x at 75M, 0.8 to 0.9x at 750M | 17 to 19 fewer |
| Profile-guided optimization | None: 514 to 609 us against 508 to 556 | Same |

The partition options used the 20M setup above. Two more of its runs were disturbed: the first option's by a
segment build (462 us), and the default's by CPU steal (543 us).

### Scanning cells, and codes on edges

Both prototypes ran on one partition of 10.7M rows, without filters, tuned on 1,000 queries and measured on
3,000 others. Cells are CPU microseconds at a recall.

| Index | Partition of 75M images | Partition of 750M images |
|---|---|---|
| Graph | 111 at 0.965; 127 at 0.977 | 210 at 0.971; 260 at 0.982 |
| Scan of 4-bit codes, best layout | 99 at 0.962; 148 at 0.987 | 180 at 0.958; 362 at 0.988 |
| Graph, second series | 142 at 0.965; 209 at 0.985 | 169 at 0.964; 309 at 0.987 |
| 32 edges with 8-byte codes | 99 at 0.961; 157 at 0.987 | 130 at 0.962; 246 at 0.986 |
| 16 edges with 8-byte codes | | 186 at 0.963; 385 at 0.983 |

- The scan has three levels of k-means lists. It costs only 3 ns per code, but needs 30,000 to 100,000 of
  them, and more as the data gets denser. Cells of 16, 32 or 64 nodes, codes of 8 to 16 bytes and a second
  cell for each node (SOAR) changed little.
- Edge codes score 2,200 vectors instead of 9,200 at recall 0.986, but take 1.5 times the hops. Their memory
  would raise 3B images from 16 to an estimated 22 search machines.

Both are rejected. The scan's fixed blocks seemed to suit the cold index, which took 22 ns per code,
but [its first stage was not the cost](cold-scan-cost.md).

### The code in `experiments/cell_scan`

The prototypes above ran on the hot index's own nodes, rows and edges. The committed version has the same
codes and scan, but groups photos, selects edges and finds entry nodes itself, so that the hot index can
change without it. It omits SOAR and the automatic tuning of margins, and its times are not those above.

`cell_scan_benchmark --rows 2000000 --efforts 0.6,0.8,1 [--edges 32]` on reference images, one run each on a
Zen 5 machine at load average 59. The counts and recall are exact, and the times only indicative.

| Design | Recall | Codes | Scored nodes | CPU us | Bytes of codes per image |
|---|---|---|---|---|---|
| Cells, effort 0.8; 1 | 0.932; 0.971 | 5,900; 9,200 | 470; 910 | 35; 49 | 4.3 |
| Edge codes, effort 0.6; 0.8 | 0.962; 0.990 | 3,100; 4,400 | 110; 230 | 46; 62 | 109 |
| `hot_benchmark`, effort 0.8; 1 | 0.978; 0.988 | | 1,400; 1,800 distances | 60; 59 | |

## Memory

Gaussian noise of 0.0005, 0.001 and 0.002 per axis, as a simulation of coarser codes, caps recall at 0.983,
0.969 and 0.943. The designs below are estimates.

| Hot design | Bytes per image | Search machines at 3B | Cost |
|---|---|---|---|
| Release 0.2.0 | 150 | 16 | |
| A scan instead of edges | 133 | 15 | Slower hot searches |
| The tails of photo codes on an SSD | 110 | 14 | About 10 reads per search |
| The rate-distortion bound at noise 0.001, with IDs | 50 | 10 | No practical codec reaches it |
| The cold format for all but recent uploads | 33 | 9 | About twice the CPU time, and 12 reads per search |
