# W15: a handoff split a product's replacement while its record was unreadable

Found by an independent model tester, who removed the record's archive chunk during a handoff. A
complete hot search returned 5 of the replacement's 10 images.

**Cause.** After two failures the shuffle used the requested position as it was, so that a lost chunk
would not stop handoffs.

**Fix.** It now finds the boundary in the row files: it extends the position over the directly
following rows with the product and the time of the last row before it. If a deleted row lies
among them, the boundary is ambiguous, and the handoff waits for the chunk.

**Test.** `TaskRunnerTest.WatermarkDividesNoReplacementWhoseRecordIsLost`. The wait that remains is
`KnownIssueDeletedRowHidesTheEndOfALostReplacement`.

**Cost.** Two more passes over the hot row files, in that case only.

**First attempt.** It also consulted the row files for a position that only the log holds, found no row, and
kept the position. Another independent model tester showed that with a store outage of 100 s. Such a handoff
now waits for the record, which it has to read anyway. Test: `WatermarkDividesNoReplacementThatOnlyTheLogHolds`.
