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

## Uploads in a staged hot partition

Found by an independent model tester, on real processes.

**Symptom.** An import never committed, so searches stayed partial, if uploads made a staged hot partition too large for the builder.
So did one with `--hot-partitions` and too many identical vectors.

**Cause.** The plan counted only imported rows, nothing split a staged partition, and the option skipped the step that sends rows cold.

**Fix.** The plan also counts the uploads so far, against a build with scratch files, and takes that step with the option too. For
later uploads, the controller lets a hot build of the import split after it has exceeded the builder's memory. The children replace
the partition in the staged layout, and are replaced by it again if one is corrupt. This needs feature level 3.

**Rejected.** A snapshot without the uploads: a hot snapshot's rows and masks must end at one position.

**Limit.** If more identical vectors than a builder can hold reach one partition only after the plan, the build fails with `build_failing` until a
larger builder joins or the import is aborted, because handoffs wait for it.

**Tests.** `test_import_beside_uploads.py`, `ImportSplitsAHotPartitionThatExceedsTheBuilderAndRepeatsACorruptSplit`.

**Cost.** One failed build before such a split.
