# An import that is older than every write

## Problem

A migration starts the change feed, and then imports a snapshot. Release 0.2.0 gave imported rows the
next positions, wrote rules and delistings as ordinary writes, and guessed from a start position which
live writes were newer. Independent scripts showed eight results of that: deleted images, revoked
buyers and delistings came back, blocks were dropped, a failed attempt left its approvals, and uploads
that were seconds old went cold. Each earlier fix had added a case to the guess.

## Rows

| Option | Result |
|---|---|
| Later positions, and a rule that every mask applies to them | Fixes deletes. But tiers are divided by position, so earlier uploads still go cold first |
| Copy earlier uploads to positions after the import | A client's `log_position` would no longer say which tier holds its image |
| **Reserve the lowest positions in the first record** | Chosen. Masks, handoffs and coverage need no special case, and builds read earlier uploads from the log like any others. The stage that copied them is gone |

[import-after-uploads](import-after-uploads.md) had rejected this option because it does not help
existing clusters. It still does not: they refuse a bulk import. The import takes the *last* reserved
positions, so that the used ones are contiguous. Ten estimates of rows from a range of positions had
to skip the unused ones. So did the fault tests' random handoffs, which would otherwise have kept
passing while moving almost nothing.

Two costs remain.

- **After a handoff, every imported row is cold**, because it lies below the watermark. Lowering the
  watermark at the commit would avoid that, but would undo an acknowledged handoff, and eviction assumes
  that it only rises. A cluster without images no longer hands off by age, so waiting alone does not cause it.
- Time can still decrease once, if imported rows are newer than the first upload. Clamping them would
  let one smoke test erase weeks of `uploaded_at`. Handing them off with that upload would move them
  early. The upload waits for them instead.

## Rules and delistings

An import only adds items. Applying it first is therefore the same as applying it last without the
items that some write removed, and without the modes of merchants that have one.

| Who knows the removals | Result |
|---|---|
| The state machine, for ever | 30 relistings per second is up to 1 billion a year in a cluster that never imports |
| The state machine, from the start of an attempt | Unbounded if the command dies, and earlier writes are unknown |
| The importer, with a compare-and-swap per merchant | One busy merchant could starve the import |
| **The importer up to a position, and the state machine after it** | Chosen. The log's past cannot change, so reading it is no race. The log keeps 256 KiB, and an importer that falls behind that reads on and retries |

| How they become visible | Result |
|---|---|
| Ordinary writes just before the commit | An abort in between leaves them |
| Inside the commit record | Hundreds of megabytes in one record |
| **A second copy of the state, swapped at the commit** | Chosen. Both structures were already persistent trees, so the copy is free |

Swapping a pointer was not enough, twice. Search nodes index the difference between two versions of the
rules, which would have been the whole import in one step, so they index the staged copy as it grows. And
a read may use a position before its manifest's, which would have shown imported rows without imported
blocks, so the manifest records the commit's position. Both were found by reading.

An upload during the import may belong to a product that only the import delists. Its record marks that
with the import's ID, and only segments built for that import honor the mark.

## Measurements

Measured once, with a script that is not in the repository, on a `kestrel local` cluster confined to 4
cores of a machine with a load average of 50. It imported 40,000 merchants with 20 million approvals, and
3 million delistings. Meanwhile one client repeated a relisting, a revocation and a search that waits for both.

| Figure | Value |
|---|---|
| Import | 73 s |
| The client's 1,663 rounds | All succeeded. Median 23 ms, worst 0.69 s |
| Worst round from 2 s before the commit to 15 s after it | 37 ms |
| Peak memory: log replica, gateway, hot node | 397, 210 and 648 MB |

## Hidden rows

A list of field names missed `soft_deleted`, `banned` and nested objects. Names are now split into
words, and values are judged too. An unknown Boolean is an error with either value, because `sold: true`
and `freigegeben: false` both hide a row. That refuses harmless flags, at the price of one
`--ignore-field`. Unknown fields with 0 and 1, `no`, or single letters stay accepted unless their name
looks like a flag: they are usually quantities, countries and sizes.

Of 165 generated variants of the four kinds of file, none was misread. An empty file of delistings stays
valid, because a catalog may have none.

## Wrong guesses

- I expected less code. The command's guesses are gone, but atomic rules and delistings need more than
  they did, and the readers for rows of earlier imports must stay.
- A planner test overfilled a disk by 0.1% once its fixture used reserved positions. The cause was the
  changed sequence of IDs: 4 of 12 sequences do that, when a cold merge coincides with two hot downloads.
  Reserving disk for both tiers' largest files did not help. The fixture keeps its old sequence, and the
  problem is open.
