# U: the idempotency table had no bound for removals

Suspected by a model that read the code. **Verdict: confirmed by reading, and fixed.** It was not shown on real
processes, which takes 64M keys.

Only uploads were refused at the limit, and a key with up to 999 stale indexes, about 2 KB, counted as three keys.
The leader now counts those indexes by their memory. It answers 429 to keyed uploads and relistings at 64M, and to other
keyed writes at 68M. A removal without a key always passes. Test: `TableAdmissionTest`.
