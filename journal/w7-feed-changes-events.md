# W7: The feed example gave malformed events another meaning

Found by an independent model tester, on real processes.

**Symptom.** `"excluded_regions": "DE"` excluded D and E, `"listed": "false"` relisted, and a null sequence
always applied. `verify` missed another merchant, category or vector.

**Cause.** The example converted values before the client could check them, and compared only image IDs.

**Fix.** `check_event` validates every field and refuses unknown ones, for both commands. `verify` fetches
each image.

**Tests.** `tests/python_client/test_feed_failures.py`.

**Cost.** `verify` sends one more request per image. Events with extra fields are refused.

**Later finds of an independent model tester.** Of a duplicate field only the last value applied, and an integer of 400 digits or
100,000 brackets ended the consumer. All three are now invalid events. Test: `test_invalid_line_is_skipped`.

An independent model tester found that a value nested just below the parser's limit ended `apply` while its error was formatted.
Errors now describe values to a bounded depth (`test_nesting_of_any_depth_is_skipped`).
