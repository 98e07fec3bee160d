# B8: commands failed on store outages and left unusable files

## Symptom

Found by an independent model tester. Commands failed at once on an absent directory store, and after
three lost replies to a multipart completion. As root they wrote objects that the nodes could not read.
Interrupted ones left index copies in `TMPDIR`. One undeletable object stopped garbage collection.

## Cause and fix

Only the S3 client retried; commands now retry a directory store for 30 minutes, unless it has another
owner. An upload that the server has forgotten is now compared with the stored object before it is
repeated. Root gives new files and directories the owner of the store's directory. Index copies are
unlinked when they are created. A collection pass continues after a failed delete.

## Tests

`tests/integration/test_directory_store.py`, `CompletionWithALostResponseAcceptsOnlyAnEqualObject` and
`CollectionContinuesAfterAnUndeletableObject`.

## Cost

With a wrong directory as `store.url`, a command prints the cause every 10 s for 30 minutes instead of
failing. A lost completion costs one download of the object.
