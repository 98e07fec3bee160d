# B14: a delay of the hot nodes changed complete answers

Found by an independent model tester.

**Cause.** The cold tier starts at a deadline, without the hot hits, if those are late.

**`tiers=auto`, fixed.** A hot match that arrived after that start did not discard the cold hits, which changed 28 of 30
answers. The cold tier now works on its own copy of the hits, and a hot match drops it: 0 of 30 change.
Test: `ReadTest.AutoDiscardsTheColdTierAfterALateHotMatch`.

**`tiers=all`, fixed.** After a pause of 60 ms, 18 of 400 complete answers had other hits, because hot hits bounded the
approximate cold scan. The tiers of a search now share no hits, in either direction, and start together: 0 of 400 change.
That was the mode `search.parallel_tiers`, apart from later rounds, so the setting is ignored now.
Test: `SeededSearchTest.SeedsComeFromTheOwnTierWhicheverTierIsLate`.

Two other fixes were not built. Waiting for the hot tier would let a slow hot node cost the cold range. Repeating the cold
search would double its load just when nodes are slow.

**Cost.** A tier without the match searches as for a query without one, even if the other tier has it. On `reference`
that is [9 times the cold distances](w5-match-on-another-background.md#cost), in more partitions. With a quarter of
the matches hot, a third of the `tiers=all` searches pay that instead of a tenth. An almost empty tier asks all its partitions.

**Twins.** A hedge or retry carried the hits that had arrived meanwhile. It now has the seeds of its round
(`HedgeCarriesTheSeedsOfTheFirstAttempt`).

**A bug that the change exposed.** With the new timing, `StallingNodeTest` completed 81% of its searches. The code before the
change also failed it with 5 of 7 other seeds. About half of the replies are delayed there, so eight intervals in a row had a
delayed majority by chance, and the concurrency limit that this started never ended. A limit now starts at 70% (`ConcurrencyLimitTest`).

**A late own partition, fixed.** After half of the tier's time without the own partition, the probable ones are searched without seeds.
If it answered after all, their hits entered a complete answer. Those attempts now complete no partition, and only a partial answer has their
hits. When the own partition answers, the search goes on as if it had been on time. Tests: `SeedDependentSearchTest`.

At first the seeded attempt counted as the extra one. An independent model tester found that a stall of 190 ms then exhausted the budget of extra attempts, and
30 of 48 answers were partial. The unseeded attempt is now the one that the budget can refuse (`LateOwnPartitionLeavesAnswersCompleteWithoutExtraAttempts`).

Its cost falls on searches whose first reply takes over 170 ms of the default 400. They take another round, without a hedge. If the own partition never
answers and the budget is spent, the range has no hits until its nodes are ejected. The overload and tail latency simulations still meet their limits.

**Open.** Load selects the replica, and replicas can give different approximate answers:

- The replica decides which partitions share a request and its bound.
- Replicas link uploads concurrently and at their own pace, so their graphs differ.

**Attempt: one request per partition,** without optional targets. On 800,000 random vectors in 5 cold partitions, 200 queries ran with each of
3 cold nodes paused in turn:

| | Queries whose complete answers differ | Requests per search | Pages read per search |
|---|---|---|---|
| Requests by node | 5 | 3.0 | 60 |
| Requests by partition | 0 | 6.0 | 84 |

It was not kept, because it breaks three other tests of `SeededSearchTest`. Each partition gets only its fraction of the work allowance, a fifteenth in one
of them, and a failed own partition leaves its range without hits. A search of all partitions would also send one request to each. The allowance
and the fallback would need a new design. So the first cause has a fix, which is unfinished.

The second cause did not show: two replicas of one hot partition of 300,000 uploads gave equal answers to 200 queries. Untried for it: a deterministic
linker, with searches of the graph as of their read position; and one fixed replica per query, with a partial answer from any other.
Test: `SeededSearchTest.KnownIssueChoiceOfAReplicaChangesTheSearchOfACompleteAnswer`.
