# L10: an empty start of a dead replica lost writes without consent

Known from the manual, and shown on real processes by an independent model tester. Two of three
replicas started with empty disks and adopted the lagging third one's log.

**Cause.** A replica that has copied a peer's log looks like one that never lost its own.

**Fix.** A replica that finds its directory empty creates the file `erased`, and reports that in its
poll answers. It deletes the file before its recovery ends. While a majority of the voters have it,
only a forced recovery proceeds. The manual no longer advises an empty start.

In a new cluster the file is deleted once the store shows that the cluster is new and every member is
empty. The log is created only after every member has done so. A first version also waited for
replicas that are no members, and the simulation found that hang. A second one trusted the store
alone, and an independent model tester lost writes with the store and two volumes unmounted.

An empty disk beside an old image is detected by the [commit marker](l1-outdated-member-list.md), as is a
rollback of every disk: no log reaches the marker's entry, so recovery waits for `recover-log`.

**Open, impossible.** The loss stays silent if every lost write is later than the marker, which lags by 2 s,
or by the length of a store outage. Proof: let A, B and C be the voters, with C cut off. P17 and P123 require
A and B to acknowledge a write W without C or the store, so at that moment only their disks hold a trace of
it. In run 1, all processes then stop, A is erased and B gets its image from just before W. In run 2, they
stop just before W, and only A is erased. Every disk and the store are equal in both runs, so any rule acts
alike. Run 2 has lost one disk of three, and P16 requires it to serve. Run 1 therefore serves without W. It
has lost a majority of the disks, which P12 does not cover. See
`KnownIssueEmptyDiskBesideOldDiskLosesEntryAfterTheMarker`.

**Test.** `LogScenarioTest.MajorityOfEmptyDisksRecoversOnlyByForce` and
`MarkerRecoveryTest.EmptyDiskBesideOldDiskRecoversOnlyByForce`.

**Cost.** Two empty disks of three need `recover-log` even if the third is current. Every log
replica must reach the store when the cluster is created.
