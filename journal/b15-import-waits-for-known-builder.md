# B15: after a log election, an import waited for a builder that the cluster knew

Found by `test_promises_hold_through_operator_procedures`, which failed once in CI.

**Symptom.** With all builders down or paused, an import printed "Waiting for a builder" and staged nothing. Without a
log election since their last heartbeat, it staged its files as usual.

**Cause.** The plan [depends on a builder's memory](b15-import-plan-and-builder-memory.md). Only the log leader's table of
heartbeats held it, and a new leader's table is empty. In the test, a partial partition sometimes cuts the controllers off from the
leader, which then [yields](../docs/replicated-log.md#timing). Four of six runs of its first procedure showed that election and the wait.
With the fix, four of four passed with all log replicas paused for 1.5 s at that step.

**Fix.** The controller stores each builder's memory in its `Member` of the manifest. A member without a heartbeat counts
as a silent builder. The import waits only if no builder that may take a task has ever run. The fault test is unchanged.

**Tests.** `test_import_is_planned_after_a_log_election_while_the_builder_is_down`, `test_import_waits_for_the_first_builder`.

**Cost.** One scalar manifest field, which earlier releases keep without reading it.
