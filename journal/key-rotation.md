# A rotation keeps the key's identity

Release 0.4.0 had to [guess](w9-retry-after-key-rotation.md) whether a new API key succeeded an old one, and both wrong guesses were known issues.
A retry with the new key applied twice while the old one was valid. After a revocation, an unrelated key's equal write got 409. That entry's proof says
that only a statement of succession decides it. `kestrel key rotate` is that statement.

| Option | Verdict |
|---|---|
| One manifest entry per secret, each with the ID of the key's first one | Chosen. Every check of a request in progress already identifies a secret, so retiring one needed no code in gateways or the log. Stored idempotency keys keep their owner across the upgrade |
| A list of secrets in one entry | Rejected: the checks of writes, reads and streamed replies in progress would each need a second ID |
| The name as the identity | Rejected: a new key with a revoked one's name would get its replies, and stored owners are hashes of secrets |
| At most two secrets | Rejected: the retry of a rotation whose reply was lost would fail, or displace the secret in use. The limit is 10 |
| Retire all secrets but the newest | Built first. An independent model tester showed that a rotation which timed out can commit after its retry, so the deployed secret was revoked in about half of the runs. `retire` now names the secret to keep |
| Expire the old secret after a set time | Rejected: a slow deployment becomes an outage. `kestrel key retire` is explicit |

From feature level 4, the log no longer matches the writes of revoked keys, which saves one lookup in each generation for every new idempotency key.
A procedure that still creates a second key and revokes the first now applies a retry twice instead of getting 409, so the changelog has an upgrade step.

**Tests.** `tests/integration/test_key_rotation.py`, all of which fail with release 0.4.0; `OnlyLevel3MatchesTheWriteOfARevokedKey`; the fault procedure `rotate_keys`.
