# Hot recall on any data, in 150 bytes

The index of 0.1.0 stopped by a margin that was tuned on one generator. It reached 0.918 on one dense
partition of 750M reference images, 0.56 on isotropic vectors and 0.07 on reposts, and took 205 B per
image there and 273 B with one photo per product.

Figures are measured with `hot_benchmark`, on 5 cores of a 32-vCPU AMD EPYC (Zen 5) virtual machine at a
load average of 55 to 220. Times vary by a factor of 2 between runs; distance counts do not. Data sets
are those of `bench/recall` at 1M rows, except reference (2M), dense (10.5M) and photos (240,000).

## Designs

`hot_designs_benchmark`, 500 tuning queries, before the changes under "Several partitions". Each cell
is recall / thousands of distances. The sequential scan of an upper layer counts in full, although it
costs a fifth as much per distance.

| Data | Calibrated (kept) | Beam 100 | Beam 400 | Full radius, margin 0.1 | 256 cells, no graph | Ungrouped |
|---|---|---|---|---|---|---|
| Dense | 0.977 / 9.1 | 0.890 / 3.4 | 0.971 / 9.6 | 1.000 / 416 | 0.958 / 95 | Not run |
| Reference | 0.989 / 1.7 | 0.993 / 2.7 | 0.999 / 7.4 | 1.000 / 43 | 1.000 / 73 | 0.990 / 2.0, 203 B |
| Long tail | 0.986 / 17 | 0.829 / 2.3 | 0.880 / 6.5 | 1.000 / 116 | 0.999 / 71 | 0.989 / 8.3, 213 B |
| Reposts | 0.995 / 35 | 0.970 / 1.1 | 0.990 / 3.1 | 0.996 / 1.4 | 0.991 / 66 | Not run |
| One photo | 0.991 / 3.8 | 0.973 / 2.4 | 0.997 / 6.5 | 0.969 / 2.0 | 0.996 / 80 | The same index |
| Clusters | 0.998 / 4.2 | 0.866 / 1.1 | 0.873 / 1.6 | 0.941 / 1.5 | 0.995 / 58 | The same index |
| Brands | 0.993 / 4.3 | 0.969 / 2.4 | 0.997 / 6.4 | 0.988 / 3.2 | 0.987 / 84 | The same index |
| Isotropic | 0.984 / 87 | 0.434 / 5.1 | 0.746 / 17 | 0.599 / 9.4 | 0.640 / 70 | The same index |
| Photos | 0.983 / 1.3 | 0.986 / 1.5 | 0.998 / 3.8 | 1.000 / 7.0 | 0.998 / 69 | Not run |

No fixed setting holds everywhere. The triangle inequality on a node's radius is safe but costs 45
times as much on dense data. One node per photo was faster on the reference data (63 against 82 us,
one run) but cannot meet the memory target.

## The stop rule

A node is expanded if `distance - weight * radius - margin * edge_length < bound`.

- **The weight** is measured within each search, on the groups that it opens. It is near 0 on the
  reference data and near 1 on reposts, which took recall on near-duplicates from 0.07 to 0.996. Groups just
  beyond the rule are opened without following their edges.
- I expected that last step to save half of the dense search. It gained under 0.01 of recall: the
  missing nodes are never seen at all. On dense data, 0.97 needs about 7,500 distances.
- **The margin** is calibrated at every build and while a partition grows, against exhaustive searches
  for 160 samples of each of three kinds. It ranges from 0.10 (reposts) to 0.18 (isotropic).
- **Upper layers** hold a cover instead of every 32nd node, and continue under the same rule. A query
  halfway between two clusters still missed 14% at a margin of 0.28, because no edge points towards the
  second one. Scanning one upper layer fixed that at a margin of 0.17, and calibration chooses the layer.
- **Large products** form tight clusters of centroids with wide radii. Counting an edge as at least one
  diameter, and not counting such nodes when the margin is reduced, took the long tail from 0.979 to
  0.997 at a margin of 0.18.
- **Filters** reduce the margin by the number of nodes within the bound. That left delisted
  neighborhoods at 0.956 on dense data, so the reduction now stops when the hits form a shell: 0.977.
