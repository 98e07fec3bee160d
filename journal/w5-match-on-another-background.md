# W5: The same garment on another background was missed

Found by an independent model tester. If an embedding is a garment plus one of a few backgrounds, 7% to 40% of
complete answers lacked the best match, in both indexes and in routing. `search.effort` did not widen the route,
and with a time range routing lost the best match in 18%.

## Cause

Every stop rule was calibrated on stored rows whose own product is excluded. Their hits are neighbors of each
other. A match on another background is one near row in a far cluster, and nothing around the hits leads to it.

## Fix

Each stage keeps its calibrated rule for the *last* hit, and gains one for the *best* hit: it goes on until a
better row would have been found. With `d` as the distance of the best hit so far:

| Stage | Also searches |
|---|---|
| Routing | Every partition whose boundary is within `d`. This is an exact bound. It applies after the calibrated rounds, and nodes apply it before they prune |
| Hot graph | Every node within `sqrt(d² + 1.2 L²)`, where `L` is the mean edge length, at most `1.4 d`. That is where the neighbors of such a row lie |
| Hot region lists | Regions whose squared distance exceeds the nearest one's by up to `2.5 d²` |
| Cold scan | Cells whose estimate is within `d²` plus 0.9 times a row's squared offset in its cell |

A query that has found a near match pays little. A time range now routes by the exact bound, as `merchant_ids`
did, which also covers an own partition without rows in the range. `search.effort` multiplies the routing ratios.

The index rules are geometric and not exact bounds. They read nothing from a stored calibration, so they hold for
the files of earlier releases. Calibration runs without them, because its margins must suffice when a near match
switches them off. I chose the constants on planted matches offline. [W13](w13-best-match-in-each-class.md) later added
planted matches to the calibration of each index, which widens the search where the constants do not suffice.

## Measurements

One index in one process, 1,800 queries of stored garments, always on another background than the stored one.
Both columns search the same files, built before the fix. Cells are the share without the best match, and distances.

| Corpus | Hot, before | After | Cold, before | After |
|---|---|---|---|---|
| Weight 0.35, 4 backgrounds, 200,000 rows | 2.3%, 2,323 | 0.0%, 3,990 | 0.7%, 13,857 | 0.0%, 19,632 |
| 0.45 | 43.9%, 1,918 | 0.0%, 15,361 | 16.4%, 11,332 | 0.0%, 38,621 |
| 0.55 | 60.8%, 1,826 | 0.0%, 37,128 | 36.8%, 8,675 | 0.0%, 46,093 |
| 0.65 | 12.4%, 4,499 | 0.0%, 46,439 | 10.1%, 7,833 | 0.1%, 40,177 |
| 0.5, 2 backgrounds | 56.8%, 2,063 | 0.0%, 71,182 | 37.5%, 11,440 | 0.0%, 50,661 |
| 0.6, 16 backgrounds | 43.1%, 1,439 | 0.0%, 41,874 | 23.3%, 7,409 | 0.0%, 53,753 |
| 0.6, nearly isotropic garments | 85.7%, 6,933 | 0.0%, 88,830 | 75.5%, 19,471 | 0.0%, 77,295 |
| 0.35, low-rank garments, 400,000 rows | 22.6%, 1,280 | 0.0%, 13,775 | 11.1%, 8,028 | 0.0%, 45,643 |
| 0.45, 1.5M rows | 66.6%, 4,493 | 0.1%, 49,232 | 44.7%, 22,614 | 0.0%, 194,653 |
| No backgrounds; noise of 0.75 along the main axes | 12.6%, 1,926 | 0.0%, 46,881 | 14.6%, 7,908 | 0.0%, 34,899 |

## Cost

Distances per search at `limit=10`. The cold rule was later moved after the ordinary reads, so that a truncated search keeps
its hits. On four corpora that saved up to 5% of the cold distances below, for up to 1.3 more page reads.

| Corpus and query | Hot, before | After | Cold, before | After |
|---|---|---|---|---|
| `reference`, 2M rows, match | 1,588 | 1,709 | 7,376 | 8,542 |
| `reference`, 2M rows, no match | 1,980 | 26,043 | 7,522 | 77,320 |
| `dense-225m`, 4M rows, match | 4,373 | 13,114 | 29,974 | 105,079 |
| `dense-225m`, 4M rows, no match | 5,510 | 109,234 | 32,106 | 500,105 |
| `one-photo`, 300,000 rows, match | 1,423 | 1,423 | 12,334 | 12,334 |
| `one-photo`, 300,000 rows, no match | 1,957 | 49,664 | 12,940 | 93,770 |
| `listings`, 300,000 rows, match | 2,672 | 22,909 | 20,308 | 62,511 |
| `listings`, 300,000 rows, no match | 2,971 | 73,632 | 21,287 | 136,615 |

A filter that hides the match makes a query cost as much as one without a match. The planner still ends a walk that
has cost as much as a scan. Searches also ask more partitions, which was not measured at the density of 3B images.

[W13](w13-best-match-in-each-class.md) later raised `L` to the distance of the nearest node. The hot distances then became 1,709
and 37,492 on `reference`, and 28,048 and 249,328 on `dense-225m`.

The allowance follows the cheapest fifth of the searches, so ordinary ones without a match began to exceed it. In one run
of the mixed peak (4M images, 1,500 searches/s, a loaded machine), 2% of them and 20% of the restricted buyers' ended
partial. The hot work after the ordinary walk now counts an eighth, except for a far query
(`GraphSearchTest.QueryWithoutAMatchStaysFarWithinTheAllowance`). A second run had 2% and 3%, on cores so overloaded that
every class had late answers. Neither run shows that the peak's 99.9% of complete answers still holds.

## Failed attempts

| Attempt | Result |
|---|---|
| Shorten `L²` by the sphere's curvature | 9% to 35% still missed: an offset between backgrounds does not shrink |
| Scan an upper layer, or walk the upper layers farther | 18% became 17% at a weight of 0.55 |
| A second walk with a whitened query and a beam of 1,024 | 12% missed at 1.5M rows, for 12 times the distances of an ordinary match |
| A weight of 1.0 instead of 1.2 | Up to 2.6% missed |
| `L` at most `1.1 d` | 4.6% missed if an unrelated row scores 0.02 below the match |
| Take `min_score` for a match that was found | 25% missed with `min_score` just below the match |
| Region lists with `1.2 d²` | Up to 4.8% missed, and 9.7% without the rule. With 2.5, none of 5,400 |

## Tests

`FindsTheGarmentOnAnotherBackground` for the graph and the cold scan, `RegionScanFindsTheGarmentOnAnotherBackground`,
and `RouteIncludesEveryPartitionThatCanHoldTheBestMatch` and `EffortAndTimeRangesWidenTheRoute` of `SeededSearchTest`.
Three tests of search cost keep their old limits only for queries with a match.

## Routing skipped the round for the best match

Found by an independent model tester, on real processes. With 8 partitions and one replica, 82 of 400 complete answers
lacked a garment on another background, in both tiers.

**Cause.** The round for the best match follows the calibrated rounds, and only a response
started it. If the first node had already searched a calibrated round's partitions as optional ones, that round sent nothing,
and the read ended. The recall suite cannot show that, because each of its nodes holds every partition.

**Fix.** A round without an open target is followed by the next one at once.

**Test.** `ExactSearchTest.FindsABestMatchInAnyPartitionThatCanHoldIt`, which fails without the fix.

**Cost.** Those searches now take the round that they had skipped. It was not measured.
