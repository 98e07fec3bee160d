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
4. The leader keeps a commit marker in the object store: its last committed entry and the voters. Polls do
   not end recovery without that entry, and a leader that lacks it exits. A sole voter always waits for the
   marker, and promotes a second one only once the marker covers the learner. This replaced a refusal of
   any growth from one replica, with which such a log could neither grow nor be replaced.

Rule 2 was first tried without discounting the blocked replica's answers. The model then shows two
removed replicas that recover with them.

**Open, as a trade-off: a fix would break P16 and P123.** Recovery can still end with an old member list if every member of that
list runs from an old image with an old `cluster.toml`, no current member reaches them, and none can read a marker that
is later than the images. Proof: let A, B and C be the voters at time T.

- In run 1, all three stop at T, and start a day later during an outage of the store. P16 requires the log to be
  available once all are up, and P123 forbids a write or search to wait for the store.
- In run 2, their machines are imaged at T. D and E replace B and C, and acknowledge a write. A day after T the three
  images start, cut off from the store, D and E. Only one current voter has lost data, so P12 forbids a log without
  that write.

In both runs A, B and C have the same disks, files and clocks, and receive the same messages. Any rule therefore acts
alike in both, and breaks a promise in one. Nothing that happens after T can help, because it reaches neither the
images nor anything that they can read: not a marker that membership changes wait for (which P13 also forbids), a
revocation, or a record on the removed machines. A lease that expires with the wall clock stops run 1 too.

Waiting for the marker at every full restart is the only rule that saves run 2. It fails
`RestartOfIntactReplicasNeedsNoStore`, and turns a power cut beside a slow store into an outage. We wait 2 s for the
store and then serve, unless a disk is empty or there is one voter. The second log's leaders exit once they read the
marker. See `KnownIssueRemovedReplicasFormALogDuringAStoreOutage`.

**The second log could pass the marker.** Its first election often takes the marker's term, and enough writes take its
index. It then seemed to hold the marked entry, kept running and replaced the marker. The first entry of a term and the
marker now name the leader's random incarnation, which summaries keep. Terms that an earlier release led or put into a
snapshot have none, and are compared as before. Tests: `OldDisksThatReachItsTermAndIndexAgainLackTheMarkedEntry` and
`LeaderStopsIfAnotherLeaderCommittedAnEntryWithItsId`. It costs 9 bytes per term.

**Test.** `consensus_membership_test.cc` has a test and `mutants.toml` a mutant for each rule.
`CommitMarkerTest` and `test_old_machine_image_of_a_former_sole_replica_forms_no_log` cover the marker's
storage. `simulate membership` grows and shrinks the log, with a bound on lost disks that follows the
voters. `spec/membership_history.pml` is new, and `spec/recovery.pml` checks growth from one voter.

**Cost.** A full restart waits for a log node that was written into `cluster.toml` by hand and never added:
it looks like a member that the old logs do not know, and the marker may lag. A node whose `node add` failed
does not block (`ConfiguredNodeThatNeverJoinedDoesNotBlockFullRestart`). With two of five replicas dead, both
must be removed before one is added. The leader makes one small read and write of the store every 2 s. During
an outage of the store, a full restart takes 2 s longer, and one with an empty disk or a sole replica waits.

An independent model tester then found that `node replace` waited without a reason when two of five
replicas were dead, because of rule 1. It now refuses and names the other dead replica.
`node add` also lists a replica in the log before it writes `cluster.toml`, so that a killed command
cannot block a restart through rule 2.

Another found that `node replace` of a sole replica added the new one and then failed, because a removal must
leave two voters. See [B19](b19-sole-log-replica.md).
That tester also showed that a marker with a bad sector never advanced again. The leader now replaces one
that stays unreadable for 10 s (`OnlyALastingReadErrorReplacesIt`). Other errors are [in the status](l1-marker-errors-in-status.md).
