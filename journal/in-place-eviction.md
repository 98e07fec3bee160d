# Eviction in place

Figures are measured on one core of a shared 32-vCPU AMD EPYC (Zen 5) virtual machine at a load average
of about 55, one run each, with `eviction_benchmark --threads 1`. Counts are reliable, and times only roughly.

## Problem

[Compaction](eviction.md) copied a partition to evict from it. That cost 0.87 core-us for each row that
stayed, and memory for the copy. A partition of 75M rows takes 11 GB, and its machine has no room for a second
one. Deleted rows also stayed in the graph until they were 1/32 of the partition, so deleting the products
around a popular query made that search ever longer.

## Reclamation

Reads take no lock, and may hold a search open while their fiber yields.

| Question | Rule |
|---|---|
| When can no read observe a handed-off row? | The segment refuses earlier watermarks before the eviction starts, and a read checks again when it ends |
| When can no read observe a deleted row? | Once its mask has left the history. It is then masked at every position, so the read path needs no new check |
| When can no walk hold a node? | Every read, append and link counts itself in one of two counters. The evictor switches them, and waits until the old one is 0 |
| Can an upload revive a node that is being removed? | No. The lookup of equal photos skips removed rows, and the evictor waits for earlier appends before it decides which nodes are unused |
| Can a linker add an edge to it? | Not after the wait that follows the marking, so one sweep finds all such edges |
| What about torn edges? | An edge that is being rewritten may read as any index. So a slot is flagged free one wait before it is reused, and the flag is checked before the payload is used. Such a walk may still score a half-written vector, which affects only its route. ThreadSanitizer could report that; it has not so far |

The removed rows are a bitmap of their own. Deriving it from the masks would be wrong: a mask can expire between the
selection and the check of its node, and that row would later be evicted with another vector's node.

## Options

| Option | Verdict |
|---|---|
| Find incoming edges by a search, as IP-DiskANN does | Not built. It misses some, so it needs the sweep too before slots are reused. The sweep alone is exact, and takes 0.01 core-us per held row |
| Move the last nodes into the holes, and return the memory | Not built. Rows store their node in packed blocks, which cannot take another value |
| Groups as a log, copied forward | Not built. It would return their memory, but copy all of them, because a snapshot orders nodes by similarity and not by age |
| **Free lists: slots by index, groups by best fit with coalescing** | Chosen. Fragments hold 1.3 B per row after three turnovers |
| Clear a removed node's edges | No. A walk that is passing through it would end there |

So only about 17 of a row's 144 bytes return to the kernel. A heartbeat reports the rest as reusable. The hot capacity counts
it as free, and the placement of segments as used. A node that runs out of memory gets a snapshot.

## Cost

`--rows 1040000 --window-rows 1000000 --step-rows 6666`:

| | Core-us per evicted row | Extra memory |
|---|---|---|
| Compaction | 130, from [its entry](eviction.md); not measured again | The partition |
| In place | 16 | Bitmaps, and a few bytes per removed node |

In steps of 5% it is 11 to 17 core-us on reference data, 28 on clustered data and about 50 on reposts. Evicting a row
costs at most about as much as linking one. Evicting 4 of 1M rows takes 10 core-ms.

## Drift

`--rows 1000000 --window-rows 250000 --step-rows 12500`. Cells are recall / distances / B per row.

| Data | Built | One turnover | Two | Three | Rebuilt then |
|---|---|---|---|---|---|
| Reference | 0.996 / 1,284 / 149.8 | 0.993 / 1,295 / 154.1 | 0.993 / 1,294 / 156.0 | 0.992 / 1,322 / 156.8 | 0.995 / 1,298 / 149.7 |
| Clustered | 0.998 / 3,718 / 158.3 | 0.996 / 4,885 / 160.6 | 0.996 / 5,188 / 160.9 | 0.997 / 5,191 / 160.9 | 0.997 / 3,727 / 158.1 |
| Reposts | 0.997 / 9,895 / 188.9 | 0.995 / 10,738 / 190.4 | 0.995 / 11,024 / 190.7 | 0.994 / 11,086 / 190.7 | 0.996 / 9,844 / 188.9 |
| Originals | 0.999 / 673 / 152.8 | 1.000 / 5,471 / 163.2 | 0.999 / 1,137 / 163.9 | 0.999 / 1,144 / 163.8 | 0.998 / 3,104 / 152.9 |
| Reference, 2M rows in steps of 100,000 | 0.987 / 1,921 / 142.0 | 0.986 / 2,339 / 143.6 | 0.981 / 2,021 / 144.1 | 0.984 / 2,268 / 144.3 | 0.990 / 2,016 / 141.9 |

The values level off, but not all at those of a build. The difference is mostly that of linking online: with one step
of 250,000 rows, which leaves nothing to repair, clustered data takes 5,100 distances against 4,159, because its upper layer
is a quarter larger. Originals pay for their [aliases](crowded-groups.md), and their distances vary with the calibration, in builds too.
At 2M rows they follow the online margin, which was 0.123, 0.100 and 0.114.
On the small reference window, 4 B per row are the lists of merchants whose last row is gone. Only a snapshot drops those.

Two choices in the repair, in steps of 10%, after two turnovers:

