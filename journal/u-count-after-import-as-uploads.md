# U: a memory test counted too few images after `import --as-uploads`

Found when a model repeated the tests on a loaded machine: `test_hot_nodes_and_a_builder_stay_within_their_memory_and_keep_serving`
counted 288,000 of 300,000 images. The same directory, reopened, held all 300,000.

**Cause.** The command returned after its last append, and the test counted at once without `min_log_position`. A pending
build usually delayed the count. In this run, the controller had not started one yet.

**Change.** The test, which is about memory, counts at the position of a later write and still expects exactly 300,000.

**Fix.** The import promises to [return when its images are searchable](../docs/import.md), but with `--as-uploads` it waited only
for the log. It now waits until each hot partition has a ready replica that has applied the command's last write. That costs
about one heartbeat, and the length of an outage of the hot tier. Test: `test_import_as_uploads_waits_until_its_images_are_searchable`.
