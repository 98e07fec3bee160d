# W13: The best match was missing too often in some classes

The project's own recall suite showed it: up to 10% of fifth pages, and about 2% of the answers on `listings`. Its test
averaged all classes, and only on two corpora.

**Cause.** As in [W5](w5-match-on-another-background.md), no rule protected a best match that is far from the query.

**Fix.** W5's rules took `listings` from 1.8% to 0.0% in a hot index and 0.4% in a cold one (300,000 rows, 1,800 queries).
The suite has new classes with a small limit, a time range and another background, and the corpus `backgrounds`. It fails
on 1% of missing best matches in any row.

The new classes found one more cause. Beside a tight cluster, the walk's mean edge length is that of the cluster, while
the match is a sparse node with long edges. The length now counts as at least the distance of the nearest node.

| Edge length of the rule | Missed on `brands`, `listings`, `taxonomy` | Distances on `dense-225m`, with and without a match |
|---|---|---|
| The walk's mean | 2.0%, 2.1%, 1.1% | 13,114; 109,234 |
| Each layer's own mean | 2.0%, 1.6%, 0.9% | 14,476; 134,219 |
| At least that of the index's sparsest nodes | 0.0%, 0.0%, 0.3% | 73,243; 957,775 |
| **At least the nearest node's distance** | 0.0%, 0.0%, 0.0% | 28,048; 249,328 |

## The remaining causes

The suite still missed 2 of 166 fifth pages on `activations`. I then examined each miss of single indexes with 80,000 to 300,000
rows. The graphs of uploads were not the cause.

| Cause | Fix | Missed before | After |
|---|---|---|---|
| A hot group was opened only if its member needed no higher gain than other groups had | The triangle inequality decides, against the best hit | `activations`: 1 of 600 without a match, 1 of 150 fifth pages | 0 of 1,000, 0 of 250 |
| No edge led from the query's cluster to that of the match | Without a clear match, the walk scans the lowest upper layer that costs at most twice its own work | Tight clusters on 6 backgrounds: 8 of 1,000 | 7 of 2,000 |
| The cold scan's first stage rejected a row on every page: its margin grew only with the 0.7th power of the page's widening | It gets the full widening | 4 backgrounds: 14 of 250 fifth pages | 0 of 400 |
| So did the margin for the members of a cold node | Later pages use the margin of `min_score` | Fifth pages of `listings`: 6 of 600; of `long-tail`: 7 of 250 | 0 of 600, 0 of 500 |

## Planted matches

Each index now plants 192 stored rows (`planted_matches.h`). If more than one is missed, a hot index lengthens its walk for the
best match, and a cold build raises its widths. A hot index does that at every load and as uploads arrive, so no format changes.
Cold segments of earlier releases keep their widths until they are rebuilt.

The offsets follow differences between the means of regions. Differences between single rows were too easy: 0 of 1,000 missed where
the others missed 7. The calibration raised nothing on the corpora above, whose misses are below 1%. It cannot resolve less.
On a graph whose test removes incoming edges, it lowers the misses from 14 to 7 of 500.

## Tests

`BestMatchTest`, `LaterPageTest` and `PlantedMatchesTest`. `ScanOfAnUpperLayerFindsAMatchWithoutIncomingEdges` misses 20 of 20 matches without that scan.
`PlantedMatchesRaiseWidthsThatSufficeForOtherQueries` distorts a cold segment's extents, because none of 52 small synthetic shapes made the calibration raise a width.
`test_recall_holds_in_every_class_and_stage` checks each class by itself, now with the graphs of uploads too. It allows one
query more than 1%, because a class has as few as 33. [docs/recall.md](../docs/recall.md) has the suite's results.

## Cost

A hot search without a clear match scans an upper layer: 9,000 distances instead of 2,000 on the tight clusters, of which the added
ones cost a quarter as much. The groups added up to 1,000, and 7,000 on a fifth page. Loading a hot index takes up to about 1,000 more searches on
one thread, and a cold build as many.

## Misses that remain

They were below 1% in every class measured. The highest were 0.35% on the tight clusters, for outliers whose nearest neighbors are 1.4
times as far from the query as the best hit, and 0.4% on a cold `listings`, in wide cells beside a tight cluster. Doubling the least offset of the
cold rule made that 0.17%. I did not keep it, because it lengthens every cold search without a near match.

**Cost of all search and write fixes together**, at c0226c4 against 0.3.0: 2,782 against 981 us of CPU per search, and
25.3 against 23.4 ms per write. At a24078f it was 1,862 us. docs/performance.md has the method.

## Hidden neighborhoods in the cold tier

The suite's first run of these rules on `dense-2250m` missed the best match in 1.7% and 2.0% of the cold answers around a hidden and a delisted neighborhood.

**Cause.** The margins of the sign test, of a node's members and of the page reads each let 1% to 3% of the rows at the bound go. The best hit is protected only by its
lead over the bound. Beyond a hidden neighborhood the hits form a thin shell, so it was missed as often as any other hit.

**Fix.** The first two margins grow as the best hit's squared distance goes from 0.8 to 0.95 of the bound's. A row within three deviations of the best hit is always read.
Test: `HiddenNeighborhoodTest`, which misses 9 of 400 without the fix.

| One segment of 10M rows | Missed of 2,000, delisted | Work: match | No match | Delisted | Page reads, delisted |
|---|---|---|---|---|---|
| Before | 39 | 1.60M | 4.53M | 9.2M | 103 |
| Wider margins for every search | 6 | 2.07M | 5.19M | 11.5M | 107 |
| Wider margins by the lead | 6 | 1.63M | 4.69M | 11.4M | 107 |
| **And the reads** | 1 | 1.63M | 4.69M | 11.7M | 134 |
| And twice the members' margin | 1 | 1.72M | 5.27M | 21.9M | 134 |

