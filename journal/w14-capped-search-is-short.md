# W14: a capped search was short under a covered range

Found by an independent model tester.

**How it showed.** With the cold tier down and products of several merchants, 81 of 300 answers with
`max_per_merchant` lacked hits, although their hot range was `covered`.

**Cause.** Such a search needs a second, deeper pass, which ran only if every range was covered. A pending
import suppressed it too.

**Fix.** It runs if any range is covered. If it covers nothing in the remaining time, the answer is the first
pass, with its covered ranges marked `partial`.

**Test.** `ReadTest.CappedSearchCoversARangeOnlyAfterItWasRepeated`. **Cost.** The second pass.
