# B1: the log's disk space for removals was not protected

Found by independent model testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| The process that had filled a log disk took the 16 MiB reserve, and 2 of 200 deletes succeeded | The replica deleted the reserve file | The file becomes the next segment, and is overwritten in place | `StorageDurabilityTest.FullDiskStoresEntriesInTheReserveFile` |
| Uploads continued while a follower was below `log.min_free_mb` | Only the leader's disk or a majority counted | Any voter that has answered within 2 s counts | `ReplicaTest.ReportsLowDiskOfAnyVoterThatAnswers` |
| A restart, or a replaced suffix, freed the rest of the reserve | The segment was truncated to its entries | While no new reserve exists, a segment that ends with zeros keeps its size, and is zeroed instead | `StorageDurabilityTest.RestartAndTruncationKeepTheReserveThatIsInUse` |

`log_disk_low` now describes only the node's own disk.

**Cost.** One low log disk stops uploads, until it has space or its replica is stopped.
