# W10: The client's reports were untrue

Found by an independent model tester, on real processes.

**Symptom.** A repetition with an exhausted iterator succeeded without a request. `ValueError` followed a
saved write. Forked processes read each other's replies. A write was reported as rejected while an earlier
attempt could still apply.

**Cause.** No items counted as success; regions and replies were parsed inside the batch loop; children shared
the pooled sockets; and only the last attempt decided the exception.

**Fix.** An empty iterator with an idempotency key is refused. Rules are validated first, and an unreadable
reply is a failed attempt. Each process has its own pool. After an attempt of unknown outcome, a rejection
raises `UnavailableError`.

**Tests.** `tests/python_client/test_retries.py`.

**Cost.** A job with its own key must pass a list if it may have no items.

**First attempt.** It missed iterators inside a `VisibilityChange` or `Rules`, which now copy them.

A later model tester showed that a progress bar around a generator was not taken for an iterator. The client now
treats every iterable but containers and arrays as one. Test: `test_repetition_with_an_exhausted_iterator_is_refused`.
