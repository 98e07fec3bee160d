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

**Open.** Another body under one `Idempotency-Key` gets the first reply if it parses to the same write, such as a scaled
vector. Nothing is lost. Hashing the body instead would give 409 to a retry that was serialized differently, or whose first
attempt went through an earlier release, so that was not tried. Test: `test_other_body_with_the_same_effect_conflicts`.
