# B11: small deviations of the API

Found by an independent model tester.

| Deviation | Fix | Test |
|---|---|---|
| `If-Match: *` let a key's deletion pass, although its path has no `GET` | 412 | `test_false_condition_changes_nothing` |
| A reply could hold more regions than its schema allowed | The schema limits only requests | None |
| Headers just over 16 KiB passed, because the parser's limit applies to each call | The connection counts them | `HttpServerTest.HeadersJustOverTheLimitGet431` |
| Finite vectors with very large or small components got 400 | They are scaled by a power of two first, which changes no other result | `src/base/vector_test.cc` |
| Times with short fields or a null byte passed | 400 | `JsonReaderTest.TimeHasTheFieldsOfRfc3339` |
| With a wrong base URL, the client's `get_image` returned `None` | It raises `ApiError` | `test_wrong_base_url_is_not_reported_as_a_missing_image` |

**Another body under one `Idempotency-Key`** got the first reply if it parsed to the same write, such as a scaled
vector, because the log compared only the writes. A request now also carries a fingerprint of its endpoint, path ID
and JSON value, which ignores how the value was serialized. From feature level 3 the log stores that one in place of the write's. A
retry matches either, so it also finds a key from before the upgrade. Cost: one more pass over the parsed body of a write with a key.
A model tester showed that the regions "1" and "01" first had one fingerprint; a leading zero now counts.
Tests: `test_other_body_with_the_same_effect_conflicts`, `KeyTableTest`, `JsonReaderTest`.
