# W22: `--as-uploads` removed images that a late deletion had spared

Found by two independent model testers, on real processes. It arose from two fixes together:
[W21](w21-late-deletion.md) and the imported deletions of [L14](l14-uploads-of-an-import-undo-writes.md).

**Symptom.** After a merchant's deletion with version 12, a later import deleted the products with version 13 that it had
kept. Such a deletion during an import also dropped all rows that were not sent yet.

**Cause.** `RowOverrides` took every deletion for unconditional.

**Fix.** It honors the kept products, and compares a deletion's version with the one that the log stores for the row's product.
The log also indexes an imported upload under its product's version, because it can arrive between the gateway's lookup
of a deletion's products and the deletion itself.

**Tests.** `test_later_import_spares_the_products_that_a_late_deletion_kept`,
`test_deletion_with_a_lower_version_spares_the_rows_that_are_not_sent_yet`,
`DeletionSparesAnImportedUploadThatFollowsTheLookupOfItsProducts`.

**Cost.** One version lookup per imported upload's image, and index entries like those of a `PUT` if it has one.

**First attempt.** It took the version from the files. A third tester showed that the next import, which has none, skipped or
deleted the spared rows, and that `--overwrite` spared only the unsent rows of a product with a lower stored version
(`test_deletion_is_compared_with_the_stored_version_during_an_overwrite`). A bulk import lost such rows, and is now refused.
The second test above covers the other two.

A fourth tester showed that the versions of a bulk import were still ignored. Those of the committed one now count too
(`test_deletion_is_compared_with_the_versions_of_the_bulk_import`). A fifth showed that the filter kept expired versions, which
restored deleted images (`test_expired_version_restores_no_deleted_image`), and missed a bulk import that committed during its run.

## An image that the files have moved

Found by an independent model tester, on real processes.

**Symptom.** An image stayed in its old product, and was deleted with it. The feed's move was stale.

**Cause.** A `PUT` overrides the row of each of its images. If the files had moved that image to another product, the import
dropped the row and still stored that product's version.

**Fix.** It depends on when the `PUT` arrives.

| Arrival | Result |
|---|---|
| Before the versions are written | `VersionConflicts` refuses the import until the cluster has received the version of the row's product. It does so if the `PUT` is below that version, or not above the files' version of its own product |
| While a bulk import has staged them | From feature level 3, an equal version gets 409, as a lower one did. The log does not know the files' rows, so it cannot tell a harmless repetition |
| Between two writes of versions by `--as-uploads` | A refusal would be too late, so `UploadFilter` sends the row |
| Afterwards | It is stale |

The check collects up to 7M images of such `PUT` requests, reads the input, and keeps one moved image per product.

**Rejected.** Sending every row whose product has a higher version than the `PUT`: with one sequence per product, that would undo a
client's later move.

**Limit.** If the files have no version of the old product, a `PUT` after the check applies and takes the image. So it does
without any import when it arrives after the move, which is why [a feed](../docs/writes.md#change-feed) must keep an image with one product.
The log cannot refuse that `PUT`: with one sequence per product, the same bytes are a client's later move. Test: `test_move_after_import.py`.

**First attempt.** A second tester showed four gaps. A `PUT` that arrived while delistings were sent was not checked, so the check now runs again
before the first version. An image that the files had moved to a since deleted product stayed in its old one, and is now deleted. The check
refused a move that a later upload had made, or that only a replaced row showed, and now takes an image's last write and newest row.

**Tests.** `test_import_of_moved_images.py`, `ReplacementConflictsWithAMoveOfItsImageUntilTheFeedHasCaughtUp`.

**Cost.** Up to 700 MB, and a read of the input per 7M images of older `PUT` requests. A feed that repeats the snapshot's own events
during a bulk import retries them until the commit.

**Open: an image that moved and was then deleted,** found by an independent model tester on real processes, also in release 0.3.0. The files have the old
product's own version and no row of the image, so nothing shows the move, and both of its events are stale. No fix was tried, for lack of time. Refusing
every image of such a `PUT` that has no row would also refuse files that are partial, or that reflect a deletion without a version.
Test: `test_image_that_moved_and_was_deleted_before_the_snapshot_is_absent`.
