# B2: the status was healthy with missing files or failing store writes

## Symptom

Found by an independent model tester. A store that lacked every file of the manifest, or answered each
write with 503, raised no problem. A short outage skipped the rest of a scrub pass.

## Cause

Only the daily scrub looked for the files, and it skipped a segment after any error. A builder's store
error was recorded only after 30 minutes of retries.

## Fix

After each collection pass, the controller compares a listing with the manifest. A segment that is
incomplete twice is rebuilt, and is a `corruption` problem until then. A node reports the error of any
request that it still retries. The scrubber waits out an outage. This costs one more listing per pass.

## Tests

`test_missing_files_are_reported_until_they_return` and `ErrorIsReportedWhileARequestIsRetried`. The
scrubber's retry has no test in the project.

## Truncated files

A lead of an independent model tester: the comparison ignored sizes, so a truncated file waited for the daily scrub. An index file's size
is now compared with the manifest. A row file's is compared with its directory, which a controller reads once for each file and size, in two
requests. Only a segment whose own section is cut counts as incomplete, so a rebuild ends the problem.
Tests: `TruncatedFileMakesItsSegmentIncomplete` and `TruncationOfALaterSectionLeavesASegmentComplete`.
