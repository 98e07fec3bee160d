# U: a CSV file that ended within its last row was imported

A lead from review, shown with `--dry-run`.

**Symptom.** The last row got merchant 371 instead of 37140, another UTC offset, no category, or an empty `deleted` cell.

**Cause.** The row count still equalled that of the vectors, and the last row needs no line terminator.

**Fix.** A last row without a terminator is refused if it lacks cells that every other row has.

**No fix for the last cell.** A file that is cut there has the bytes of a valid file without a final terminator, which RFC 4180
permits and editors write. A first attempt refused a last cell that was shorter than in every other row, and so refused valid
files. A gzip file or an export shows any truncation. Expected failure: `test_truncated_csv.py`.

**Test.** `test_file_that_is_truncated_in_its_last_row_is_refused`.

**Cost.** One count of each row's delimiters.
