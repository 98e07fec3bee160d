# W17: A hot search with `merchant_ids` was short or empty

Found by an independent model tester. With a time range, after a bulk delete or after a handoff, searches
of a merchant with thousands of rows were short under full coverage; after a handoff, 200 of 200 were empty.

**Cause.** `scan_near_regions` stopped after 512 list entries without a near node. It counted entries whose
rows were removed or filtered, which can never be near, and it stopped without a full result.

**Fix.** An entry counts, and can be near, only if one of its rows passes every filter. The scan never stops
without a bound. A stale list now costs only time, so lists are still rebuilt only after appends.

**Twins.** The separate search of a capped merchant uses the same scan. The graph search already falls back to
a scan after a short result, and a cold scan without a bound reads every cell.

**Test.** `RegionScanTest`, whose case with a time range and a view fails without the fix. The tester's three scripts give a recall of 1.000.

**Cost.** One filter test per entry, before its distance instead of after it. A merchant with under 512 eligible
entries is now read whole, but only those entries get a distance.
