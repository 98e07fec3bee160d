# H9: reset writes and accumulated rules exceeded memory limits

Found by an independent model tester.

**Writes whose connection was reset** took a gateway of 1,024 MB to 1,779 MB while the log stalled. Closing the
connection freed the write's share of memory and of the admission window, but the write stayed for 4 s. Both
now last until the handler responds. Test: `OverloadTest.WriteKeepsItsWindowAfterItsConnectionIsReset`.

**Accumulated rules** took every search node past its limit, because nothing bounded their total. The leader's
`RuleBudget` now answers 507 to a write that would take them past half of the memory that indexes leave on any
gateway or search node, or a sixth of its memory if that is more. A fixed sixth failed an existing test, whose rules take a
third. Writes in progress count. Small writes have a higher limit, and
those that add nothing always pass. Later fixes: [small writes](h9-small-rule-writes.md), [exact growth and new leaders](b18-shrinking-rule-change-is-refused.md).
Tests: `RuleBudgetTest`, `tests/integration/test_rule_memory.py`.

**A start needed 15 B more per buyer** than a running node, because it indexed all rules as one difference. It now
indexes them in parts of 4 MB, so rules that an earlier release accepted fit at a start if they fit afterwards.
