# B4: A capped search timed out on an idle cluster, and a stopped search omitted its own vector

Both were found by independent model testers. The first is fixed only in part.

## The cap

With 2M hot images of 110 merchants, each a cluster, `limit=100` and `max_per_merchant=1` took 641 to 743 ms of CPU.

**Cause.** Every merchant interrupted a pass that then started again, and the threshold for that grew until a scan of
nodes ran to its end. That scan knows only the bound of the whole result, which is very loose here, so it scored every row.

**Fix.** After an interruption, the hot planner scans rows instead of nodes, because that applies each merchant's bound.
It also skips the walk once interrupted passes have cost a quarter of that scan. The second part alone left 381 ms.

**Measured** in one process on a loaded machine, with 500,000 such rows: 181 ms with only the second part, and 53 ms with both.
The tester's script then measured 344 ms on overloaded cores, and 4 of its 10 answers were still partial.

**Test.** `SearchTest.CapOverManyClusteredMerchantsCostsAboutOneScan`.

**Open.** The cost is still linear, so a larger partition can time out. The cold tier is unchanged, and took 109 ms on the
same rows: `SegmentSearchTest.KnownIssueCapOverManyClusteredMerchantsScoresEveryRow`.

## The stopped search

The hash lookup of the query's own vector followed the walk, so a walk that the work limit stopped skipped it. It now comes
first. It computes no further distance, but its cache misses no longer overlap the walk.

**Test.** `GraphSearchTest.StoppedSearchStillFindsARowByItsOwnVector`.
