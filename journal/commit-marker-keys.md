# The commit marker exhausted a bucket's object versions

**How it was known.** An independent model tester lowered MinIO's limit to 10 versions per object. The leader overwrote one
key every 2 s, so the marker stopped and the status showed a lasting `store_error`. At a limit of 10,000, that takes 5.6 hours.
Object Lock prevents the expiry of old versions.

The single key had a second fault. A deposed leader's late write could lower the marker, which recovery
[now depends on](recovery-waits-for-marker.md).

| Option | Keys a day (calculated) | Verdict |
|---|---|---|
| Document the restriction | 0 | No fix |
| Alternate among a few fixed keys | 0 | Only delays the limit |
| A new key for each update | 43,200 | Never lowered, but each listing would skip all those delete markers |
| A key per term, replaced after 900 writes or any error | 48 | **Chosen** |

Keys sort by term and sequence, and the last one counts. Changing the key after an error covers every lower version limit
without knowing the server's error codes. It also keeps a write that timed out from replacing a later one. A leader lists the keys
only when it begins one, so a steady update is still one read and one write. Readers need a listing, which the log's policy already allows.

The first version changed the key only after a failed call. An independent model tester showed that the S3 client retries within
one call: an attempt that got 504 arrived later, lowered the marker, and made the current store look outdated. A repeated attempt
now ends its key too (`LateAttemptOfARetriedWriteDoesNotLowerIt`).

The same tester showed that a running leader replaced a damaged marker in an outdated copy, and so accepted the copy. The key's
name now shows a copy from before the current key. Within one key, the copy cannot be told from a current store with a bad sector,
which must heal without an operator. A second object for each update would tell them apart, at twice the writes; that was not built.

Release 0.4.0 reads only the fixed key, so leaders keep writing that below feature level 4. It is never deleted.

**Tests.** `NoKeyExceedsItsWriteLimitAndOldKeysAreDeleted`, `AdvancesInABucketWithALowerVersionLimit`,
`LateWriteOfAnEarlierLeaderDoesNotLowerIt` and `FixedMarkerKeyTest`.

## An outdated copy with a corrupt marker was accepted

A leader replaced a corrupt marker if its key was the current one. A copy of the store from the same term has that key too, so the
log archived into it, and with `log.trim` could lose the chunks that only the current store had.

| Option | Verdict |
|---|---|
| A new key for each update | Rejected. Each update would need a listing, which is slow among many deleted keys |
| Every corrupt marker counts as outdated | Rejected. One bad sector would stop archiving until an operator acts |
| A duplicate of each ordered marker, written second | **Chosen.** One more put every 2 s. It is read only if the marker is damaged, and replaces the comparison of keys |

The log records a marker only once both objects are written, so the current store's duplicate is never behind. If both are damaged, the store counts as outdated.
Tests: `OutdatedCopyWithADamagedMarkerIsNotAccepted`, `DamagedMarkerWithADamagedDuplicateNeedsAnOperator` and `test_outdated_copy_with_a_damaged_marker_gets_no_chunk`.
