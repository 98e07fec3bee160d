# L8: a forced recovery destroyed what intact disks held

Found by an independent model tester. `kestrel recover-log --accept-data-loss` lost all writes since
the snapshot when one old segment was missing, replaced three intact logs when run on two empty
replicas of five, and lost an imported catalog when the survivor had missed a rebuild.

**Cause.** `Storage::discard_gap` deleted every segment for a gap below the snapshot. Nothing
checked for a majority or a non-empty log. Garbage collection deleted files that a lagging replica's
manifest still named.

**Fix.** A gap that the snapshot covers drops only the entries before its end, also inside a segment
and without force. The command refuses a minority, or only empty replicas, before it tells any
replica, and no replica ends a forced recovery with an empty log.

Garbage collection keeps every build that a lagging voter or demoted replica may know. A first
version stopped collecting altogether, and an independent model tester showed the store growing
without a bound beside one dead replica.

**Test.** `StorageTest.DiscardingGapBelowSnapshotKeepsLaterEntries`,
`test_segment_that_every_replica_lost_needs_forced_recovery`, and two tests in
`test_operator_guards.py`.

**Cost.** While a log replica is down, the store keeps the files that existed when it stopped, and
once more those at a later election of the log's leader or of a controller.

**A second regression.** The store still grew while writes continued. One bound served all replicas, and it
rose whenever a running replica's heartbeat was behind the newest position, which it always is under writes.
The rule is now stated for each replica and build: a build stays while a replica may know it, but has not
reported the position at which it was first seen to be unneeded. That needs no wait for heartbeats, and also
covers a running replica that always lags. Tests: `LaggingLogReplicaTest` and
`test_builds_after_the_death_of_a_log_replica_are_collected`.

**Two gaps in one segment.** An independent model tester flipped two bits in old entries of the segment that holds the
snapshot's last entry, and a forced recovery again lost every write since the snapshot. The split after the first gap copied
entries only up to the second one, and the original was then deleted. It now copies all remaining bytes, so each later gap is
repaired or given up by itself. Test: `DiscardingSeveralGapsOfASegmentKeepsLaterEntries`.

**A log that begins within an index block.** An independent model tester flipped a bit in an archived entry just below the
snapshot. After the forced recovery, the rest of that block, including up to 1 MiB of new writes, counted as trimmed: it was never
archived, and unreadable after a restart. Records were derived only from a block's first entry. They are now also counted back
from its last record, and no longer count as trimmed. Ending a block at each new term was rejected,
because it saves only the new writes. Cost: one read of up to 1 MiB each time that the log's first entry changes.
Test: `RecordsAfterTheLostStartOfABlockAreServedAndArchived`.

The first attempt read those records only if the archive had a gap. A further tester showed that chunks of the history that was
given up hide the gap, so `log.trim` deleted the only copy. Test: `ChunksThatWereGivenUpDoNotStandForAPartlyTrimmedBlock`.

**Restored times in such a block.** An independent model tester restored a backup with future times. A record is never earlier
than its predecessor, and that one was in the trimmed part of the block. The remaining records got their entries' times, so the
archiver replaced intact chunks, or, while the clock was still behind, counted the growing block as lost. The index block now stores
the restored time. For a block that an earlier release began, the block's last time or the nearest archived record gives it. Cost: 3 bytes per block, and a read of the
archive for such an earlier block. Test: `RestoredTimeTest`.

The first attempt read only the predecessor. Another tester removed its chunk, and the archiver replaced the later, intact chunks.
**Open:** if every chunk with an advanced time of such an earlier block is absent, nothing holds that time. The entries' times then
apply, and conflict with those chunks if they are copied back. Counting the records as lost instead would lose acknowledged writes
of clusters that were never restored, whose blocks look the same. Test: `KnownIssueLostChunkHoldsTheOnlyRestoredTime`.

**A read error in such a block.** The same tester read that the archiver then counted the whole block as trimmed, and so as archived.
Beside chunks of the history that was given up, one failed read let `log.trim` delete the only copy. Trimming now waits
while that block is unreadable, unless the archive returns its records, and the archiver goes back to it once it is readable. Failing the
whole step was rejected: a lasting error would stop archiving and its reports. Tests: `ReadErrorInAPartlyTrimmedBlockDoesNotCountItAsArchived` and
`TrimmingPassesAnArchivedPartialBlockThatStaysUnreadable`.

**Open, caused by that fix, not attempted.** An independent model tester also removed a chunk in the trimmed part of the unreadable block.
`is_first_block_archived` checks the whole block, so trimming stops until the entry or the chunk is repaired. No record is lost by it, so the
fix stays. Test: `KnownIssueLostChunkBeforeACorruptFirstEntryStopsTrimming`.
