# H1: A job that cannot commit waits forever

Found by independent model testers, with eight scripts.

**Symptom.** A built split, handoff, rebuild or import stayed in `loading` for good. Uploads then got 429, or were
acknowledged and never searchable, often with a healthy status.

**Cause.** A commit needed each output on a replica of its source, and nothing ended a job whose output those nodes
could not hold. The job excluded those that would have freed the space. Separately, an import trained again after
every handoff.

**Fix.** `planner/blocked_jobs.cc` has one rule: an output is refused if every running replica has lacked memory or
disk space for it for 12 s. Cold nodes now report a full disk.

- The job is cancelled, reported as `build_failing`, and retried after a backoff. A handoff halves its range and
  follows the due cold rewrites. A hot shortage requests a handoff of 1/8, 1/4, then 1/2 of the tier.
- The job commits instead if only that makes room: an import, or a rewrite whose source no replica can hold, also
  because all are dead. `kestrel import` waits until the partitions are loaded.
- Placement replaces a replica that refuses its partition. Cold replicas unload a source like hot ones.
- An import whose training a handoff has invalidated suspends handoffs, with an expiry, for the next training.

**Rejected parts of the prototype,** by reading. Cancelling after three task failures would discard a handoff's
finished builds in a store outage. Forcing the partitions of dead replicas on full nodes could exhaust the survivors'
memory, because a cold node loads any live segment. The exits for failing cold rewrites, outdated hot rewrites and
builder memory therefore stay, with their tests.

**Twins.** Joins now also end on a full disk. A refused cold job no longer holds a shared pool's admission.

**Tests.** `planner/liveness_test.cc` (`BlockedJobTest`, and seeded workloads with imports, two builder sizes, frozen
and lost nodes), `FullColdDiskTest`, `test_import_starts_beside_continuous_handoffs`. CI runs three seeds. The
planner of 0.3.0 fails the four scenarios of this bug and seed 0.

**Cost.** Discarded builds; images that become cold early; one cold replica fewer during such a swap; partial answers
between such an import's commit and its load.

## Loads that cancelled each other

Found by rerunning an independent model tester's script for this bug on a busy machine.

**Symptom.** On hot nodes of 96 MB, an import or ten splits stayed in `loading`. Each node cancelled over 1,000 loads in 100 s.

**Cause.** Eight concurrent loads held about 16 MB of log records. That lowered the index limit, so the node withdrew every staged
segment, which freed the records and admitted the same loads again. No refusal lasted 12 s, so the controller saw no blocked job.
Until [the reserve ignored bursts](h9-search-node-memory.md), the remembered peak had kept the loads from starting again.

**Fix.** Admission counts 8 MB for each running load. Each withdrawal adds a margin to the free memory that the segment's next load
needs within a minute, so a load either succeeds or is refused. A node reports a refusal only against the overhead that has lasted
for 30 s, which is the one that the controller plans with. Remembering the peak again was rejected: a burst of searches would
then block a job, and that starts a handoff.

**Tests.** `MemoryLimitTest.LoadsWhoseBuffersDoNotFitTogetherRunInTurn`, `LoadThatItsOwnBuffersCancel...` and `BurstDelaysALoad...`.

**Cost.** Fewer concurrent loads within 56 MB of the limit. A refusal that a new overhead causes is reported up to 30 s later.
