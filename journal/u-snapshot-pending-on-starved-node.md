# U: a replacement snapshot stayed pending on a starved node

Seen twice by an independent model tester. **Verdict: confirmed by reading, and fixed.**

A loaded segment became ready only when its thread, at reduced priority, found no unlinked row. Uploads kept
adding rows, and those did not pace them. The load now links in rounds, each of the rows that exist at its
start. When a round shrinks the backlog by less than a tenth, the segment is ready, and the rest is linked at
normal priority and paces uploads.

**Test.** `SegmentLoadTest.SegmentBecomesReadyAlthoughUploadsOutpaceItsLoad`. No starved process was run.

**Cost.** On such a node uploads can get 429, and searches scan the unlinked rows, until it has caught up.