On `listings`, the work grew by 5%, 10% and 42%.

With the fix, the suite missed no best match in those two classes of `dense-2250m`.

## Photos that differ in the query's direction

In a constructed corpus whose products' photos differ only along one axis, with queries far out on that axis, up to 6% of the cold answers lacked the best match.

**Cause.** The members' margin and the cells' estimates use a cosine variance that the build averages over all directions. It was 0.1 for the members and 0.03 for the
cells, while the members' offsets had 0.6 toward these queries. So the best row's node was rejected, or its cell was not scanned.

**Fix.** A node is searched if the triangle inequality lets one of its members beat the best hit, and cells as much farther as the largest scored offset. No format changes.
Tests: `FindsAPhotoThatLiesTowardTheQueryFromItsNode` and `...FromItsCell`, which miss 11 and 21 of 400 without any fix, and `FindsAMatchAmong...AlignedProducts`.

**Failed attempts.** Each search first measured the members' mean angle toward its query. An independent model tester let only 2% to 10% of the products vary that way, and the others
diluted the mean. The smallest angle did not suffice either, because a search may score no such member. Using the inequality in the calibration of the widths too put its far probes over their allowance.

| Cold margin for the best hit | Missed at `limit` 1: the tester's corpus with 10% | With 2% | Work on 2M rows of `dense-225m`: usual queries | Random vectors | Delisted neighborhood |
|---|---|---|---|---|---|
| The mean angle | 8.6% | 11.9% | 556 | 4,489 | 5,345 |
| And the smallest | 0.9% | 9.5% | 556 | 4,489 | 5,413 |
| **The triangle inequality** | 0% | 0% | 1,255 | 19,485 | 23,504 |

**Cost.** The table's: 2.3 times the work of a usual cold search, and over 4 times for a far query. It was 1.3 times on 1M rows of `reference`, and 1.7 times on `listings`. Larger partitions were not measured.

**Twin in the hot tier.** On 20,000 such products, a cluster's hot tier had a recall of 0.81, and 10% of its answers lacked the best match. With one photo per product it missed none. A match lay at the near end
of a wide group, whose centroid the walk never reached. If the opened groups' mean gain exceeds 0.5, the walk for the best match now goes farther, by up to their largest radius. The cluster then had 0.987 and 0.2%,
for 6 times the distances. On ten other corpora of 300,000 rows, half of that extension changed no distance count. Test: `ReachesFarGroupsIfPhotosDifferTowardTheQuery`, with a recall of 0.88 before and 0.98 after.

**What remains.** Only the best hit has the bound. On the tester's corpora with 10% and 2%, recall@10 is 0.95 and 0.98 in the cold tier, and 0.985 and 0.95 in the hot tier, which missed no best match.
A stored bound on each node's own members was not tried. Test: `KnownIssueAlignedProductsLowerTheRecallOfLaterHits`.

**Open: outliers of a cell.** Another independent model tester let 2% or 10% of the products vary by as much as a garment's length, with queries 80 degrees out on that axis. With the fix, 36% to 47% of a cluster's
cold answers lack the best match, at a recall of 0.5 to 0.6, and up to 88% with `merchant_ids`. The hot tier misses none. Such photos are too far apart to share a node, so no member's offset describes
them, and their cells' estimates exclude them. `KnownIssueOutliersTowardAFarQueryAreInUnscannedCells` misses 141 of 400. I tried the triangle inequality for the cells as well, which missed none there.
I did not keep it, because that is the scan of an exhaustive search, which scores [60 times the codes](../docs/index-performance.md#default-settings) on a large partition. Keeping outliers apart at the build was not tried.

## Fifth pages of `reposts`

Both tiers miss 3 of 200, which is above the target, so `bench.recall` fails on that corpus. Each of those pages is 100 exact copies of one photo. The best match leads them by
0.00003 to 0.00008 in float32, and trails them by its stored vector. The suite's tolerance for ties stays at 0.00001. Test: `KnownIssueStoredPrecisionReordersNearlyEqualScores`.

**Cause.** A vector is rounded twice: to binary16 for the log, and from that to the 12-bit code that gives every score.

**Attempt.** I replaced the encodings in a numpy model of an exhaustive search, on the same corpus of 500,000 rows. The model omits the rounding of the query.

| Scores from | Deviation of a score | Missed of the suite's 200 | Of 3,000 queries | Needs |
|---|---|---|---|---|
| The 12-bit code of binary16, as now | 0.000036 | 4 | 22 | |
| The 12-bit code of float32 | 0.000032 | 1 | 15 | Another canonical encoding |
| Binary16 | 0.000017 | 2 | 8 | 32 B more per hot image, and a new snapshot format |
| A 14-bit code of float32 | 0.000008 | 1 | 3 | 16 B more per hot image, and new formats for the log, row files and both indexes |
| A 16-bit code of float32 | 0.000002 | 0 | 0 | The same, with 32 B |

Binary16 is all that the cluster keeps of an upload, and 2 of 200 still fail the suite's bound. Only the cold tier has it, so using it there alone would also end the exact ties
between copies in the two tiers. A more precise canonical encoding would give an old and a new copy of one photo different scores and partitions. I kept none of them.

**No fix exists for stored images.** Two uploads that round to the same binary16 vector leave the same bytes in the log. For a query at a right angle to them, their float32 scores can
differ by over 0.0001. Exchanging the two uploads changes the best match, but nothing that a search can read.
