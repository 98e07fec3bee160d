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
timeout, so every retry got 503: pages now hold 5,000 images, and over 100,000 get the final 409. The limit of kept products
counted their replacements. A retry with a new API key was judged before its products were read, and got 409.

**Cost.** By calculation, 16 B per image and 24 B per versioned `PUT` on each log replica, up to 320 MB. One pass over the
version table at the end of an upgrade. A deletion that needs the search nodes gets 503 while a partition is unavailable.

**Open.** One write keeps or compares at most 10,000 products, because the log checks each and stores the kept ones for good,
and reads at most 100,000 images.
Beyond that a merchant's deletion gets 409 and changes nothing. Test: `test_late_deletion_of_a_large_merchant_applies`.
