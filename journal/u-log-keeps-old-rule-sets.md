# U: log replicas kept 64 old rule sets

Suspected by an independent model tester. **Verdict: confirmed by reading, and fixed.**

A replica kept the rules and the manifest of each of the last 64 node starts forever, so that their later
pages could be read. `PagedStates` now keeps a state only if it has a second page, and releases it after the
last page of every reader, or after 5 idle minutes.

**Test.** `PagedStatesTest`. **Cost.** One idle thread in each log replica.
