# A late deletion of a merchant is a scan

Three known issues of release 0.4.0 came from the list of products that [such a deletion kept](w21-late-deletion.md).

| Issue | How it was known |
|---|---|
| Over 100,000 kept products or read images got 409 | `KnownIssueDeletionCannotKeepOver100000Products` |
| Each list stayed in every log replica's index for good, and in search nodes for 32,768 positions: 0.8 MB outside every budget | `KnownIssueKeptProductsStayInMemory`, `KnownIssueLateDeletionsAreRetainedBeyondTheMemoryLimit` |
| A kept product kept [its later uploads without a version](u-deletion-spares-later-upload.md) | `KnownIssueImportedVersionSparesALaterUploadWithoutAVersion` |

## The rule

From feature level 4, a deletion spares an image exactly if the write that saved its current copy had a higher version.
A deletion that no such write precedes is one merchant mask, as before. Otherwise the gateway lists the merchant's images, and the log
turns each page into an ordinary deletion of images. No index format changed, and search nodes needed no new code.

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Store the version first, as a fence, and page afterwards | Rejected. A retry without its key is then stale and gets 200 while images remain, unless the log also records unfinished deletions, in backups and exports too. The key's stored position would precede the pages. An upload between the fence and the reply would survive with a lower position than the reply's |
| Store the version and the key last, and let the log track uploads meanwhile | Chosen. Every reply keeps its old meaning, and the scan is state that the log may drop at any time |
| Return a cursor to the client | Rejected: a client of 0.4.0 would ignore it. Without any cursor, a merchant with more spared images than one request can read would never finish, so the log holds it |
| End only when no upload has followed the last page | Rejected: one client that uploads in a loop would prevent that. Each attempt of the deletion deletes up to 1,000 such images itself |
| Refuse the merchant's uploads during the scan | Rejected: an abandoned deletion would block them |
| Check pages against the window of overrides that imports use | Rejected by calculation: it holds 256 KiB, which 30 to 50 of the scan's own pages would fill |
| List the spared images as `stale_indexes` | Rejected: 4 B for each in the log's index would be the old defect again. One bit for each, only in pages that delete something, is at most 125 B per record |
| Masks with ranges of products or positions | Rejected: each would read all of the merchant's rows on every node, and both indexes would change |

## What the pages do not cover

- **A later bulk import.** Its rows are older than every write, and no page could name them. The last record therefore makes builders
  drop the merchant's imported rows, if no import has committed yet (`test_later_import_does_not_undo_the_deletion`).
- **A pending one.** No read finds its rows, and its builds may have passed the position. The deletion gets 409 until the import ends.
- **`--as-uploads` after the versions have expired.** Without the list, it would have deleted the spared images. It now compares the version
  that a product had at the time of the deletion (`FinishedScanSparesWhatItSparedWhenItApplied`).

## Uploads without a version

Each generation of the replacement index stores a position that bounds the images of its unindexed versions: the last imported one for a bulk
import, and otherwise that of the import's record, of the evicted `PUT`, or of the upgrade. A position in each version would be exact, but takes 26 B instead of 18 for 44M entries.

My first rule still spared an indexed image that was uploaded again without a version. A bulk-imported image and one imported as an upload
would then have differed. Such an upload now removes its entry. That costs nothing in a cluster without versions. Beside a full index of 16M random IDs it took 21 to 25 us
per image on the consensus thread, so each generation got a Bloom filter of 2 MB, which left 1.4 us. Ascending IDs went from under 0.1 us to 0.9 us. These
are single measurements on a busy machine.

## Defects of the first version

An independent model tester found these on real processes.

| Defect | Fix |
|---|---|
| Over 1,000 uploads during a scan rewound it. That moved another version's scan past uploads that it had not seen, so a 200 left an image. With 5,000 uploads a second, no 200 came in 48 s | The log deletes such uploads in batches, at each attempt. Only the oldest tracked upload rewinds scans, which keeps log order. That deletion now takes 2.5 s, as without the uploads. The log's index holds 8 B for each image that is deleted this way |
| Imports took a page for a client's deletion of images. They skipped that image under another merchant, and missed the conflict of a moved one | Imports ignore pages, and read only the last record |

The simulation had missed the first, because no run has 1,000 uploads. It now takes the same path with one.

**Limit.** An image that was uploaded again without a version before the upgrade stays in the index, because a snapshot of level 3 does not show that upload.
Test: `VersionSparesAnImageThatWasUploadedAgainBeforeTheUpgrade`.

## A restore inside a scan

One restore check of the operations campaign reported 15 `overstated_coverage`. The backup's position lay between the pages of a deletion and its last record.
`restore --to-position` reproduces that without any timing (`test_restore_of_an_unfinished_deletion_has_its_pages_until_a_retry`).

The product was right. The restored cluster has the original's state at that position, in which the deletion has no 200 and has only removed images.
It has no scan, version or key, so a retry does the whole deletion. The checker allowed the missing images only up to the position of the deletion's last record. The restored log
gives that position to another record, after which the checker expected the images back. That window now has no end if the deletion ends after the backup.

## Cost

Measured once on a 32-core machine at a load average of 70, with 400,000 imported images in one partition of each tier, of which every second has a higher version.

| Deletion | Time | Requests |
|---|---|---|
| Deletes 200,000 and spares 200,000 | 4.3 s | 2 |
| Spares 200,000, twice | 1.4 s each | 1 |

Each partition returns up to the read's limit, so the time grows with the partitions; that was not measured. Ten deletions that each spare 100,001 products
leave under 50 KB each in the log's index. Every page is a command of up to about 25 KB, by calculation, even if it deletes nothing.

Two things are worse than in 0.4.0 for a deletion that follows a newer `PUT`. It needs every partition, and it waits for a pending bulk import. Suspension hides the merchant meanwhile.

## Tests

`MerchantScanTest` and `tests/integration/test_merchant_scans.py`. With release 0.4.0, the tests of the limit, of interruptions and of later uploads fail. The history checker sends
late deletions in every fault test. The rules of level 3 are in `level_3_rules.cc`, and `RemovalVersionTest` runs at that level.
