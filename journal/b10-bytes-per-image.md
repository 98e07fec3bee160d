# B10: Bytes per image exceeded the documented bound

Found by an independent model tester. With one merchant per image, an image took 345 B of hot memory, 56 B of cold memory
and 260 B of cold disk, against bounds of 236, 33 and 240. **Fixed only in part.**

**Cause.** The bounds omit the cost of each merchant and category of an index. The planner also clamped measured sizes to
them, so it ignored the excess even when nodes reported it.

**Fix.** The planner now uses measured sizes, up to bounds that include those costs. Test: `FootprintTest`. No cost for searches.

**Open.** The sizes themselves are unchanged, because smaller ones need new file formats. The admission of an import and the
hot tier's headroom still assume the old bounds for rows that are not built yet:
`MemoryPlanTest.KnownIssueManyMerchantsExceedTheSizeOfAnUnbuiltRow`.
