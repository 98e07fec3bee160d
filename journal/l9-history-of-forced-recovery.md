# L9: the history that a forced recovery gave up returned

Found by independent model testers. A cut-off replica overwrote the recovered log's chunks; old chunks
were served, backed up and built into segments; running nodes and deltas kept lost writes, above all
while log time stood still.

**Cause.** Records were identified by position and time, and both can repeat. Any replica overruled
any chunk. A follower compared its last record only after 500 ms of silence.

**Fix.** A forced recovery never repeats a term, so from feature level 3 on a record has its entry's.

- The record index keeps the terms of trimmed records too. A replica serves an archived record only
  if its term and time fit the index, so stale chunks need not be found before they are read.
- New chunks are created without replacing an object. Only a replica in contact with a leader
  rewrites a chunk, and never one with a later term than its own.
- The leader does not wait for the end of a stale chunk that lies beyond its log.
- A chunk whose records are not consecutive is not written, in a backup either.
- A follower compares position, time and term before it applies a batch from another replica, or one
  that arrives after a gap. Deltas and mask checkpoints store the term, in version 2.

The controller's part of this bug, which deleted live files, has its own fix in the garbage collector.

**Before level 3.** Older replicas must derive equal records, so these have no term. The index keeps a 32-bit
checksum of each instead, which covers a forced recovery during an upgrade. That costs 4 bytes per record until the
level rises. Test: `RecordWithoutATermIsIdentifiedByItsChecksum`.

Running nodes and deltas compare only position and time before level 3, and both repeated while log time stood still.
They receive records without some vectors, so the checksum cannot serve them. The first entry after a forced recovery now
advances a standing log time by 1 to 1,000 ms. Entries carry their time, so earlier releases apply this alike. The step
follows the random term, so two recoveries of the same log repeat it once in 1,000 times.
Restored records from the future also hold the records' time, though not the log's. The first command then steps past
them, which ages images early. Tests: `ForcedRecoveryRepeatsNoLostTimeWhileLogTimeStandsStill` and
`ForcedRecoveryDuringAnUpgradeDoesNotRepeatTheTimeOfARestoredRecord`. A leader of an earlier release takes no step.

**An index of an earlier release** has only the time check, and a reader took the first of two chunks that passed it, as
an independent model reviewer noted. It now compares records without a term with every listed chunk that overlaps them,
and fails at the first difference. The archiver replaces the wrong chunk if it has the records, and otherwise reports both.
This reads overlapping chunks again for each MiB, and one with an I/O error fails the read. Test: `EarlierReleaseArchiveTest`.

**Open, impossible.** A stale chunk that is the only copy of trimmed records is served, if an earlier release stored the
index. Take two runs under that release that differ only in which of two deletions at one position and time a forced
recovery kept, and in which the same chunk remains. Index, log and store are equal in both, and one of them must serve
the chunk. Test: `KnownIssueLostRecordMatchesTheIndexOfAnEarlierRelease`.

**Tests.** `ArchiverStepTest`, `ChainTest.IgnoresDeltasOfAnotherTermWithEqualPositionsAndTimes` and
`LogClientTest.FollowerStopsIfTheNextReplicaHasItsLastRecordInAnotherTerm`.

**Cost.** 2 to 5 bytes per record, and one small request when a node changes its replica.
