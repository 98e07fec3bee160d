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

**Open.** If an earlier release ran the recovered log and stored its index, those records have only the time check.
Once they are trimmed, the right one of two chunks cannot be chosen. A read could still fail if two listed chunks pass
that check and differ, as an independent model reviewer noted. That was written, but its upgrade tests did not finish
in time. Only a stale chunk that is the sole copy cannot be detected: nothing that remains contradicts it.
Test: `KnownIssueLostRecordMatchesTheIndexOfAnEarlierRelease`. Before
level 3, running nodes and deltas also compare only position and time, which repeat while log time stands still. They
receive records without some vectors, so the checksum does not carry over to them; that was not tried.

**Tests.** `ArchiverStepTest`, `ChainTest.IgnoresDeltasOfAnotherTermWithEqualPositionsAndTimes` and
`LogClientTest.FollowerStopsIfTheNextReplicaHasItsLastRecordInAnotherTerm`.

**Cost.** 2 to 5 bytes per record, and one small request when a node changes its replica.
