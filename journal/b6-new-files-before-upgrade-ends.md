# B6: Old hot nodes stop serving before the feature level rises

Found by an independent model tester.

**Symptom.** With a new controller and builder, a hot node of 0.2.0 lost its snapshot and could not load the next.

**Cause.** Builds were assigned whatever release the search nodes ran, and committed once one replica had loaded them.

**Fix.** No build of a tier is assigned while one of its running nodes reports an earlier release. That covers every
kind of job, not only format rebuilds. The status names the node.

**Failed attempts.** With that check only in the controller, a second tester showed that a controller of 0.2.0 still
gave a new builder the task. A builder cannot repeat the check, because its certificate may not read the cluster's
status. It instead starts no build at feature level 1, the only level that admits nodes without the current formats.

**Tests.** `test_builds_wait_until_no_node_of_an_older_format_can_run`, and
`TaskAssignerTest.BuildWaitsForASearchNodeOfAnEarlierRelease`, which the planner of 0.3.0 fails.

**Cost.** Builds wait for the upgrade, as they do in the documented procedure.
