# H3: one large write stopped every node on a slow link

Found by an independent model tester, with a 7.7 MB rule change and links of 100 Mbit/s. The nodes
downloaded that record hundreds of times and applied nothing after it.

**Cause.** After a request of over 500 ms, the follower asked for its last record again to verify it.
That record filled the response and took over 500 ms again. A response also had at most 2.1 s in all.

**Fix.** The follower fetches the new records first and keeps them, then verifies its last record with
a request that omits the write. A call to a replica no longer times out while its response, or an
earlier one on the connection, keeps arriving. That also covers the twins: reads from disk or the
archive, and the pages of the bootstrap state.

**Tests.** `LogClientTest.FollowerAdvancesThroughRecordsThatArriveSlowly` and `SlowLinkTest`.

**Regression.** A node then stayed with a replica whose link was slow but moving, although a fast one existed.
After 600 ms the fetcher now asks one more replica at a time, and takes the first response with records. It cancels
nothing, so a link that is slow for all still makes progress. After a lost hedge it waits twice that response's
duration. Test: `FetcherLeavesAReplicaWhoseResponseArrivesSlowly`.

**Cost.** The first slow response can be downloaded from several replicas. Replicas
of earlier releases send the whole record for a verification.
