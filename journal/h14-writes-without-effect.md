# H14: stale and rejected writes were never trimmed

Found by an independent model tester, who replayed a change feed with `log.trim`. The log's disks
filled, and uploads got 507 permanently.

**Cause.** Such a write has an entry but no record. It filled no chunk, and trimming stopped at the
block of the last archived record.

**Fix.** A replica trims up to the first entry that an unarchived record needs, or up to the applied
one if there is none and the last block is closed. With `log.trim`, the leader also ends a chunk when
a snapshot covers an unarchived block. Snapshots count every entry's bytes and bound trimming anyway,
so this needs no new state, and also applies to disks that are already full.

A tester found that the first version refused searches during a store outage: the log's last record
could now be trimmed, and followers verify it. Replicas answer that request from the index
(`ArchiverStepTest.StalledArchiveReadsDelayNoLocalRead`).

**Twins.** Repeated idempotency keys are such entries too. Without `log.trim` every entry stays.

**Tests.** `ArchiverStepTest.RejectedWritesAreTrimmed` and `ArchivedBlockThatCanStillGrowIsNotTrimmed`.

**Cost.** At most one short chunk per snapshot, which is one in about 16. After a long run of such
writes, a restarted search node may need the store for recent records.
