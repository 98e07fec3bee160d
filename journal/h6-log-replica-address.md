# H6: a log replica that was added again at another address never joined

Found by an independent model tester. `node remove` and `node add` under the same name waited until
the timeout.

**Cause.** The leader kept the address that the earlier process had reported, and a replica that is
no member sends nothing.

**Fix.** Adding a member replaces the address. The script in which nodes lose the log just after
growth from one replica no longer applies, because that growth is refused (L1).

**Test.** `test_log_replica_without_a_vote_is_reported_and_returns_at_another_address`.

**Cost.** None.
