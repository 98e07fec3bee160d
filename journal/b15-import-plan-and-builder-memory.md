# B15: an import sent recent images to the cold tier, or planned for an absent builder

Found by an independent model tester, on real processes.

**Symptom.** If a builder's memory set the hot partition limit, up to 69% of recent, distinct images became cold. After the
largest builder was removed, an import of identical vectors never committed.

**Cause.** The plan checks each hot partition against a build without scratch files, which is stricter than the
partition limit. It took every excess for identical vectors, dropped hot rows, and trained equally full partitions
again. The limit could also predate the builder. It also counted every builder that had sent a heartbeat within an hour.

**Fix.** The plan splits each partition that is too large, up to six levels deep, before it drops hot rows, and also with `--hot-partitions`. It counts only
builders that may take a task: the largest running one, or else the smallest silent one.

**First attempt.** It trained the root again with more partitions. A second tester showed that this does not divide one
dense style, so 63% of such images still became cold.

**Tests.** `test_similar_recent_images_stay_hot_with_a_small_builder`,
`test_distinct_recent_images_stay_hot_with_a_small_builder`,
`RecentRowsStayHotIfThePartitionLimitPrecedesTheBuilder`, `test_import_fits_the_builder_that_can_take_tasks`.

**Cost.** With such a builder, up to twice as many hot partitions.
