# An entry that no replica could read blocked new replicas and trimming

**How it was known.** Two expected failures of 0.4.0: [an erased replica never joined](u-entry-corrupt-on-every-replica.md), and
a replica whose first entry was corrupt stopped trimming if an earlier chunk of that block was lost.

| Option | Verdict |
|---|---|
| Each replica skips an entry that no peer sends | Rejected. Its log would begin after records that nothing shows to be archived |
| `recover-log` makes running replicas skip it at once | Rejected. A chunk that meets the corrupt entry is never written, so up to a chunk of readable records would go too |
| The leader's archiver decides | **Chosen** |

The archiver reads all records up to the end of the entry's block back from the archive, compares them with the index, and
writes those that are missing and readable. That includes the start of the damaged block. If nothing is missing and every voter has
answered that it lacks the entry, the log begins after it. A silent voter may hold a copy, so it prevents that. Otherwise an operator
must accept the loss. The acceptance lasts a minute, because one bad sector holds several entries, which are found one at a time.

The new first index is stored, or a restart would bring the blockage back. Followers need no new rule: they already give up an entry
that precedes a peer's log. An empty `INDEX.damaged` records that the segment must be renamed instead of deleted. Copying the
segment at once would fail on the same read error.

For trimming, the readable end of a partial block shows its own positions. Each earlier local entry may hold one more record, so
exactly those are required in the archive. Requiring only the readable ones would delete the only copy after a transient read error.

**Cost.** Without `log.trim`, passing an entry reads the earlier archive once, and new replicas then depend on the store for those records.
Readable records between two corrupt entries of one block cannot be derived, and are lost unless they are archived.

**Tests.** `UnreadableEntryTest`, `EntryThatNoReplicaCanReadDoesNotBlockAnErasedReplica`, `TrimmingPassesACorruptFirstEntryAfterALostChunk`,
`TrimmingWaitsForTheRecordOfACorruptFirstEntry` and `test_unreadable_log_entry.py`.

## An entry without a record needed an operator

The last check of `test_unarchived_entry_is_given_up_only_by_an_operator`, a gap of exactly one record on every replica, timed out in three of five runs.
The first guess was a loss of further records. The failing runs had no gap at all. Two controllers had each proposed a first manifest, so
entries 3 and 4 both had 974 bytes, and entry 4 had been rejected. The test corrupted the largest entry, and a tie chose entry 4.

That showed two faults.

- The log could not read a block past such an entry, and asked an operator to accept a loss, although its index lists the entry as one without a record.
  The reader now omits it, so the block is served and archived, and the entry is abandoned without an operator (`UnreadableEntryOfARejectedCommandNeedsNoOperator`).
- The test now finds the accepted manifest by its content. Its checks are unchanged.

The index does not list entries without a command, such as a leader's first. One of those within a block still needs the operator, and loses nothing.
