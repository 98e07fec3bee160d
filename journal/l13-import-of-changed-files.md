# L13: An import confirmed rows that it had not loaded

Found by an independent model tester, on real processes.

**Symptom.** Rows appended between the two reads were dropped. A shortened file made `--as-uploads` send
all-zero rows. A resumed import kept the old rows of an edited file. Importing A, B and A again as uploads
sent nothing. All but the second exited with 0.

**Cause.** The second read stopped at the first one's row count, and took an early end for success. A resumed
run compared stored checksums with each other. The idempotency keys of uploads depended only on the files.

**Fix.** Every read of rows ends by comparing each file's size and modification time with those at the start,
so a batch is checked before it is uploaded. An early end of a bounded slice is an error. A scan task stores a
checksum of this metadata; if it differs, the task runs again and must give the same rows. An imported upload
names its source in the log, and a run skips only the rows whose latest import has its own source.

**Rejected.** Modification times in the import's signature: the shards' copies of a file have different ones.
A run ID in the store: the log already says what was saved.

**Tests.** `test_file_that_changes_during_the_command_imports_nothing`,
`test_resumed_import_notices_an_edit_of_a_finished_file`,
`test_repeated_import_restores_rows_that_another_import_replaced`.

**Cost.** Touching a file during the command fails it. Resuming on another machine, or from a pipe, repeats
step 1.

**State files.** Another independent model tester found that the check covered only the rows' files, so an import
of a `--delisted` or `--visibility` file that was still being written succeeded. The source now keeps and checks
those files too. Test: `FileSourceTest.ChangedStateFileIsAnError`. A piped state file's copy stays until the end.
