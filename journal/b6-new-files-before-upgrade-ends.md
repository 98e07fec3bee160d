# B6: Old hot nodes stop serving before the feature level rises

Found by an independent model tester.

**Symptom.** With a new controller and builder, a hot node of 0.2.0 lost its snapshot and could not load the next.

**Cause.** Builds were assigned whatever release the search nodes ran, and committed once one replica had loaded them.

**Fix.** No build of a tier is assigned while one of its running nodes reports an earlier release. That covers every
kind of job, not only format rebuilds. The status names the node.

**Test.** `TaskAssignerTest.BuildWaitsForASearchNodeOfAnEarlierRelease`, which the planner of 0.3.0 fails.

**Cost.** Builds wait for the upgrade, as they do in the documented procedure.
