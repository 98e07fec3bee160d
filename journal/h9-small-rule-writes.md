# H9: Many small rule writes exceed a node's memory (open)

Found by an independent model tester, on real processes.

**Symptom.** Writes of 1,000 buyers each took a hot node of 100 MB to 137 MiB.

**Cause.** The rule budget gives small writes a higher limit, so that a merchant can still block a buyer. That
limit ignores the memory of indexes.

**Status.** Open, and no second fix was tried. A lower limit would refuse blocks once indexes have grown.

**Test.** `RuleBudgetTest.KnownIssueSmallWritesExceedTheFreeMemory`.
