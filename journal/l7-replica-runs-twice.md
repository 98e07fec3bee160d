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

The ranks were first kept only in memory, so both processes counted after every peer had restarted. They are
now in the `term` file. A replica ignores polls until the ranks that it knows are durable, and writes a rejoin
entry after them. Every recovery therefore leaves its rank on more disks than may be lost. An outranked
process also counts as an empty disk, since it lacks what the other acknowledged.

A tester's lead was confirmed: the earlier process always reached the limit first, so an empty duplicate
ended the intact replica. A process that has yet to copy the log now has the lower limit.

**Test.** `DuplicateProcessTest`, `RecoveryByPollWaitsUntilThePeersHaveStoredItsClaim`,
`EmptyDuplicateExitsBeforeTheIntactProcess`, and
`test_outdated_operator_directory_revokes_the_current_certificates` for the name.

**Cost.** About 30 bytes per replica in each message between replicas, and one `fdatasync` on each replica
for each start of any. A peer whose disk hangs now counts as silent for a restarted replica.
