# U: all replicas may unload a partition after a memory spike

Suspected by an independent model tester. **Verdict: they can, but that is no hang or wrong answer.**

Without an order of the controller, `enforce_memory_limit` unloads a live segment only if it has stopped
indexing. Such a segment already answers `LAGGING`, so the partition is not covered before the unload either.
It lacks rows, and only a new load restores them. During that load the partition gives no hits, and answers
stay marked as partial. The manual permits this.

**Evidence.** Reading, and `MemoryLimitTest.FullNodeKeepsMaskingAndCoversNoUnindexedRowUntilMemoryIsFree`,
which runs the spike, the partial answer and the reload on one node.
