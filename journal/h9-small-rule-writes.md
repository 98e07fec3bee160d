# H9: Many small rule writes exceeded a node's memory

Found by an independent model tester, on real processes.

**Symptom.** Writes of 1,000 buyers each took a hot node of 100 MB to 137 MiB.

**Cause.** The rule budget gave small writes a higher limit, so that a merchant can still block a buyer. That
limit ignored the memory of indexes.

**Fix.** A lower fixed limit would refuse every block once indexes have grown. Small writes now get 1/32 more than the
share of bulk edits. Beyond that, each heartbeat grants them half of the memory that the node measures as unused, and never more
than its indexes leave. Blocks stop later than approvals, and suspensions never. A write is small up to 500 buyers and
regions, as documented, instead of 1,050.

**Tests.** `RuleBudgetTest.SmallWritesStayWithinTheMemoryThatIndexesLeave`, `FillingNodeStopsApprovalsAndThenBlocksButNoSuspension`.

**Cost.** A block gets 507 if the rules exceed their share and a node has no unused memory. The merchant can still be suspended.
