# B2: the status was healthy although a log replica had lost its vote

Found by an independent model tester. An abandoned `node replace` had removed a briefly silent
replica from the members. It ran on as ready, and the next failure stopped the log.

**Cause.** Health never compared the log nodes with the members.

**Fix.** A running log node that is neither a voter nor removed is a `node_not_ready` problem, whose
message names the remedy. That includes a drained one.

**Test.** `test_log_replica_without_a_vote_is_reported_and_returns_at_another_address`.

**Cost.** None.
