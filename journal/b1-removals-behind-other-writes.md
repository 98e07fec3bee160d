# B1: bulk edits and relistings excluded removals

Found by an independent model tester.

**Bulk rule edits** of one key gave a third to a half of its suspensions and delistings 429, because the gateway had one
admission class and one memory share for both. Visibility writes over 24 KiB now have a class of their own, and 152 of
152 removals got 200. Test: `test_bulk_edits_leave_memory_for_removals_of_the_same_key`.

**Versioned relistings** filled the part of the version table that is kept for removals, which then got 507.
The leader now refuses relistings that add versions above 41.25M, like uploads. Test: `TableAdmissionTest`.

**Open.** If removals, rules or an import fill the other 2.75M too, a removal that adds a version gets 507. One
without a version always works. Applying it without storing the version, or evicting another, would let an
older event undo a removal. Test: `TableAdmissionTest.KnownIssueRemovalsThatFillTheVersionTableExcludeVersionedRemovals`.
