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
