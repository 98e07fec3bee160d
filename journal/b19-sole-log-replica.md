# B19: a sole log replica could not be replaced

Found by an independent model tester.

**How it showed.** `node replace` of the only log replica added the new one and then failed. A first change only
refused it earlier.

**Cause.** A removal had to leave two voters, because nothing revealed the rollback of a sole voter's disk. The
[commit marker](l1-outdated-member-list.md) now does.

**Fix.** From feature level 3, a removal may leave one voter if the log had one before it had two. The log is then as
redundant as before. The rule reads the log's configurations, so an interrupted command can continue, and no sequence of
removals takes three voters to one. A disk of the old replica forms no log: one from before the addition waits for the
marker, which the promotion waited for, and a later one waits for the new replica. The command waits until the new
leader has the nodes' heartbeats, because they find it through the old replica.

**Tests.** `ReplacedSoleVoterFormsNoLogFromAnyPrefixOfItsLog`, `LogOfThreeVotersDoesNotShrinkToOne` and
`test_sole_log_replica_is_replaced`. The Spin models and the random simulation do not shrink a log to one voter.

**Cost.** The replacement needs the object store. While it runs, the failure of either replica stops the log.
