# B15: an import sent recent images to the cold tier, or planned for an absent builder

Found by an independent model tester, on real processes.

**Symptom.** If a builder's memory set the hot partition limit, up to 69% of recent, distinct images became cold. After the
largest builder was removed, an import of identical vectors never committed.

**Cause.** The plan checks each hot partition against a build without scratch files, which is stricter than the
partition limit. It took every excess for identical vectors, dropped hot rows, and trained equally full partitions
again. The limit could also predate the builder. It also counted every builder that had sent a heartbeat within an hour.

**Fix.** The plan tries up to three larger partition counts, which follow from the builder's memory, before it drops hot rows. It counts only builders that may
take a task: the largest running one, or else the smallest silent one.

**Tests.** `test_distinct_recent_images_stay_hot_with_a_small_builder`,
`RecentRowsStayHotIfThePartitionLimitPrecedesTheBuilder`, `test_import_fits_the_builder_that_can_take_tasks`.

**Cost.** With such a builder, half as many hot partitions again. With too many identical vectors, three more trainings.
