# B3: a slow cold tier turned long searches into refusals

Found by an independent model tester.

**How it showed.** With cold nodes that lagged and then stalled, searches with a `timeout_ms` of 2,700 to
4,500 got 503 `visibility_unconfirmed` instead of hot data.

**Cause.** A read position may be 2 s old, and a plan waited for up to 3 s more, which exceeds the 4 s bound.

**Fix.** A plan is cut off 250 ms before its position expires, if the log has confirmed a later one. With
enough time left, the read is planned once more. This covers counts, slow hot nodes and second plans too.

**Test.** `ReadTest.LaggingAndSilentColdTierGivesHotHitsAtEveryTimeout`. **Cost.** One freshness lookup per plan.
