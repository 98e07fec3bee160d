# U: `restore` failed during an outage of its input directory

A lead from review, shown with a directory that was replaced by an empty mount point during the copy.

**Cause.** Only the cluster's store and a backup's output had the retries of `OwnedStore`.

**Fix.** Once it has read the descriptor, `restore` reads its input through an `OwnedStore` too. The owner marker tells an
outage, which it waits out, from a missing object, which it reports at once.

**Limits.** An input that is absent at the start is an error, because it is more often a wrong path. A backup of 0.1.0
has no marker, so its restore fails and must be repeated.

**Tests.** `RestoreWaitsOutAnOutageOfItsInputDirectory`, `RestoreNamesAMissingObject`.

**Cost.** One read of the marker per second.
