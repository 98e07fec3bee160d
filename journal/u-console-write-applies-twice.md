# U: the console's retry applied a replacement twice

Suspected by a model that read the code. **Verdict: confirmed in a browser, and fixed.**

The console's `PUT` had no `Idempotency-Key`, although a 503 advises a retry with the same one. After a lost reply, sending
the form again restored an image that was deleted in between. Each write now has a random key, which the same request reuses
until a write succeeds. Test: `test_retry_of_a_saved_replacement_applies_once`.

The first fix kept the key of every failed write. An independent model tester sent A, B and A again with lost replies, and the
second A passed for a retry. Only the latest write now keeps its key (`test_write_after_another_failed_write_is_no_retry`).
