# L7: two processes under one name formed two majorities

Found by an independent model tester. A hung replica was started again at another address. When the
first process resumed, it elected a leader with a lagging peer. `kestrel node add` with an outdated
`cluster.toml` invited this, by reusing a member's name.

**Cause.** Consensus counts votes and acknowledgements by name, and assumed that a replica's earlier
process has ended.

**Fix.** `ProcessFence` ranks the processes of each name, and every message carries all ranks that
its sender knows. Messages of an outranked process are dropped. That process recovers again, and
exits if the other keeps outranking it. `kestrel node add` checks the name against the cluster's
members.

Two attempts failed in the simulation. An exit at the first outranking stopped healthy replicas in 4
of 400 seeds, and an exit at the second in 2 of 1,000. A late message of an ended process can
outrank its successor if the clock has stepped back.

**Open.** The ranks are not stored. If every other replica restarts while the newer process is cut
off and the older one answers, both count until they hear of each other. A fix needs a stored
format. See `DuplicateProcessTest.KnownIssue...`.

**Test.** `DuplicateProcessTest.SupersededProcessFormsNoSecondMajority`, and
`test_outdated_operator_directory_revokes_the_current_certificates` for the name.

**Cost.** About 30 bytes per replica in each message between replicas.
