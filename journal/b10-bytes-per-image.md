# B10: Bytes per image exceeded the documented bound

Found by an independent model tester. With one merchant per image, an image took 345 B of hot memory, 56 B of cold memory
and 260 B of cold disk, against bounds of 236, 33 and 240. **Fixed only in part.**

**Cause.** The bounds omit the cost of each merchant and category of an index. The planner also clamped measured sizes to
them, so it ignored the excess even when nodes reported it.

**Fix.** The planner now uses measured sizes, up to bounds that include those costs. Test: `FootprintTest`. No cost for searches.

An import adds the cost of its merchants and categories to each row, for the size of its partitions, before it divides the
tiers and checks the cold capacity. It knows its merchants, and extrapolates its categories from its sample. Tests:
`ImportAdmissionTest`; `MemoryPlanTest` and `HotIndexTest.MemoryIsWithinBounds` check the costs against real indexes.

A cold segment still counted 33 B per row until a node had loaded it, both in the planner and in the node that admitted the load.
The builder now records its memory in `Segment.memory_bytes`, which earlier releases keep as an unknown field.
Test: `PlannerCountsAnUnloadedColdSegmentAtItsRealSize`.

**Failed attempt.** The hot capacity assumes 236 B for future uploads until the measured mean is higher. With 440 B there, the simulated
clusters lost 10% to 38% of their hot capacity on ordinary data, and 13 planner tests failed: 3B images on 16 machines no longer kept their
recent quarter hot. It would protect only a cluster without a controller, since a running one lowers the capacity as larger rows arrive.
A node whose memory fills stops indexing, and answers partially.

**Open.** That assumption remains. So do the sizes themselves: smaller ones need new formats of both index files, which were not attempted. 250,000 images
of 40,000 merchants, with random IDs and categories, took 261.7, 38.0 and 243.8 B. Test: `MemoryPlanTest.KnownIssueManyMerchantsExceedTheSizeOfAnUnbuiltRow`.
