# W11: An image near a partition boundary was not found by its own ID

Found by an independent model tester: with `min_score=1`, 18 of 20,000 searches by `image_id` were empty.

**Cause.** A lookup returns the stored 12-bit vector, which can lie across a boundary from the 16-bit one that
assigned the image. Routing took a score of 1 for a distance of 0, and needed no second partition. But the score is
1 up to a distance of about 0.003, and of 0.01 for a vector along one axis.

**Fix.** The bound for the best hit (see [W5](w5-match-on-another-background.md)) allows for `kMaxDistanceError`.
A partition within that distance is searched like the query's own, because only that scans a cold segment's nearest cells.

**Twins.** The same rule covers the vector of `GET /v1/images/{id}` as a query, and copies that tie at 1 across a boundary.

**Test.** `SeededSearchTest.RouteIncludesEveryPartitionThatCanHoldTheBestMatch`. The tester's script misses 0 of 20,000.

**Cost.** One more partition for a query within 0.012 of a boundary whose hits are all nearly identical to it.
