# B1: bulk edits and relistings excluded removals

Found by an independent model tester.

**Bulk rule edits** of one key gave a third to a half of its suspensions and delistings 429, because the gateway had one
admission class and one memory share for both. Visibility writes over 24 KiB now have a class of their own, and 152 of
152 removals got 200. Test: `test_bulk_edits_leave_memory_for_removals_of_the_same_key`.

**Versioned relistings** filled the part of the version table that is kept for removals, which then got 507.
At first the leader refused relistings above 41.25M, like uploads. That broke the promised 44M, and the next fix
made it unnecessary, so it was undone. Test: `RelistingsFillTheTableWithoutExcludingARemoval`.

**A table that was full with its reserve** refused a removal that added a version. Dropping that version, or evicting
another, would let an older event undo a removal. Storing it regardless would let a mass removal exhaust every log replica.

From feature level 3 the removal applies, and raises the highest version of one of about a million hash buckets, 20 MB in
all. A write that is not a removal gets 507 unless it exceeds the version of its items' buckets, which expire like
other versions. So no older event undoes the removal, and no newer one is taken for stale. The cost is a 507 for
an unrelated item of the same bucket with a low version, for 7 days after the table was last full.
Test: `RemovalVersionTest.FullTableAdmitsRemovalsAndNoOlderWriteUndoesThem`.

**What differs from the manual of 0.3.0.** That promised 507 for every write that adds a version to a full table, and so an exact
answer for every saved one. With bounded memory, a log cannot both accept every removal and keep every version: there are
more sets of versions than states. An older write of such an item therefore gets 507 instead of `stale_ids`.
Test: `KnownIssueFullTableKeepsNoExactVersionOfARemoval`.
