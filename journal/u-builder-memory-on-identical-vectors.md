# U: a builder exceeds its memory on identical vectors

Suspected by an independent model tester. **Verdict: refuted on real processes.**

The tester's probe ran to its end at cc24da5, with 700,000 identical vectors and `node.memory_mb=64`. The rows
alone exceed that memory. Through the hot builds and the handoff, which wrote cold segments of about 60,000
rows, the builder's anonymous memory peaked at 46 MB. Its resident peak of 95 MB includes mapped files, which
the kernel can reclaim. `load_rows` counts rows against the budget whatever their vectors are.

## A partition far above its estimate

Found by an independent model tester: an import never finished on a small builder if one cold partition had three times the mean size. The stride of
the sample that divides a partition came from the task's estimate, so the sample itself exceeded the budget, in every attempt. The stride now doubles until
the sample fits, at the cost of reading the input again. Test: `PartitionFarAboveItsEstimateIsSampledWithinTheMemoryBudget`.
