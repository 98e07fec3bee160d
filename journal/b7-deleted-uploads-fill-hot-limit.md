# B7: Deleted uploads send a recent import to the cold tier

Found by an independent model tester.

**Symptom.** After trial images were uploaded and deleted, an import put day-old images in the cold tier.

**Cause.** The import subtracted every upload in the log from the hot capacity.

**Fix.** Each tier's count is capped by the live rows that search nodes report, plus later uploads. The check of the
cold capacity and the partition counts use the same figure. While a partition has no ready replica, the log's count
stays as the safe bound. The training sample still includes deleted vectors, which affects only balance.

**Test.** `test_deleted_uploads_leave_the_hot_capacity_to_an_import`, which 0.3.0 fails.

**Cost.** None.
