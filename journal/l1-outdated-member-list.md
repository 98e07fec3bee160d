# L1: recovery trusted the member list of a lost, old or partly copied log

Found by an independent model tester. After growth from three replicas to five beside a stopped
voter, growth from one replica, or the return of removed replicas, a minority of lost disks elected
a leader. The intact replicas then truncated their logs.

**Cause.** A recovering replica polled only the members that its own log names. The lost disks that
the present configuration tolerates can be a majority of an earlier one.

**Fix.** Four rules.

1. The leader promotes a learner that raises the tolerated losses only once every voter and demoted
   replica has stored the newest configuration. `kestrel node add` checks this before it writes
   anything.
2. Polls do not end recovery while a peer reports a later log, or while a log node of `cluster.toml`
   that the log never lists has not answered. Such a replica's own answers do not count either.
3. A replica never truncates its second newest configuration, which is always committed.
4. `kestrel node add` and `replace` refuse to give a sole replica a peer. An old image of its
   machine, with the old `cluster.toml`, would recover alone, and no rule on the other replicas can
   stop that.

Rule 2 was first tried without discounting the blocked replica's answers. The model then shows two
removed replicas that recover with them.

**Open.** Recovery can still end with an old member list if every member of that list runs with an
old disk, and none has a `cluster.toml` that names a later member. That takes removed replicas that
are started again, reused names, or a log that once had one or two voters. A member list in the
object store would close it, but then every full restart would need the store. See
`KnownIssueRemovedReplicas...` in `consensus_membership_test.cc`.

**Test.** `consensus_membership_test.cc` has a test and `mutants.toml` a mutant for each of rules 1
to 3, and `test_sole_log_replica_gets_no_peer` covers rule 4. `simulate membership` grows and
shrinks the log, with a bound on lost disks that follows the voters. `spec/membership_history.pml`
is new.

**Cost.** A full restart waits for a log node in `cluster.toml` that was never added. With two of
five replicas dead, both must be removed before one is added. A log of one replica grows only by
backup and restore.

An independent model tester then found that `node replace` waited without a reason when two of five
replicas were dead, because of rule 1. It now refuses and names the other dead replica.
`node add` also lists a replica in the log before it writes `cluster.toml`, so that a killed command
cannot block a restart through rule 2.
