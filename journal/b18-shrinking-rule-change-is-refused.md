# B18: A change that shrinks the rules can get 507 (open)

Found by an independent model tester, on real processes.

**Symptom.** Near the limit of the rules' memory, one change that revoked 100,000 buyers and approved 90,000
got 507.

**Cause.** The budget that the fix of H9 added counts every listed addition, and no removal.

**Status.** Open, and no fix was tried. The exact growth needs a lookup of each item, which must not run where
it delays other writes. The budget stays, because without it the rules exhausted every search node.

**Test.** `RuleBudgetTest.KnownIssueChangeThatRemovesMoreThanItAddsIsRefused`.
