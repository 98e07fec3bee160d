# H16: A backup that is restored on smaller nodes never serves

Found by an independent model tester.

**Symptom.** A restored partition exceeded every new node. Its split stayed in `loading` beside empty nodes.

**Cause.** The children of a split load only on the parent's replicas, and the commit needed each of them ready.

**Fix.** Two rules of [H1](h1-blocked-jobs.md): a rewrite commits if no replica can hold its source, and placement
replaces a replica that refuses its partition. Both apply to both tiers, and neither moves the watermark.

**Test.** `BlockedJobTest.RestoreOnSmallerNodesServesEveryPartition`, which the planner of 0.3.0 fails.

**Cost.** Each rule waits for 12 s of refusal.
