# U: a stop request during a load blocked evictions

Suspected by an independent model tester. **Verdict: confirmed in a unit test, and fixed.**

A load that was stopped just after it joined the table counted as served, but nothing ended its link backlog.
If the segment stayed assigned, it never became ready, and the node evicted nothing. Such a load now counts as
cancelled, leaves the table and starts again.

**Test.** `SegmentLoadTest.StopRequestAfterTheJoinCancelsTheLoad`.

**First attempt.** It also cancelled a finished load without a backlog, so a segment that retired right after its load
was dropped before its retirement delay. `RetiredSegmentFollowsLogUntilItIsReleased` failed in about one run of six.
