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

**Open in 0.4.0, [fixed since](recovery-waits-for-marker.md): every fix breaks another promise.** Recovery can still end with an old member list if every member of that
list runs from an old image with an old `cluster.toml`, no current member reaches them, and none can read a marker that
is later than the images. See `KnownIssueRemovedReplicasFormALogDuringAStoreOutage`. Three promises conflict here:

1. If all replicas restart, the log is available once all are up (P16), and no write or search waits for the store (P123).
2. A write is kept, and a deleted image stays absent, while a majority of the replicas keeps its data (P12, P3).
3. Replicas can be replaced one at a time (P13).

Let A, B and C be the voters at time T, with any history. Take any recovery rule.

- In run 1, every machine loses power at T, and starts at T + d during an outage of the store. By 1, the cluster answers a
  search at some time t, while the outage lasts.
- In run 2, every machine is imaged at T and keeps running. By 3, D and E replace B and C. They acknowledge a deletion. The
  images start at T + d, cut off from the store, D and E until t. Of the voters A, D and E, only A has lost data.

Choose d longer than the replacements take. From T + d to t, the machines have the same disks, files and clocks in both
runs, and receive the same messages. They therefore answer the search in run 2 as well, with the deleted image, which breaks 2.
Nothing that happens after T reaches the images: not a marker that membership changes wait for, a revocation, or a record
on the removed machines. Gateways and search nodes cannot act as witnesses, because they are among the images.

So run 2 can be fixed only by giving up 1. An image knows its own history and how long it was stopped. We tried each as the
condition under which a full restart waits for the marker without a timeout, in `awaits_commit_marker`:

| Wait | Run 2 | Restarts that then need the store |
|---|---|---|
| Always | Fixed | All: `RestartOfIntactReplicasNeedsNoStore` fails |
| If the log holds a change of members | Not fixed: the images precede the first change | All after a change: `RestartAfterAReplacementAndALongStopNeedsNoStore` fails |
| If the last entry is older than a lease | Fixed, if replacements outlast the lease | All after a longer stop: the same test fails |

A lease also makes safety depend on the clocks of restored machines. None of these was kept: each turns a power cut
beside a slow store into an outage, whereas run 2 needs old images of all members, old files, a partition and an outage of the
store at once. We wait 2 s for the store and then serve, unless a disk is empty or there is one voter. The second log's leaders
exit once they read the marker, and the real log stays intact.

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
