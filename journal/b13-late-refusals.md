# B13: an overloaded gateway answered later than `timeout_ms`

Shown by the project's `bench.overload`.

**Cause.** Refusals were paced without regard to their age. A read also waited 200 ms for admission whatever its
`timeout_ms`, because its body was not parsed yet.

**Fix.** The gateway scans the body of a waiting read for `timeout_ms`, and refuses it by 75% of that time, ahead of the
pacing. This replaces the faster pacing that began once clients disconnected.

**Measured** with one burst of 4,000 searches on one loop, with paused hot nodes. At `timeout_ms=400`, 1,624 replies were late
before the change, the slowest at 786 ms, and none after it. At 100, 2,594 were late before it. After it, the client measured 40
at up to 102 ms. `bench.overload` was not run again.

**A gap, found by reading.** A read that could start on arrival, but lost the capacity to another of the same round, still
waited 200 ms. Every read that its first round does not start now gets the early refusal. The scan also misread
a `timeout_ms` with an exponent.

**The wait in the socket** did not count, so a reply after another key's large body could be late. It now counts, up to half
of the timeout. A request that has already waited for all of it is answered as before.

**Open.** A loop that is busy for longer still answers late, since it cannot refuse what it has not read. Bursts of 3,000
searches on one loop ran on a machine with a load average over 100. At `timeout_ms=100`, the slowest reply took 112 to 207 ms in
five runs. At 400, four runs had no late reply, and one had 1,053, at up to 526 ms. Two runs, that one included, counted
the wait in the socket; the noise hid any effect. Test: `KnownIssueLoopThatIsBusyBeyondTheTimeoutRespondsLate`.

**No design closes it.** A refusal needs the request to be read, because its body holds `timeout_ms`, and a reply to be sent. That takes
some CPU time c. If n requests reach k cores at once, the last reply leaves after at least n * c / k, which exceeds any timeout
for a large n. Limiting the connections bounds n, but a timeout may be 1 ms: 4,096 refusals within it would need a quarter of a
microsecond each per core, less than their two system calls. A thread that only refuses would move the bound, and cannot run
while the process is paused or throttled.

The throughput below 0.8 of capacity has no test. It is a ratio of real CPU costs, which simulated time would have to assume.

**Tests.** `TimeoutOfAReadIncludesItsWaitInTheSocket`, `ReadThatLosesTheLastCapacityIsRefusedWithinItsOwnTimeout`,
`OverloadTest.ReadIsRefusedWithinItsOwnTimeout`, `SearchJsonTest.TimeoutIsFoundWithoutParsing`.

**Cost.** Thousands of connections that retry at once get more refusals per second, which lowers the share of capacity
under overload. That share already missed its target.
