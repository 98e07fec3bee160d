# B14: a delay of the hot nodes changed complete answers

Found by an independent model tester.

**Cause.** The cold tier starts at a deadline, without the hot hits, if those are late.

**`tiers=auto`, fixed.** A hot match that arrived after that start did not discard the cold hits, which changed 28 of 30
answers. The cold tier now works on its own copy of the hits, and a hot match drops it: 0 of 30 change.
Test: `ReadTest.AutoDiscardsTheColdTierAfterALateHotMatch`.

**`tiers=all`, open.** After a pause of 60 ms, 18 of 400 complete answers have other hits, because hot hits bound the
approximate cold scan. No fix was tried. Waiting for the hot tier would let a slow hot node cost the cold range.
Repeating the cold search would double its load just when nodes are slow. Never passing the bound is the setting
`search.parallel_tiers`. Test: `ReadTest.KnownIssueLateHotTierChangesTheColdRequestOfACompleteAnswer`.
