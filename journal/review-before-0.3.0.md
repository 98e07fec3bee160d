# Review of the changes since 0.2.0

A model that wrote none of the changes reviewed 51a9c67 to 835883f, by reading unless a run is named.

## Changed tests

Every hunk that removes a line from an existing test was read. Deleted files were compared with their successors by test name.

| Change | Verdict |
|---|---|
| `SmallHotNodesDoNotLimitColdPartitions`: 2M rows became 4.5M | **Weakened; tightened.** Larger partitions are intended, but the new limit allowed one that fills the whole node. It now holds the documented rule within 5%, and half of the median node, which is 2.1M rows |
| `NewFieldIsNeverSentToALeaderOfTheLastRelease` | **Weakened; restored.** Its leader had level 0 and its field needs 2, so a gate that let 0.2.0 through would pass. The leader now has level 1 |
| `BusyTierWithFewPartitions...` on 19 GB machines and 16M-row partitions | Same assertions. The old machines now hold the whole hot tier, which `EveryMachineHoldsAHotTier...` asserts |
| `OutlierTest`, and the files for the read pool, load shedder and idle quota | The mechanisms are gone. `ReadQueueTest`, `ReadWorkerTest` and `search_load_test.cc` cover the behavior |
| The allowance is 32 ordinary searches, was 8 | A design change, with the same relative tolerance |
| Compaction, and replicas that cannot evict | Gone. `row_evictor_test.cc` has a successor for each case |
| A full node; displacement by a snapshot, split or import | Moved to `memory_limit_test.cc` |
| Batch pacer and loop scaler | Gone with the behavior |
| `EvictionTest` keeps a deleted row for the history's duration | New behavior, asserted exactly |
| A delete before an import masks its row; existing rules no longer stop an import | A change of contract, which the changelog lists. The checker has a model of it and four mutants |
| The history of a restored cluster omits writes that got 409 | As strict: the original history checks them, and any effect of one is still an unexplained state |
| The checker compares a range with imported times only from the commit on | As strict: no answer holds those rows earlier |
| A gateway may no longer edit the manifest without an admin key at level 0 | Stricter |

The Makefile's seed counts and timeouts are unchanged, and no mutant was removed. Two new, long tests are left out under a sanitizer.

## Code

| Finding | Evidence | Fix |
|---|---|---|
| After an export and import, a redelivered event undid a delisting | `test_redelivered_events_undo_nothing_after_an_export_and_import` failed | [Versions in exports](versions.md#versions-in-exports) |
| A hot node that streamed its snapshot, for lack of disk, had no [region lists](named-merchants.md) until later uploads had built them in steps. Searches of large merchants were right but scanned every row | `RegionListsTest` found 0 of 9,500 listed rows | Every load builds them |
| `check_read_features` could not fail, and `WorkerPool::get_queue_length` had no caller | | Deleted |

No lost write, wrong answer or overstated coverage was found in: eviction and node removal with their readers; the staged rules and
delistings, from the log to the filters and builders; the version table; the read queue, worker and fibers; the gateway's rounds,
attempts and coverage; HTTP connections and their memory budget. Not read: the bulk graph build, the SIMD kernels, RPC, the admin
commands, the import's parsers, and about half of the planner's changes.

A search for repeated runs of six lines found only declarations and test setup. Left alone: the 2-bit `Refinement` functions
in `quantization.h`, three of which only tests and `experiments/ivf` call.

## Memory of an idle cluster

Measured once: `kestrel local` with 600,000 images on one core, no traffic, and `recall.cpu_percent=10`, 20 times the default,
because recall samples are the only searches of an idle cluster. Cells are anonymous resident kB.

| Node | After 1 minute | 15 | 37 |
|---|---|---|---|
| hot-0 | 78,036 | 78,440 | 78,644 |
| cold-0 | 66,572 | 67,060 | 67,232 |
| gateway-0 | 25,952 | 25,980 | 25,988 |
| log-0 | 37,380 | 37,528 | 37,536 |

Builders, controllers and every descriptor count were flat. At most 0.6 MB an hour, and falling, cannot explain the
[machine that was lost](300m-large-partitions.md). A cause that needs partitions of gigabytes would not show here.

## Documented limits

| Limit | Verdict |
|---|---|
| Exports had no versions | A wrong result under defaults; fixed |
| `import --as-uploads` is not atomic | Left. It is never the default. Delistings, blocks and regions precede approvals, modes and rows, so no prefix of it shows what its files hide |
| A delete does not erase the vector from the log or backups | Left. No API returns it |
| Rules can outgrow a search node's memory | Left. That costs availability, not a right answer |
