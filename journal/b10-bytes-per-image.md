# B10: Bytes per image exceeded the documented bound

Found by an independent model tester. With one merchant per image, an image took 345 B of hot memory, 56 B of cold memory
and 260 B of cold disk, against bounds of 236, 33 and 240. **Fixed only in part.**

**Cause.** The bounds omit the cost of each merchant and category of an index. The planner also clamped measured sizes to
them, so it ignored the excess even when nodes reported it.

**Fix.** The planner now uses measured sizes, up to bounds that include those costs. Test: `FootprintTest`. No cost for searches.

An import adds the cost of its merchants and categories to each row, for the size of its partitions, before it divides the
tiers and checks the cold capacity. It knows its merchants, and extrapolates its categories from its sample. Tests:
`ImportAdmissionTest`; `MemoryPlanTest` and `HotIndexTest.MemoryIsWithinBounds` check the costs against real indexes.

**Open.** The sizes themselves are unchanged, because smaller ones need new file formats. So the tester's script still measures
261.7, 38.0 and 243.8 B. The hot capacity assumes 236 B for future uploads until the measured mean is higher, and a cold segment
counts 33 B per row until a node has loaded it. Assuming 440 and 70 B there would halve what any data may use, and was not tried.
Test: `MemoryPlanTest.KnownIssueManyMerchantsExceedTheSizeOfAnUnbuiltRow`.
