# A new log did not recover in one simulated run

**How it was known.** `simulate replacement --first-seed 878 --seeds 1` reported "the log did not recover within 20000 ms". The other 999 of the first 1,000 seeds passed.
All replicas held entries 1:1 to 1:3 and waited for the commit marker, although the store was up.

**Wrong guesses.** The crashes, the full disk and the lost disk in the trace, and a majority that counts as having lost its logs. None of them matters.

**Cause.** An entry's time is the latest that a majority's clocks have reached, and a peer's clock counts for 800 ms. The first candidate's
write of its term took longer, so its votes counted only after their clocks had expired. Entry 1 got the time 0. That time is the log's ID, and the
marker's updater took the ID 0 for an empty log. Such a log, committed or not, never wrote or read a marker, so every full restart waited forever.
A slow disk at the first start is enough, in release 0.4.0 too.

| Change | Effect by itself |
|---|---|
| A candidate with an empty log leads only while it knows a majority's clocks. Its next pre-vote brings them | No new log has the ID 0 (`SlowDiskOfTheFirstCandidateDoesNotGiveEntryOneTheTimeZero`) |
| An empty log has no ID, instead of the ID 0 | An existing log with that ID uses the marker (`LogWithIdZeroTest`). It still cannot be told from a second log |
| Rejected: the leader's own clock for entry 1 | One wrong clock would move log time forward for good |
| Rejected: another ID for such a log | Its `log/id` in the store may already hold 0 |

**Result.** Seeds 1 to 5,000 of `replacement`, and 1 to 1,000 of each other simulation, pass.
