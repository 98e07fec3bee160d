# U: a key's concurrency limit outlasted the overload

Suspected by a model that read the code. **Verdict: confirmed in simulated time, and fixed.**

**Symptom.** After 2 s of refusals, on mostly idle cold nodes that stall for 80 ms at a time, 2,348 of the 5,000 searches from
4 s later on lacked the cold range. Without the overload, the same load loses at most 5. On nodes that report no delay, the limit
did end, but the first reply after a pause could renew it for 2 s.

**Cause.** While a key was limited, one 50 ms interval with a majority of delayed replies lowered the limit below the
key's load and renewed it. A low limit leaves about five replies per interval, so chance gave such a majority every few intervals.

**Fix.** That rule now holds only while some key of the tier has significant evidence: over 70% and at least 12 delayed
replies in one interval. Otherwise an interval needs 70%, and counts only if the key has reached its limit. The 2 s start at
the end of the interval.

**Failed attempts.** The stricter rule alone also freed a small key beside a flood. Its next burst was then unlimited for 400 ms,
and `LongSearchesDoNotHoldTheLimitedSlots` failed in 11 of 12 variations of its timing, against 1 of 12 before and now. A higher
minimum, faster growth and a limit of four times the load did not repair that.

**Tests.** `StallingNodeTest.LimitEndsAfterAnOverload`, which passed with 12 of 12 seeds, and `StartedLimitTest`.

**Cost.** A loop with few replies per interval tolerates slightly longer queues. `bench.overload` was not run again.
