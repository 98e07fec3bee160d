# H5: A stuck or unreachable node still sends heartbeats

Found by an independent model tester.

**Symptom.** A builder without the store or with a frozen disk kept its task. A cold node with a frozen disk stopped
all rewrites, and a full stderr pipe stopped the active controller. `node replace` accepted nodes behind a firewall.
The status was mostly healthy.

**Cause.** Heartbeats come from their own thread, and proved only that this thread and one outgoing connection worked.

**Fix.**

- Every node probes its disk and its log output, and the controller and search nodes time their main loops. After
  20 s without progress the heartbeat names the component, and the log leader no longer resets its age. The existing
  failover applies, and the status gives the reason.
- A builder loses its tasks after 10 s with a store error while another builder has none.
  [Later finds](h5-store-errors-by-progress.md) refined that rule.
- Gateways report the search nodes that answer no probe for 3 s. One that every ready gateway lists is not ready,
  nor are its segments. `node replace` waits until a new search node has been ready for 6 s.
- The 15-minute rule for stalled loads now also covers staged segments.

**Failed attempt.** With only the gateways' report, `node replace` of a small cluster still finished before it came.
Excluding an idle builder with a store error kept that error from being cleared, as a second tester showed. The 10 s
now count only while the builder has a task.
Two controllers with stalled disks each took the other for silent, and took control in turn. A stalled one now leaves
control to a stalled one that is still connected (`StalledControllerReplacesAStalledOneOnlyAfterItsExit`).

**A change of the log leader** reset a stalled node's age, as an independent model tester suspected. The node got new work for 3 s, and was never
replaced if leaders changed more often than `controller.node_timeout_s`. A stalled heartbeat now never shortens the silence that a controller has
observed (`LeaderChangeDoesNotResetTheSilenceOfAStalledNode`). A change of the controller resets nothing, because the leader holds the age and standbys observe it too.
Another tester showed that each election also made the status healthy for 3 s, and let `kestrel node wait` succeed. The leader now reports a stalled node as
not ready at any age (`StalledNodeIsNotReadyAtTheStartOfATerm`).
A third found that `/readyz` at `node.probe_address` stayed 200. It now follows the stall, and fails 20 s after the last heartbeat if that thread blocks too
(`test_standby_replaces_a_controller_whose_output_is_blocked`).

**Twins.** Log replicas and gateways use the same probe, so the status shows them too.

**Tests.** `test_stuck_jobs.py`, `NodeReadinessTest`, `ReachabilityTableTest`, `TaskAssignerTest`, `StalledLoadTest`.
No test in the project freezes a disk; the testers' scripts do.

**Cost.** One thread and one `utimensat` per second in each node; 6 s for each replaced search node.
