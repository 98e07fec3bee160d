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

**Open.** While the old key is still valid, the new key's request is another write, as the API promises for two
keys. Nothing in the request tells the two cases apart. Test: `test_retry_before_the_old_key_is_revoked_applies_once`.

**Test.** `test_retry_after_a_key_rotation_names_the_saved_write`. **Cost.** The newest keys are in a B-tree instead of
a hash table, and a new key is looked up twice.

**Simulation.** The cluster simulation used padded numbers as key hashes. All had the same first half, so this
fix took them for one key of several owners, and almost no write applied. It now hashes keys as the client does.
