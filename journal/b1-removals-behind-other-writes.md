# B1: bulk edits and relistings excluded removals

Found by an independent model tester.

**Bulk rule edits** of one key gave a third to a half of its suspensions and delistings 429, because the gateway had one
admission class and one memory share for both. Visibility writes over 24 KiB now have a class of their own, and 152 of
152 removals got 200. Test: `test_bulk_edits_leave_memory_for_removals_of_the_same_key`.

**Versioned relistings** filled the part of the version table that is kept for removals, which then got 507.
The leader now refuses relistings that add versions above 41.25M, like uploads. Test: `TableAdmissionTest`.

**A table that was full with its reserve** refused a removal that added a version. Dropping that version, or evicting
another, would let an older event undo a removal. Storing it regardless would let a mass removal exhaust every log replica.

From feature level 3 the removal applies, and raises the highest version of one of about a million hash buckets, 20 MB in
all. A write that is not a removal gets 507 unless it exceeds the version of its items' buckets, which expire like
other versions. So no older event undoes the removal, and no newer one is taken for stale. The cost is a 507 for
an unrelated item of the same bucket with a low version, for 7 days after the table was last full.
Test: `RemovalVersionTest.FullTableAdmitsRemovalsAndNoOlderWriteUndoesThem`.
