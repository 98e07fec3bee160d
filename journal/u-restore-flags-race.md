# U: `restore_flags` raced with `count_masked`

Reported by ThreadSanitizer to an independent model tester. **Confirmed, and fixed.**

A cold node publishes a loading segment before it restores the mask checkpoint, so that its memory is counted.
`get_usage` then read `masked_count_` under the mutex while `restore_flags` wrote it without. Only a reported
count could be wrong, because searches reach the segment later. `restore_flags` now holds the mutex.

The other state that a restore writes is atomic, or is read only for its size.

**Test.** `RowStatesTest.CountOverlapsARestore` saw a partial count without the fix, also in a release build.

**Cost.** None for searches. A report of usage waits for the restore's loop over the rows.
