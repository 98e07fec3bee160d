# W19: A gzip file of 0 bytes was imported as empty

Found by an independent model tester, on real processes.

**Symptom.** The import succeeded without the images or delistings of a truncated file.

**Cause.** Compression was detected only by the first two bytes.

**Fix.** A file of 0 bytes whose name ends in `.gz` is corrupt.

**Test.** `test_gzip_file_without_bytes_is_refused`.

**Cost.** None.
