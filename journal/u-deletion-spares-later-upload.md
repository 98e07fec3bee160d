# U: a late deletion spares an upload into an imported product

A lead from review. **Verdict: it happens, and is the correct order.**

On real processes, a product was imported with version 13, and a client uploaded an image into it without a version. The image's deletion
with version 12 was stale, and the reply named it in `stale_ids`. Version 13 deleted it.

Deletions take their versions from the sequence of the `PUT` requests, so the deletion precedes version 13. The import is older than every write, so
version 13 precedes the upload. Applying the deletion would undo a later, acknowledged write. If the upload was in fact a late delivery
of an earlier event, the cluster receives the same bytes, and [only a version](w1-late-writes.md) could say so.
