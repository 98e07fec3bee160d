# U: small relistings starved larger deletes

Suspected by a model that read the code. **Verdict: confirmed in a unit test, and fixed.**

A relisting of up to 10 products has high priority, so a flood of them kept the backlog above what a larger delete
may use. While such a delete finds no capacity at medium priority, relistings now have low priority.
Test: `WritePacerTest.SmallRelistingsDoNotStarveALargerDelete`.
