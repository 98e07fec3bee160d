# W15: a handoff split a product's replacement while its record was unreadable

Found by an independent model tester, who removed the record's archive chunk during a handoff. A
complete hot search returned 5 of the replacement's 10 images.

**Cause.** After two failures the shuffle used the requested position as it was, so that a lost chunk
would not stop handoffs.

**Fix.** It now finds the boundary in the row files: it extends the position over the
following rows with the product and the time of the first row at or after it, up to the end of the oldest hot snapshot.

**Test.** `TaskRunnerTest.WatermarkDividesNoReplacementWhoseRecordIsLost`.

**Cost.** Two more passes over the hot row files, in that case only.

**First attempt.** It also consulted the row files for a position that only the log holds, found no row, and
kept the position. Another independent model tester showed that with a store outage of 100 s. Such a handoff
now waits for the record, which it has to read anyway. Test: `WatermarkDividesNoReplacementThatOnlyTheLogHolds`.

**Second attempt.** It stopped at a position without a row, which could be a deleted row or one that only the log holds,
and the handoff then waited for the chunk. Every snapshot holds whole records, so the replacement ends within the oldest
one, and there a missing row is a deleted one. An empty snapshot has no row set, so the task takes that end, and the row sets
that belong to it, from the manifest. Tests: `DeletedRowDoesNotHideTheEndOfALostReplacement` and
`WatermarkAtALostRecordPassesNoRowThatOnlyTheLogHolds`. On real processes, the handoff ends after 31 s without the chunk.

An independent model tester then deleted a replacement's first image and handed off up to that position. The search began at the row before it,
so the other images stayed hot. Row files cannot tell that from a deleted upload before a replacement. It now begins at the next row, and may
therefore move one more product's upload than was requested. Test: `DeletedRowsDoNotHideTheStartOfALostReplacement`.
