# B9: The client could not repeat a job with a set, or send long rule lists

Found by an independent model tester, on real processes.

**Symptom.** A rerun got 409 for 24 hours, and 1,000 changes with long lists got 413 or 400.

**Cause.** The order of a set of strings depends on the process. Batches counted only changes.

**Fix.** Sets are sorted, together with their versions. A batch also ends at the list sizes that the log
always accepts.

**Tests.** `test_sets_are_sent_in_the_same_order_by_every_process`, `test_long_rule_lists_end_a_batch`.

**Cost.** A call with long lists takes more batches, each of which is atomic.

A later model tester showed that a set of `VisibilityChange` objects was not sorted. It is now.
Test: `test_sets_are_sent_in_the_same_order_by_every_process`.

**`saved_item_count` of a set**, found by an independent model tester, counted the sorted items. A caller that resumed from
it skipped removals. It now counts the leading items in the set's own order, and IDs are sorted as numbers.
Test: `test_saved_item_count_follows_the_order_of_a_set`.
