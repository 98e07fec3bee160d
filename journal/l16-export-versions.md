# L16: the change of embedding model undid writes, and an export could lack versions

## Symptom

Found by an independent model tester. Replaying every write since before the export lost an image and
showed removed ones. An export beside `import --as-uploads --versions` lacked those versions.

## Cause

The procedure applied writes twice, which converges only if none is stale. The export's catch-up ignored
records that import versions.

## Fix

The procedure now replays exactly the writes after the export's position; the server cannot tell a
repeated write without a version from a new one. The export scans its state again if such a record lies
between the scan and its position, which costs another scan.

## Test

`test_export_has_the_versions_that_are_imported_during_its_scan`.
