# W4: `limit=1` returned another product than the first of `limit=10`

Found by an independent model tester, in 140 of 1,500 hot searches.

**Cause.** The margins of both indexes and the ratios of routing are calibrated for the distance of the tenth
hit. A lower limit applied them to a tighter bound, so the walk ended in its first local minimum.

**Fix.** The gateway searches for at least `kCalibratedLimit` hits and truncates the answer. That covers routing,
both tiers and nodes of earlier releases.

**Twins.** The separate search of a capped merchant had the cap as its limit, and now has at least 10 too. A search
whose `max_per_merchant` is below its limit keeps that limit, and relies on the rules of
[W5](w5-match-on-another-background.md), which do not depend on the limit.

**Failed attempt.** The first fix raised those limits too. Another independent model tester showed that five merchants then
never fill the result, so that 80 of 100 such searches ended partial. `SearchJsonTest` now covers that.

**Test.** `test_small_limit_returns_a_prefix_of_the_default_answer`, which fails on 0.3.0.

**Cost.** A limit below 10 costs as much as 10: 1,770 distances instead of 840 on the tester's corpus, by the tester's count.
