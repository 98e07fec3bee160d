# W2: Piped delistings and versions were read as empty

Found by an independent model tester, on real processes.

**Symptom.** `--delisted <(...)` imported no delisting, and the command succeeded.

**Cause.** The reader took a pipe's size, 0, for its length. Only files of rows were copied first.

**Fix.** All input files are opened through `open_input_path`, which copies a pipe.

**Test.** `test_piped_state_file_equals_a_regular_one`.

**Cost.** A temporary copy of each pipe.
