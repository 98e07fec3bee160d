# H6: a log replica that was added again at another address never joined

Found by an independent model tester. `node remove` and `node add` under the same name waited until
the timeout.

**Cause.** The leader kept the address that the earlier process had reported, and a replica that is
no member sends nothing.

**Fix.** Adding a member replaces the address. The script in which nodes lose the log just after
growth from one replica no longer applies, because that growth is refused (L1).

**Test.** `test_log_replica_without_a_vote_is_reported_and_returns_at_another_address`.

**Cost.** None.

An added replica that moved with an empty disk had the same cause. An empty replica now polls every
log node in its `cluster.toml`. Test: `AddedReplicaWithAnEmptyDiskContactsItsPeersFirst`.

A node that was paused or cut off while every log replica was replaced never found the log, because it read
`cluster.toml` only once. While no leader answers, it now reads the log's addresses from that file every 2 s.
The voters in the store's commit marker would not do, because gateways have no access to the store. Test:
`test_log_discovery.py`.

Its expected-failure predecessor slept 4 s and then sent a write, which has a timeout of its own. No promise
bounds this time, and without the fix the node never recovers, so the test now polls for up to 20 s. In three
runs the node served 1.2 to 1.7 s after it resumed.

`ReplicaSetTest` covers a log client whose replica's host name [resolves to another replica first](h6-outdated-host-addresses.md).
