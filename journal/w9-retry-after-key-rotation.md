# W9: a retry after a key rotation applied twice

Found by an independent model tester.

**How it showed.** Three retries with a new API key restored a deleted image, relisted a product and deleted
a newer upload.

**Cause.** An idempotency key belongs to the API key that sent it, so the retry was a new write.

**Fix.** From feature level 3, a request also matches a stored write with the same idempotency key and
fingerprint whose API key is no longer in the manifest. The owner is recovered from the stored hash, so no format
changes, and keys of earlier releases match too. A different write under that value is no conflict.

**First attempt.** A match returned the first reply. An independent model reviewer showed that an unrelated key's
delisting was then acknowledged without an effect. A match now gets 409, which names the saved position. A job of
several requests must then go on behind the saved ones, and an unrelated client must choose another value.

**Narrowed.** That 409 also met writes that are right under both readings. A write now applies if the log can tell
that it changes nothing: all of its versions are stale, or its products already have that listing state. A feed with
versions thus continues across a rotation. For other writes the log lacks the state to tell.

**What no server can do.** Take two runs: key A saves a relisting, a third client delists the product, and key B sends A's
request. In the first, B is A's successor and retries, so the product must stay delisted. In the second, B is another
client, whose write the API promises to apply. Every node receives the same requests in both, so one of them ends wrongly. The
keys' names, scopes and times of creation can be equal in both runs too. Only a statement that B succeeds A would differ, and
the API has none.

Each rule that was considered later fails on one of the two runs:

| B counts as the successor if | Failure |
|---|---|
| It has A's name, or a similar one | The documented rotation creates B while A exists, under any name |
| It was created before A's revocation | An unrelated older key still gets 409, and the successor of a leaked key, which is revoked first, undoes the delisting |
| It has not written before | Both can be a key's first write |
| The `Idempotency-Key` looks random | Two clients may derive one from the same event, and a retry may use a counter |
| A new field names its predecessor | Rotations that follow the existing manual lack it, so their retries apply twice |

While A is valid, it can retry by itself, so B's write applies (`test_retry_before_the_old_key_is_revoked_applies_once`).
Once A is revoked, B gets 409, which neither undoes a removal nor reports a false success
(`test_equal_write_of_a_revoked_key_takes_effect`).

**Test.** `test_retry_after_a_key_rotation_names_the_saved_write`. **Cost.** The newest keys are in a B-tree instead of
a hash table, and a new key is looked up twice.

**Simulation.** The cluster simulation used padded numbers as key hashes. All had the same first half, so this
fix took them for one key of several owners, and almost no write applied. It now hashes keys as the client does.

**Since release 0.5.0,** [a rotation](key-rotation.md) states the succession, and the match applies only at feature level 3.
