# H7: starts and commands waited for a store that they did not need

## Symptom

Found by an independent model tester. While a store's mount hung, no node started and no command ran.
`status` failed without S3 credentials. A restarted hot node waited a minute for an optional delta.

## Cause

Opening a directory store and checking `data_dir` both touched the store on the main thread. Every
command opened the store. Optional reads had the timeouts of required ones.

## Fix

Opening touches nothing. The check of `data_dir` compares the paths as text if resolving links takes
over 2 s. Only `import`, `export`, `backup` and `restore` open the store, and `status` bounds its
diagnosis of a log outage. Reads of deltas and mask checkpoints end after 10 s.

## Tests

`test_node_starts_while_the_store_hangs`, `test_status_needs_no_store_credentials` and
`OptionalObjectTest`.

## Cost

A node replays the log where a delta takes over 10 s to download.
