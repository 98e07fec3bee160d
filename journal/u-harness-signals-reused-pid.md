# U: the test harness killed processes of other tests

Found when a model repeated the tests on a loaded machine. In `test_promises_hold_through_operator_procedures`, a gateway
ended one second after its start, without a log line. In the same second, two starting nodes of another test run ended
with SIGKILL. So did a `kestrel node wait` at another time.

**Cause.** `LocalCluster.stop_cluster` ends `kestrel local`, which reaps its nodes, and then sends SIGKILL to each node's
process ID. Threads use such IDs too, and with `pid_max=32768` they wrapped around about once a minute. The signal could so
end any new process of another test. The same held for a node that had exited by itself. A private PID namespace with a
forced reuse showed the kill before the fix, and none after it. That this caused these failures is an inference: nothing recorded the sender.

**Fix.** A `Node` stores its process's start time, and the harness signals or waits for an ID only while that matches.
`kestrel local` itself signals only children that it has not reaped.

**Test.** `test_node_is_identified_by_its_pid_and_start_time`.
