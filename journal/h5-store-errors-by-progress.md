# H5: store errors followed the last reply instead of progress

Three finds of independent model testers, on real processes.

**Symptoms.** With two builders and an S3 server that throttled 25% of writes, a build moved between them
without end, which was a regression of [H5](h5-stalled-nodes-send-heartbeats.md) with
[B2](b2-store-problems-in-status.md). A builder whose `fsync` in a directory store hung kept its task with a
healthy status. The status was also healthy during the 10 minutes of read errors before imported vectors are
recovered from an index.

**Cause.** Every retried request was a store error, however many others succeeded, and a request without a
reply was none.

**Fix.** `store::PendingRequest` has one rule. A failing request is reported after 5 s in which none of its
kind succeeded, and a directory operation after 20 s without progress. The controller cancels an attempt once
the error has lasted as long as the attempt had run, between 10 s and 30 minutes, and each cancellation
doubles that timeout for the task.

**Twin.** All files of a segment shared the 10 minutes, so a late file got no retries. Each now has its own
(`FileAfterAnUnreadableOneHasItsOwnReadErrorTimeout`).

**Tests.** `PendingRequestTest`, two `TaskAssignerTest.StoreError*` cases and
`TransientReadErrorsKeepImportedVectorsExact`. The three scripts pass; the throttled rebuild took 53 s, with
one reassignment.

**Cost.** A long build leaves a stalled builder later. Several unreadable files delay a recovery by 10 minutes
each.
