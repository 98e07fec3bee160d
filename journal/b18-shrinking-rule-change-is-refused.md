# B18: A change that shrinks the rules got 507

Found by an independent model tester, on real processes.

**Symptom.** Near the limit of the rules' memory, one change that revoked 100,000 buyers and approved 90,000
got 507.

**Cause.** The budget that the fix of H9 added counted every listed addition, and no removal.

**Fix.** If that estimate does not fit, the leader applies the change to a copy of the rules, and decides by the exact
growth. A bulk edit does so on a worker thread. The estimate is still what is reserved, because two concurrent changes may
revoke the same buyers. Subtracting the listed removals was rejected: revoking absent buyers would bypass the limit.

**Twins, both confirmed by reading and fixed.** The suspension of a merchant without a rule counted as growth, and could
get 507; it now has no limit. A new leader had no limit until heartbeats arrived. For its first 3 s, it now answers
429 to a bulk edit beyond 16 MiB of rules while a member has not reported.

**Tests.** `RuleBudgetTest`, `tests/integration/test_rule_memory.py`. **Cost.** Near the limit, the leader applies a change once more.

**A stale `PUT`**, suspected by a model that read the code, got 507 instead of `stale_ids` if its lists were too long to fit. The leader
now skips the budget for rules whose version is not above the stored one. Test: `test_stale_rules_need_no_memory`.

**Open.** The manual of 0.3.0 called a write of 150,000 buyers always valid. It still never gets 400, but it gets 507 at the
budget. Every node that answers searches needs all rules, so no finite memory accepts every such write, and exhausting it stops
all searches. Test: `test_write_of_150000_buyers_is_always_valid`.
