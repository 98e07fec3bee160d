# W8: An old event beat a newer imported version

Found by an independent model tester, on real processes.

**Symptom.** Events of version 5 that preceded the commit overrode an import of version 10, so delisted and
deleted products were shown.

**Cause.** An import is older than every write, whatever the versions say.

**Fix.** The command compares its versions with each item's last versioned write, before and after it stages
them, and fails if one is lower. Once they are staged, the log answers 409 to a lower version until the import
ends. Files with lower versions than an earlier import's are refused too.

**Rejected.** Letting the import win: its rows precede the event's masks, which every index has applied.
Answering "stale" during the import: the event would be lost if the import were aborted.

**Test.** `test_lower_version_and_default_mode_do_not_override_a_bulk_import`.

**Cost.** The import fails until the feed has reached the snapshot, and a lagging consumer retries until the
commit.

**First attempt.** A second tester showed that a later import's higher version was not stored, and that a
stored one made the deletions and relistings stale which such an import cannot apply. Only a cluster's first
import may now have versions of products. The check also wrongly included the rules that
`--keep-existing-rules` omits.

**Unrelated deletions.** An independent model tester showed that one versioned deletion of any image or merchant refused
every import with a higher version of any product, for good. The check knew no rows, and so assumed that the deletion
masked one. If a deletion is older than an imported version, the command now reads the rows again and refuses only
one that it masks. Test: `test_only_a_deletion_of_imported_rows_conflicts_with_their_version`.

**Versions without their removal**, two more finds of that tester. `--overwrite` skipped every comparison, and so stored
the version of a suspension or deletion beside an older `PUT` that it did not undo. It now compares versions of other kinds.
An older `PUT` that arrived while delistings were sent had the same result, and made the command fail for good. The command
now checks before each write of versions, at the cost of one read of the log. Tests:
`test_overwrite_stores_no_version_of_a_suspension_that_it_does_not_apply`,
`test_conflict_that_arises_while_delistings_are_sent_can_be_resolved`.

**The remaining race.** A `PUT` between that check and the write still did this. The log cannot simply drop a mode's version beside older
rules, because an export holds both. From feature level 3 it rejects the write instead, as it does an outdated upload, and the command
checks again. For that, the override window also holds the versions of rules, modes and replacements, and a replacement's merchant. Only
a write that the imported version would supersede rejects it, so a current feed does not starve the import. Cost: about 20 bytes of the
window per such write. Tests: `ImportedVersionThatRacesWithOlderRulesLetsASuspensionApply`, `ImportedVersionRaceTest`.

**Older files after newer ones,** found by an independent model tester on real processes. An earlier import's version of an image's or merchant's
deletion was compared only with versions of its own kind. Older files restored the image, and the deletion's event was stale. The command now refuses a row
that such a deletion names, unless its product has a higher version or the files hold the deletion too. It costs one more read of the input in that case.
Test: `DeletionOfAnEarlierImportConflictsWithOlderFiles`.

**Open: the import and the feed wait for each other,** found by an independent model tester on real processes. The feed has applied an older deletion of a
product, and its newer `PUT` gets 409, because the merchant's mode is only in the refused files. Nothing is lost, and setting the mode through the API ends the wait.
No fix was tried: a refused import must change nothing, and an upload must have a mode. Test: `test_import_waits_for_feed.py`.
