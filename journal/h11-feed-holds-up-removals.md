# H11: The feed example held up removals

Found by an independent model tester, on real processes.

**Symptom.** Deferred events were not retried while the input was idle, thousands of them delayed removals,
and one refused upload ended the consumer.

**Cause.** All deferred events were resent inside the loop over a blocking input, and only 409 was deferred.

**Fix.** A thread reads the input. Events that get 409, 429 or 507 wait in groups, one event probes each
group, and at most one retry runs between two new events. An invalid event is reported and skipped.

**Tests.** `tests/python_client/test_feed_failures.py`.

**Cost.** The example is twice as long.

**First attempt.** With one gateway down, its connection error hid the other one's 429. A reply now takes
precedence as the error's cause.

**A faulty gateway beside a full hot tier.** An independent model tester found that its 503 replaced the other's 429 as
the cause, so the feed saw an outage, and that a paused one cost each refused upload 10 s. A 429 now stays the
cause, and a write that got one skips gateways that timed out or sent a 5xx within a minute. Tests:
`test_cause_is_a_reply_if_any_gateway_sent_one`, `test_throttled_writes_wait_only_once_for_a_stalled_gateway`.
