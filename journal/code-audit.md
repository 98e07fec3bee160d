# Code audit

A model that did not write the code read the control plane, the log's state machine and client, the
stores, backup, the search node, the read path and the gateway. It did not read the consensus core
or the index algorithms. For each wait it asked what ends it, and for each guard which path avoids
it. Every bug below was found by reading, and reproduced by a failing test before its fix.
[external-assumptions.md](external-assumptions.md) has the S3 and HTTP findings.

## Bugs

| Effect | Cause | Fix | Test |
|---|---|---|---|
| Uploads get 429 forever after builds stall | The partition outgrows its limit, so its next job is a split. A full node unloaded a snapshot only for a successor with the same partition ID, so the children never fitted. The test of this scenario set `hot.capacity_rows`, so memory was never short | Children displace their parent | `SplitDisplacesItsParentIfBothDoNotFit` (since removed) |
| A deleted image returns | A delete during an aborted import precedes the next import's positions. So does one made while the command parses files and trains | The manifest keeps the position at which the first import command started, and later deletes mask imported rows | `DeleteDuringAnAbortedImportWinsOverTheNextImport` |
| A restored cluster silently returns to its backup | The restore marker stayed in the store, so a forced recovery of empty replicas replayed it instead of refusing | The marker is deleted before the log opens | `ForcedRecoveryOfEmptyReplicasDoesNotReplayAnOldRestore` |
| One damaged row file blocks handoffs forever | Imported rows are not in the log | Lost rows are read from the index file | `LostImportedRowsAreRecoveredFromTheIndexFiles` |
| The same, with intact sources | Nothing repeated a shuffle whose output was lost | The build shuffles again | `LostShuffleOutputWithImportedRowsRestartsTheHandoff` |
| No node but a log replica can restart | A state page held whole rule shards. About 6.7M 64-bit buyer IDs in one shard, sent as valid requests, exceed the 64 MiB RPC limit | Pages split shards | `RulesOfOneMerchantSpanStatePages` |
| A cold rewrite that crashes its builder blocks handoffs forever | Only reported errors counted toward cancelling it | A restart counts as a failure | `ColdRebuildThatCrashesItsBuilderBlocksNoHandoff` |
| A batch gets 429 forever in a very small hot tier | The headroom was smaller than the batch, so no handoff was due | The headroom is at least 2,000 rows or half the capacity | `SmallHotTierMakesRoomForTheLargestUpload` |
| An unmounted directory store looks like lost objects, and is created again | ENOENT was read as a missing object | A root that was seen and is gone is an outage. An empty mount point is still not detected | `RootThatDisappearsIsAnOutage` |

The first bug also has a test on real processes, in `test_resource_limits.py`: without the fix,
uploads still got 429 after 60 s. The state page test showed an unbounded page (10 MB); the failed
restart itself was inferred from the RPC limit.

The limit of 64 million idempotency keys had no test. It has one now, with a limit of 1, and it passed
unchanged. Memory and lookup time at 64 million keys remain unmeasured.

## Choices

- **Which deletes override an import.** Applying every delete ever made would be simpler, but an
  operator who deletes a merchant and then imports it would silently lose the import. The command's
  start separates the two cases.
- **Recovered vectors** have 8-bit precision (cosine above 0.999 in the test). Only rows of damaged
  sections get them, because one import file spans every partition. Such a row near a partition
  boundary can later be assigned to the neighbor of its original vector's partition.
- **State pages** export the whole shard for each slice, which is quadratic. With 7.35M approvals for
  one merchant, a gateway restarted in 35 s (measured once, at a load average of about 150 on 32
  cores). A limit on list sizes would have changed the outcome of stored commands.

## Clocks in the simulation

The simulation began to correct all clocks when faults end, after 4 of 5,000 seeds did not recover
with half of the voters a year behind. The test was wrong: log time must not pass a majority's
clocks, so no image can age there. But the change was wider than its reason, and stopped checking
recovery with a wrong minority. Now only clocks that are behind are corrected, and only in runs with
membership changes. Cluster seeds 1 to 5,000 and log seeds 1 to 1,000 pass that way.

A majority that steps forward and returns is not simulated. `test_clock_steps.py` moves every
process 400 days forward and back. Writes, deletes, searches and handoffs work, and the test passed
without a product change. Log time then stands still; `docs/replicated-log.md` lists the effects.

## Left open in 0.1.0, from reading only

All four were fixed later: see [import-after-uploads.md](import-after-uploads.md) and
[handoff-cost.md](handoff-cost.md). An import's snapshots now displace the live ones, and the
manifest's times change only when the import commits.

- One live upload before an import's reservation turns it into ordinary uploads, which override
  earlier deletes. The command prints a notice and continues.
- An import's hot partitions do not displace the live ones. If live uploads fill about half of hot
  memory first, it cannot commit, and handoffs wait until `--abort`.
- While an import is pending, the covered live range states the history's first time as its start.
  Its positions are right, and the answer is marked partial.
- A partition with more identical vectors than a builder can hold can be neither split nor built.

No fault was found in garbage collection against backups and stale manifests, or in trimming.
