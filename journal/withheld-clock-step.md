# A forward step of the majority's clocks could not be undone

**How it was known.** An expected failure of 0.4.0: after a step of 400 days and back, images became cold early, and log time
then stood still. [The earlier entry](u-log-time-after-a-clock-step.md) proves that replicas cannot tell such a step from downtime.
That proof assumes that nobody tells them.

| Option | Verdict |
|---|---|
| Accept a step once it has lasted 10 minutes | Failed earlier: it does not cover a restart |
| Refuse writes until an operator decides | Rejected. A weekend of downtime would become an outage |
| Withhold a step of over a day until `kestrel accept-time` | **Chosen** |

Meanwhile log time advances by the monotonic clock, so idempotency keys expire and images age at the right rate. The status reports
`clock_step`. A withheld step can still be accepted, whereas an applied one is permanent. A day bounds the standstill after a smaller wrong
step to the lifetime of an idempotency key. Only the leader chooses times, so the rule needs no feature level.

**Cost.** After more than a day of downtime, uploads get too early a time until an operator runs the command. `kestrel local` is
often stopped for days, so it runs the command at each start. A wrong clock at that moment still takes effect there.

**Tests.** `ForwardStepOfOverADayIsWithheldAcrossRestarts`, `LogTimeTakesAStepOfADayAtOnceAndALargerOneOnceItIsAccepted` and `test_clock_steps.py`.
