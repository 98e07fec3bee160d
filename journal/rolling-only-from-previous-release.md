# Rolling upgrades only from the previous release

**Problem.** Release 0.4.0 ran beside processes of 0.2.0 and 0.3.0. Release 0.2.0 offers no feature level in its handshake, so a guard told it from 0.1.0 by
the contents of its requests. The planner, the builder and the manifest's encoder each had branches for levels below 3. No test in `make test` ran those releases.

| Option | Verdict |
|---|---|
| Keep them, and add level 4 | Rejected: every change to the search protocol would need checks against three older releases |
| Delete every check of a level below 3 | Impossible: replicas replay stored commands, and must reproduce their outcomes |
| Refuse processes below level 3, and raise an old log to that level before planning | **Chosen** |

**The rule.** A level waits for silent nodes, because one of them might run an older release. That reason does not hold for level 3, since every process refuses peers below it.
So the leader supports level 3 unconditionally, and a controller raises an older log to it in an update of its own. A dead search node of a 0.2.0 cluster no longer blocks builds.

**Deleted.** `ReleaseGuard`, the writer of elided manifests, the search node's check of 0.1.0's gateways, and six checks of levels in the planner and the builder. With them went three tests of
waits that no longer exist: `PoolSizesWaitForTheirFeatureLevel`, `NothingJoinsDuringAnUpgrade` and `test_builds_wait_until_no_node_of_an_older_format_can_run`.

**Kept.** Every reader, the log's rules for levels 0 to 3, and the checks of writes, exports and imports. Those can run between a full restart and the controller's first update.

**Cost.** A cluster of 0.2.0 or 0.3.0 needs a full restart, or two rolling upgrades.