- Counting the margin from the median hit, and a margin that decays with hops, gave the same recall per
  distance, and were removed.

## Several partitions

The single-index benchmark hid three faults that the suite through real nodes found.

| Fault | Recall | Fix | After, at 200,000 rows |
|---|---|---|---|
| Random vectors are outside the calibrated range | 0.85 | A second margin, calibrated on random vectors | 0.97 to 0.99 |
| The routing gap, and a bound from other partitions, shortened the walk | 0.86 on isotropic | The gap is ignored. The margin grows by the difference to the partition's own 10th node | 0.97 to 0.99 in 4 partitions, 0.92 in 12 |
| Calibration counted the planner's scan as a success, and the planner underestimated the walk | The 0.92 | Calibration uses the graph only, and stores its cost | 0.998, by scanning |

The stored cost made the planner scan 158,000 rows for queries that the graph answers in 2,000
distances, because the other rows were isotropic. In a large index the graph now gets a sixth of the scan's work first.

Ignoring the gap costs work in secondary partitions. Passing them the real bound should recover it.

## Precision and memory

The score is a function of a 12-bit code of the canonical vector. A fingerprint that equalizes copies
was the alternative; it needs 4 B per photo and changes to the gateway, and replicas would disagree in
the last digits. Instead a group stores its photos' codes without loss, as differences from the
centroid: 4 bits per axis for an estimate, and about 6 more for the best few.

| Dense partition, B per image | Total |
|---|---|
| 0.1.0 | 205.4 |
| Residual codes, 22 edges of 26 bits, bit-packed rows, lists of runs | 162.0 |
| Group photos within 1.2 neighbor distances instead of 0.5, at equal recall | 154.6 |
| Promote hubs first (243,000 to 157,000 upper nodes), and hash product runs instead of rows | 150.1 |
| 6 items per hash bucket | 149.3 |

The partition of 2.25B takes 150.7 B, the 2M reference rows 143.9, one photo per product 212.9, and the
long tail with random 64-bit IDs 151.5.

## Wrong guesses and bugs

- Reposts stayed at 0.90 whatever I changed. I blamed star-shaped graphs around the original photo, and
  made pruning repeat until half of the edges are used. The real cause was the benchmark's ground
  truth, which did not normalize binary16 vectors. The repeated pruning gained about 0.009 and stayed.
- g++ 12 did not vectorize the member kernel while a sum had two terms per iteration.
- Online linking split a cluster of reposts in two when a larger one was adjacent: 0.8% of queries were
  below 0.5. Continuing the upper layers before the bottom one left 0.1%.

## What remains

[hot-speed.md](hot-speed.md) continues this list.

- **Speed is below that of 0.1.0 at equal recall**, in alternating runs: 1.25 to 1.6 times the CPU with
  one photo per product, 1.6 to 2 times on 2M reference rows, and about 1.5 times on the dense
  partition. Distance counts are about equal. The rest is diffuse: admitting nodes to the frontier
  (a cache miss for the radius and edge length, and one global maximum radius as the threshold), 40% more
  hops at degree 22, member estimates, and two dependent misses per row. Ideas: admit fewer nodes
  during the descent, estimate four members at once, and read rows only after the walk converges.
- A buyer who sees a tenth costs 2.5 times the distances on dense data, but 3.1 times at 2M rows. Groups
  are opened before their merchant is known; a merchant index in the node would avoid that.
- Builds take 13 core-us per row on the reference data, 26 on dense data (0.1.0: 8 and 18), and 150 on
  isotropic vectors. Online linking takes 40 to 110.
- Converting a version 1 snapshot is single-threaded: 35 s for 10.5M rows under this load, against 280
  core-s for a build. It holds about 115 B per row of the old arrays meanwhile.
- A search beside a product with 20,000 photos estimates most of them. One beside millions of copies in a
  single product reads them all, until the work budget ends it.
- Delisted neighborhoods are the weakest class through the cluster: 0.964 in 12 partitions.
- The peer comparison was not run again.