| A removed upper node is replaced by | Reference: distances / upper nodes / core-s per step | Clustered |
|---|---|---|
| Every uncovered neighbor, as in compaction | 1,371 / 3,408 / 0.40 | 5,800 / 4,560 / 0.68 |
| The first uncovered neighbor | 1,336 / 3,180 / 0.46 | 5,552 / 4,328 / 0.65 |
| **The nearest neighbor, if it is uncovered** | 1,295 / 3,011 / 0.26 | 5,468 / 4,133 / 0.56 |
| None | 1,286 / 3,022 / 0.25 | 5,583 / 4,178 / 0.42 |

Recall was the same within 0.001. Without any replacement, a cluster that gets no uploads would lose its entry.

Replacing lost edges only by non-redundant ones lowered the mean degree from 19 to 15 when three quarters of the rows went at once.
Filling up with the nearest redundant ones keeps the degree, for 1% more distances at most. A large eviction runs in batches of a quarter of
the nodes, so that a removed node has live neighbors.

## Edges by relative length

A graph that is never rebuilt consists of online links and repairs. The target was the distances of a build within 5%, at equal recall.
It is **missed**, on reference data narrowly. `eviction_benchmark` now searches at fixed margins too. The figures are measured after two turnovers in
steps of 5%, with 2,000 queries, and interpolated to a recall of 0.98, or 0.99 on clustered data. Originals are at margin 0.2.

| Data, window rows | Build | Before | Now | Nodes: build / online |
|---|---|---|---|---|
| `dense-750m`, 500,000 | 3,168 | 4,250 | 3,468 | Equal |
| Reference, 250,000 | 906 | 951 | 952 | Equal |
| Clustered, 250,000 | 684 | 762 | 780 | Upper layer: 3,128 / 4,137 |
| `reposts`, 100,000 | 688 | 701 | 780 | Equal |
| `listings`, 100,000 | 833 | 973 | 973 | 67,592 / 88,964 |
| `long-tail`, 100,000 | 3,427 | 4,700 | 4,896 | 23,738 / 42,481 |
| `originals`, 100,000 | 415 | 684 | 677 | 34,467 / 37,041 |

Dense data resembles a large partition, so its gain decided. `reposts` lost 11% here, and 1% at its own calibration. The last three
have more nodes online, by smaller groups or by aliases, which no edge rule changes.

On dense data, pruning by distance made hubs: the standard deviation of the in-degree was 13.2, against 9.1 in a build. Ranks are not stored,
so these rules tried to imitate the build's cut by rank:

| Rule, on `dense-750m` | Distances |
|---|---|
| A full list is pruned to 19 edges | 4,250 |
| Repairs prefer targets of low in-degree. Included below | 4,099 |
| A full list drops one edge, by pruning rank plus in-degree | 3,743 |
| By length plus in-degree | 3,643 |
| Also by redundancy; or by a missing reverse edge; or with 300 hops per link | 3,639; 3,581; 3,596 |
| Repairs stop at 14 edges, and new nodes fill their neighbors' free slots | 3,884 |
| Also by length relative to the target's edges, with weight 3 | 3,348 |
| The same in repairs, and 22 edges for a new node; with weight 30 | 3,437; 6,772 |
| Weight 3, sparing targets with fewer than 3 other incoming edges | 3,506 |
| **The same, and sparing edges that no nearer target replaces** | 3,468 |

The last two keep outliers reachable and clusters connected. Without the last, `listings` took 1,011. Linking a step took
0.18 to 1.06 core-s, against 0.13 to 1.19 before: more on four data sets and less on three, on a machine whose load changed such times twofold.

The online calibration varies more than the graphs now differ. Similar dense graphs got margins from 0.12 to 0.17, and so 3,850 to 6,250 distances
at a recall of 0.977 to 0.993. It has 600 samples, and never goes below the snapshot's settings. That was not changed.

## Mistakes

- A reused slot is below the node count that a search read at its start, so that load no longer published it. ThreadSanitizer
  found this. A walk now repeats an acquire load after following edges.
- The scan of a merchant's run took the merchant from the run's first row, which may be unmapped, and scored the nodes of deleted rows.

## Not built: adopting a snapshot without loading it

A new snapshot is still loaded beside the old one, or after one replica has unloaded that. A replica could keep its index instead. It would need:

- One served segment under two IDs until the old one is released, applied once.
- The new snapshot's deltas from its position on, which lies in the past: cut again from the old chain, with the new checksum.
- Row counts in heartbeats relative to the new snapshot.
- A download and verification of the file, because a job's commit relies on a load to detect a corrupt one.
- Exceptions that do load: a new format, a requested rebuild, row indexes near 2^28, and reusable memory that the node needs back.

It would also keep the differences from a build in the table above for good.

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Eviction

A hot node evicts handed-off rows at once, and deleted rows
after 10 seconds, at most once per second per million rows. It uses a quarter of its cores at reduced priority.
About a tenth of the freed memory returns to the system. The partition's later uploads reuse the rest,
so the process does not shrink until the partition's next snapshot. A node that runs out of
memory meanwhile gets that snapshot early.

`evicted_position` in `/v1/status` is the watermark through which every responsive replica has freed
its memory. The metrics `kestrel_node_hot_evicted_rows_total` and `kestrel_node_hot_evicted_bytes_total`
count what each node has freed.
