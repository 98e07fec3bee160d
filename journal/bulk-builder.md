# The bulk builder

Every handoff rebuilds hot partitions and writes cold segments, so the target was 25 core-us per row.
The research prototypes took 43 to 73 core-us by Vamana insertion, and 45 to 106 with an O(N^1.5)
neighbor search. The builder follows PiPNN: overlapping leaves, all pairs within a leaf, then pruning.

Figures are measured with `hot_benchmark` on a heavily loaded 32-vCPU AMD EPYC (Zen 5) virtual machine,
one run each. Distance pairs are "at recall 0.95 / at recall 0.98".

## The leaf kernel

With VNNI a pair of vectors costs one instruction, so selecting the nearest would dominate a
conventional kernel. Here each SIMD lane holds a different row and columns are broadcast. Keeping the
best 4 of each of 16 column classes, and sorting those 64, are then element-wise minima and maxima. One
template serves all three instruction sets with bit-identical results. The selection can skip a
neighbor, which another leaf usually supplies.

## Parameters, on 2M reference rows

| Setting | Build, core-us per row | Distances per search |
|---|---|---|
| Default: 16 leaves per vector, 48 neighbors, alpha 1.2, 24 forward edges | 9.3 | 1,079 / 1,548 |
| Alpha 1.0 | 9.4 | 1,065 / 1,644, with 30% more hops |
| Alpha 1.35 | 9.5 | 1,091 / 1,569 |
| 32 neighbors | 9.9 | 1,088 / 1,577 |
| 64 neighbors | 10.4 | 1,093 / 1,544 |
| 9 leaves | 8.7 | 1,158 / 1,706 |
| 30 leaves | 12.3 | 1,041 / 1,481 |
| 16 forward edges | 8.4 | 1,090 / 1,530 |
| AVX2 | 13.1 | Unchanged |

The graph is insensitive to everything but the number of leaves. At 16M rows, 30 leaves save 6% of the
distances for 18% more build time. The default stays at 16, because data with one photo per product
already misses the target: 25 core-us per row on Fashion-MNIST, and 37 on 16M ungrouped reference rows.
That build peaked at 804 B per row, its input included.

## Connecting clusters

Neighbor lists never leave a cluster that is larger than the list. The last pass searches for each node
and links those that it misses: 0.14% of the nodes on reference data and 0.57% on clustered data. It
costs 0.6 to 3 core-us per row. On clustered data, a search needs 1,352 distances with it and 4,210
without, at the same recall. On the other two data sets it changes nothing.

## Online linking

The same pruning links live uploads. A graph grown from empty to 2M rows gives recall 0.990 with 2,330
distances; the bulk graph gives 0.992 with 2,359.

| Setting | Link, core-us per row | Recall |
|---|---|---|
| Beam 64, prune to 26 edges (default) | 27 | 0.990 |
| Prune to 22 edges | 22 | 0.989 |
| Beam 32 | 18 | 0.984 |

Appending, which makes a row searchable, costs 3.3 core-us.

## Bugs

- The first build crashed in a counting sort. g++ 12.2 at `-O3` compiled
  `total = atomic_offset += total` to `lock xadd %edx,(%rax); add %edx,%edx`, which loses the addend.
  The disassembly showed it. The prefix sum now uses a separate load and store.
- The AVX-512 cosine kernel swapped the dot products and norms of half of a batch. A test that compares
  neighbor lists with exact scores caught it, and every kernel is now compared with the portable one.
