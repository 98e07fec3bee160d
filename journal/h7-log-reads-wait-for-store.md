# H7: with `log.trim`, hot nodes waited for a store that they did not need

Found by an independent model tester, during store outages.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A restarted hot node discarded its local deltas | Each batch of deltas was verified against its own last record, which was trimmed | Deltas link by position, time and term, so only the chain's last record is verified | `ChainTest.NeedsOnlyItsLastRecord` |
| One cold node's reads blocked all reads of the replicas' disks | Archive reads and disk reads shared four threads | Archive reads have their own pool | `ArchiverStepTest.StalledArchiveReadsDelayNoLocalRead` |

The mask checkpoint has no such twin: without its record, the replay needs older ones.

**Cost.** A load or a build reads each delta twice. After a forced recovery, a chain with a stale end
is ignored whole.
