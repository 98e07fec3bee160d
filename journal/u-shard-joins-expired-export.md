# U: an export's shard joined an expired export

A lead from review, shown on real processes.

**Symptom.** With no controller running, a shard that started over 30 minutes after an abandoned export wrote that
export's position, with images that had been deleted since.

**Cause.** A shard joined any pin of its shard count, and only a controller removes an expired one.

**Fix.** A shard compares the pin's expiry with log time, and replaces an expired export. It costs nothing.

**Test.** `ShardDoesNotJoinAnExpiredExportThatNoControllerHasRemoved`.
