# W3: A reposted cold photo was not found by its own vector

Found by an independent model tester. Among 1,000 re-encoded copies of a photo, 264 of 1,000 searches by an
image's own vector missed it at `limit=1`, and ties lost their newest images.

**Cause.** Before any read, estimates give a provisional bound. A copy in the cell of its product's other photo
has a noisy estimate, and the best of those put the bound too high, even above 1. That rejected the copies with
precise estimates. The search restarted only if its hits missed the bound by more than the *noisy* deviation.

**Fix.** A provisional score is at most 1, and the search restarts whenever its hits do not reach the highest
bound that it has used. The clamp alone left a recall of 0.92 beside such a crowd, by the tester's measurement.

**Test.** `SegmentSearchTest.NoisyEstimatesDoNotHideReencodedCopies`. Without the fix its recall beside the crowd is 0.80.

**Cost.** A restart repeats the scan of codes, but reads no page twice. It was not measured apart from
[W5](w5-match-on-another-background.md), whose "before" figures include it.
