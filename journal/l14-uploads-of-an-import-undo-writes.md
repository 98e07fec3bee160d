# L14: `import --as-uploads` undid acknowledged writes

Found by an independent model tester, on real processes.

**Symptom.** It restored deleted images and overwrote newer ones, and versions made the redelivered events
stale. Beside a pending bulk import, `--merchant-mode public` overrode that import's suspensions.

**Cause.** The rows were plain uploads. Imported modes were compared only with the live rules.

**Fix.** The command follows the log from its start, and skips each row whose image, product or merchant a
client has written. Each upload carries the position up to which it was checked. From feature level 3 the
log's override window also holds uploads and deletes, and the log rejects an upload that a later record
overrides, so no race remains. Of two imports, the one that started later wins, which also fences a stalled
run. The log refuses immediate imported state while a bulk import is pending.

**Compatibility.** The manual promised that these uploads replace or restore images with the same IDs, and
also that an import undoes no write. Both cannot hold for an image that a client wrote. The default now keeps
the write, and `--overwrite` gives the other result.

**Rejected.** A condition that no write at all has happened since the check: it would starve under load. A set
of all written IDs: it grows with the log, so the command instead keeps one flag for each of its own IDs.

**Tests.** `ImportedWriteTest.UploadIsRejectedIfAnUncheckedWriteOverridesARow`,
`tests/integration/test_import_conflicts.py`. Two older tests expected a deleted image to return; they now
expect that only with `--overwrite`.

**Cost.** A third read of the files, a read of the log per 40 million rows, and a confirmation before each
write. Log replicas copy each upload's image IDs into a window of 256 KiB. The command needs feature level 3.

**First attempt.** `--overwrite` skipped a row that it had saved within 24 hours, even if a client had deleted
it since. Also found: earlier releases did not mark their imported uploads, so these count as clients' writes
and are replaced only with `--overwrite`.

**Why that remainder has no fix.** Take two clusters of 0.3.0. In one, `--as-uploads` loads a row. In the other, a
client uploads the same row at the same time. `make_upload` and the gateway fill the same fields of `Write`, and a
record holds no identity of its sender, so both logs and archives have the same records. Only the idempotency table
differs: it holds a hash of a key that depends on the earlier files, for 25 hours. A later import must replace
the row in the first cluster and keep it in the second, and cannot tell which one it runs in. It keeps the row,
because that loses nothing, and prints the count.

**Later finds of an independent model tester.** In an idle cluster two runs had the same start position, and each
took the other for the later one. A run now starts with one manifest update. Test:
`test_later_import_wins_although_no_write_separates_the_starts`. Also, any other import made the command refuse all
versions of products, and "other" was judged by the rows alone. That refused harmless versions, and accepted the same
rows with other delistings. The command now compares each product with the earlier imports' records. Test:
`test_later_import_stores_no_version_that_keeps_the_state_of_an_earlier_one`. After a bulk import it still refuses every
`images` version, because only a pass over all row files could name that import's products.

**Moved images**, found by an independent model tester. A row that moved an image to a product or merchant that a
client had deleted was skipped, so the earlier import's image stayed under its old owner. In the order that the manual
promises, the row replaces that image and the client's write then deletes it. The command now sends such rows as an
imported deletion, which the log rejects if a client or a later import has written the image since the check. It
does so even if the ID is unknown, because the deletion must also beat a stalled earlier import and a bulk import.
An image that `--overwrite` restored with the same owner stays; the next plain run would otherwise delete it again.
Tests: `test_image_that_moves_to_a_deleted_owner_is_deleted`,
`ImportedWriteTest.DeletionIsRejectedIfAnUncheckedWriteNamesItsImage`. Cost: one log position per such row, and 8
bytes per row in the command.

## The complete rules

The manual gives the common cases. These complete them:

- The log cannot tell the `--as-uploads` of a release before 0.4.0 from a client's uploads, so their rows are skipped too.
- If a row is skipped for its product or merchant, an earlier import's image with that ID is deleted, unless `--overwrite` restored it with the same product and merchant.
- A row that the same input saved within 24 hours is sent again if another import has replaced it, or `--overwrite` must restore it.
- The deletion of an image or merchant spares the rows of a product with a higher version. A `PUT` whose version is not above the files' spares the rows of other products.
- The command refuses the `listing` version of a product that only an earlier import delists, and the `images` version of a product that another import uploaded.
  After a bulk import, that is any product. With `--overwrite`, versions are not compared with earlier ones of their type, which stay stored.
- Any rule, mode, delisting or version is refused while the bulk import is in progress. An export without images applies like `--as-uploads`.
- Each process reads all files three times, and the log once per 40 million rows.
