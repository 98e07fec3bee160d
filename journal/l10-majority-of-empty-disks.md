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

**Open.** One empty disk beside one that was restored from an old image cannot be detected. The
replicas are in the same state as if the write had never been made and one disk had been erased,
which must recover. See `KnownIssueEmptyDiskBesideOldDiskLosesCommittedEntry`.

**Test.** `LogScenarioTest.MajorityOfEmptyDisksRecoversOnlyByForce`.

**Cost.** Two empty disks of three need `recover-log` even if the third is current. Every log
replica must reach the store when the cluster is created.
