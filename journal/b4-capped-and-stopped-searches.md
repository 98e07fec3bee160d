# B4: A capped search timed out on an idle cluster, and a stopped search omitted its own vector

Both were found by independent model testers. The first is fixed only in part.

## The cap

With 2M hot images of 110 merchants, each a cluster, `limit=100` and `max_per_merchant=1` took 641 to 743 ms of CPU.

**Cause.** Every merchant interrupted a pass that then started again, and the threshold for that grew until a scan of
nodes ran to its end. That scan knows only the bound of the whole result, which is very loose here, so it scored every row.

**First fix.** After an interruption, the hot planner scanned rows instead of nodes, because that applies each merchant's bound.
The tester's script still measured 285 to 344 ms on overloaded cores, with 4 to 7 of its 10 answers partial.

**Second fix.**

- The hot scan of nodes applies each merchant's bound, and no merchant interrupts it a second time.
- The searches of separated merchants count toward the work after which that scan takes over.
- An interruption separates every merchant with 128 rejected rows. With one for each pass, the threshold grew until a pass scored everything.
- A separated merchant's search seeks only a match above the best hit of the whole result.
- A cold search counts probable rejections before its first read, and tests the signs of a cell that one selected merchant fills.

Work units per row of one index of 400,000, in one process, with a cap of 1. CPU times on that loaded machine are in parentheses, in ns per row:

| Search | Hot, first fix | Second | Cold, before | After |
|---|---|---|---|---|
| 40 clustered merchants, `limit` 38 | 37 (63) | 24 (54) | 90 (160) | 41 (83) |
| 5 scattered merchants, `limit` 10 | 15 (34) | 0.9 (2.7) | 17 (24) | 2.9 (10) |

**Tests.** `CapOverManyClusteredMerchantsCostsAboutOneScan`, `CappedScanOfGroupsAndCopiesFindsEachMerchantsBestRow` and
`CapOverFewerMerchantsThanTheLimitScoresFewRows`.

**Open.** With clustered merchants the cost is still linear, so a large partition can time out. The best row of a far, tight cluster
is barely nearer than its others, and neither index can skip them: `SegmentSearchTest.KnownIssueCapOverManyClusteredMerchantsScoresEveryRow`.

## The stopped search

The hash lookup of the query's own vector followed the walk, so a walk that the work limit stopped skipped it. It now comes
first. It computes no further distance, but its cache misses no longer overlap the walk.

**Test.** `GraphSearchTest.StoppedSearchStillFindsARowByItsOwnVector`. In the tester's script, all 1,000 searches find their upload, 15 of
them at the work limit.
