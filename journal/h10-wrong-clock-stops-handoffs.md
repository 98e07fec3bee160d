# H10: one wrong clock stopped all handoffs

## Symptom

Found by an independent model tester. A controller that was two hours ahead deleted builders' uploads in
progress. A builder that was 20 minutes off got `RequestTimeTooSkewed` for every request.

## Cause

The listing compared the local time with a file's modification time, and libcurl signs with the local
time.

## Fix

A temporary file is deleted once one process has seen it with the same size for an hour of monotonic
time. The S3 client signs requests itself, and adopts the `Date` of a reply that refuses its time.

## Tests

`ListingRemovesOnlyItsOwnTemporaryFilesThatStayUnchanged` and
`test_requests_are_signed_with_the_server_time`. The signature was tested against MinIO, not AWS.

## Cost

A crashed writer's file stays until a controller has run for an hour.
