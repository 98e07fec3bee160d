# U: a late deletion spares an upload into an imported product

A lead from review. **Verdict: it happens, and is an open bug.**

On real processes, a product was imported with version 13, and a client uploaded an image into it without a version. The image's deletion
with version 12 was stale, and the reply named it in `stale_ids`. Version 13 deleted it.

The order is defensible, since the deletion precedes version 13, which precedes the upload. But a deletion must spare only what a higher version has
saved, and with a `PUT` in place of the import the same requests delete the image. An independent model tester showed this after an upgrade too. A merchant's
deletion then answers 200 without `stale_ids`.

**Cause.** The log does not know which images an imported version, or one from before 0.4.0, has saved, so it spares the whole product.
[The fix](w21-late-deletion.md) covers only versions above all of those.

**Not attempted.** The gateway could report each image's position, and the log compare it with that of the import or the upgrade. A merchant's deletion
would then have to keep images instead of products. Test: `KnownIssueImportedVersionSparesALaterUploadWithoutAVersion`.

**Fixed in release 0.5.0** by [that comparison](merchant-scans.md#uploads-without-a-version).
