# U: a CSV file that ended within its last row was imported

A lead from review, shown with `--dry-run`.

**Symptom.** The last row got merchant 371 instead of 37140, another UTC offset, no category, or an empty `deleted` cell.

**Cause.** The row count still equalled that of the vectors, and the last row needs no line terminator.

**Fix.** A last row without a terminator is refused if it lacks cells, or if its last cell is not ignored and is
shorter than that of every other row. Requiring the terminator was rejected: RFC 4180 does not, and editors omit it.

**Limit.** A cut that leaves a value as long as another row's gives the bytes of a valid file.

**Test.** `test_file_that_is_truncated_in_its_last_row_is_refused`.

**Cost.** A complete file of N rows without a final terminator is refused with a chance of at most 1/N, if its rows are in
random order. The message says to append one.
