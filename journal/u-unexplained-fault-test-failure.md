# U: one unexplained failure of a fault test

**Verdict: not reproduced, and not refuted.** It cannot have an expected-failure test, because no trigger is
known.

`test_replacements_and_rule_changes_while_nodes_cannot_reach_the_log[cold]` failed once at a386c6b, beside two
builds. Its output was lost, so the failed assertion is unknown. An independent model tester ran it 217 times
at 4a3cfa1, and the same checker over 135,955 searches with repeated partitions, without a violation. It
passed 30 more runs at cc24da5 beside builds and other clusters.

The test stays in CI unchanged.
