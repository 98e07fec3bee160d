# H5: a builder's failing read of a delta was not reported

Found by an independent model tester, on real processes.

**Symptom.** S3 answered one builder's read of a delta with 503. The job stalled, and the status stayed healthy.

**Cause.** A retried request is [reported](h5-store-errors-by-progress.md) only while none of its kind succeeds. The
check of the owner marker succeeds every 5 s, and had the same kind.

**Fix.** A request's kind includes its key's directory, so the builder reports the error and its task moves. It costs nothing.

**Test.** `ReadsOfTheMarkerAndListingsDoNotHideAFailingRead`.
