# W21: a late deletion removed the images of a newer `PUT`

Found by a model that read the fix of [W1](w1-late-writes.md), and shown on real processes.

**Symptom.** The deletion of an image or merchant with version 12 deleted what a `PUT` with version 13 had saved.

**Cause.** Versions of images are stored by product, and such a deletion names no product.

**Fix.** From feature level 3, `ReplacementIndex` remembers the images and the merchant of each versioned `PUT`. The
deletion of an image that a higher version has saved is stale. A merchant's deletion applies in one record, which names the
products that it keeps. Hot and cold nodes and builders skip those. A hot delta stores one image mask per affected row,
so its format is unchanged.

The index lacks imported products, `PUT` requests from before the upgrade, and the oldest beyond 16M entries. It keeps
only their highest version. For a deletion below that, the log asks the gateway for the affected products. The gateway reads
them from the search nodes and appends again, and the log compares their stored versions. A `PUT` in between is in the index.
Exports therefore need nothing new, and a restore rebuilds the index from the records.

| Rejected option | Reason |
|---|---|
| A version in every row | New formats for both indexes, row files and deltas, and memory for each image |
| Every image in the version table | 5M writes a day with 4 images each would need 140M entries |
| Refusing a deletion below an unindexed version | With one sequence per product, any import would refuse urgent deletions for 7 days |
| Always reading from the search nodes | Every versioned deletion would depend on the cold tier, and would race with `PUT` requests |
| Deleting a merchant's older images in batches | Not atomic |

**Tests.** `tests/integration/test_late_deletions.py`, `RemovalVersionTest`, `ReplacementIndexTest`,
`MerchantMaskSparesOnlyThatMerchantsKeptProducts`, `SnapshotHasTheProductsThatEveryMerchantMaskKeeps`.

**Defects of this fix,** found by an independent model tester. Reading a merchant of 500,000 images outlasted the write's
timeout, so every retry got 503: over 100,000 images now get the final 409. The limit of kept products
counted their replacements. A retry with a new API key was judged before its products were read, and got 409.

**Cost.** By calculation, 16 B per image and 24 B per versioned `PUT` on each log replica, up to 320 MB. One pass over the
version table at the end of an upgrade. A deletion that needs the search nodes gets 503 while a partition is unavailable.

**Large merchants.** Another independent model tester got 503 on every retry for 40,000 images in 9 cold partitions, on 3 busy cores.
Every partition read up to 5,000 rows for each page. The unfinished merchants now share all 100,000 images, so one merchant takes one page:
40,000 images take 0.6 s there, and 90,000 take 1.5 s. `ProductLookupTest` checks the page sizes; no test measures the time.

The separate limit of 10,000 products is now 100,000, so it refuses nothing that the gateway can read. An `IndexBlock` counts the kept
products in its size, because one response holds all its records. Tests: `KeptProductsTest`, `test_late_deletion_of_a_large_merchant_applies`.
Cost: a command of up to 2 MB, and up to 10 B per kept product on each log replica, for good.

**Uploads without a version,** found by an independent model tester. After an upgrade or an import, a deletion spared every image of a product
with a higher version, even if the index knew what that version had saved. So an unrelated product decided whether an upload was deleted. A version above
all unindexed ones now spares only what the index lists. Test: `UnrelatedImportedVersionSparesNoUploadIntoAReplacedProduct`.
A lower one may have saved any image of its product, and spares them all, which is [open](u-deletion-spares-later-upload.md).

**Open.** Beyond 100,000 kept products or read images, a merchant's deletion gets 409 and changes nothing.
Test: `KnownIssueDeletionCannotKeepOver100000Products`.

A build without both limits kept 99,999 products in 2.1 s. With a million it answered 503 to each of 4 attempts, since the read outlasts the
write's 4 s and a retry starts again. That is worse than a 409 that names the way out. Staging the kept products in several records was
not built. It would need a read that continues across requests, and staged lists in the log's snapshots and in the hot deltas, mask checkpoints
and builds that can start between two of those records.

**Since release 0.5.0,** [a scan](merchant-scans.md) replaces the kept products, which closes both open points.
