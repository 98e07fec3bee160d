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

**Open, not attempted.** A `PUT` overrides the row of each of its images. If the files have moved that image to a product with a
higher version, the import skips the row and stores that version, so the feed's own move is stale. `VersionConflicts` could refuse
this as it does for deletions, but must first restrict the images of all `PUT` requests to those of the input, to bound its memory.
Test: `test_import_beside_older_put.py`.
