# H2: Deleted rows counted against a build's memory

Found by an independent model tester, on real processes.

**Symptom.** Handoffs, hot rebuilds and repairs failed forever, although the live rows fitted.

**Cause.** `load_rows` checked its limit before it applied the masks.

**Fix.** When its buffer is full, it applies the log's changes and goes on if the remaining rows fit. The
buffer exceeds the limit by a sixteenth, so each pass frees at least that much.

**Test.** `TaskRunnerTest.ReplacedRowsDoNotCountAgainstTheMemoryBudget`.

**Cost.** Up to 11 more bytes per row, and one more replay of the changes each time the buffer fills.
