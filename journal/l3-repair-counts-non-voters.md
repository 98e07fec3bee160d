# L3: startup repair counted replicas that do not vote

Found by an independent model tester. A drained replica and a lagging voter let a replica with one
flipped bit cut its log, although the third voter held the entry. A peer that had missed a growth
lowered the threshold in the same way.

**Cause.** `StartupRepair` compared the number of all senders with the lowest voter count that
anyone reported.

**Fix.** Poll and vote requests carry the sender's configuration. The entries are given up only if
the most up-to-date intact peer could win an election among the intact peers, by its own
configuration, or if all other members are intact.

Three twins are fixed with it: a learner counted as a voter (suspected, and confirmed by the test);
half of four voters sufficed, although they may have missed a removal; and any leader sufficed, even
one of a term before the damaged log's last entry.

**Test.** `OutdatedPeerTest` in `tests/simulation/outdated_peer_test.cc`. The deposed leader has no
test of its own.

**Cost.** With four voters, three must be intact. Peers of earlier releases send no configuration,
so they suffice only if one leads or is as up to date.
