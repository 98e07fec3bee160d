# W2: a directory passed for an empty input file

Found by an independent model tester, on real processes.

**Symptom.** On ramfs, an import whose `--delisted` or `--jsonl` named a directory succeeded without those rows.

**Cause.** The reader trusts a file's size, which some file systems report as 0 for a directory.

**Fix.** `open_input_path`, which opens every input, refuses a directory. It costs nothing.

**Test.** `test_directory_with_a_size_of_zero_is_refused`.
