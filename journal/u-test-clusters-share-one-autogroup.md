# U: tests missed their time bounds beside a fault test

Found when a model repeated the tests on a loaded machine: both `test_partitions_move_to_an_added_node_and_off_a_drained_one`
cases failed with partial answers. The timeouts were spread over the whole run, and were not limited to the moves.

**Cause.** With `kernel.sched_autogroup_enabled=1`, Linux divides the CPUs among sessions first. Each node of a fault test has
its own session. All other clusters and all pytest workers shared one, and so had the CPU share of a single such node.

**Fix.** Under pytest, each `kestrel local` and each `kestrel serve` leads its own session. No limit or workload has changed.
Two runs of the same eight tests with time bounds shared 7 cores with two fault tests: five failed without the fix, and none with it.

**Test.** `test_nodes_run_outside_the_session_of_pytest` checks the sessions, not the timing.

**Cost.** If pytest dies without its teardown, a signal to its process group no longer ends these nodes.
