# H9: lists, toggles and rule replacements took search nodes beyond their memory

## Symptom

Found by an independent model tester. Concurrent lists of one large merchant, the replay of a product's
delistings and relistings, and repeated replacements of a long buyer list each took nodes of 256 MB to
over 330 MB.

## Cause

A cold list held every lookup entry of its key. The histories of rows and rules expired by time or after
a whole batch, and never by size.

## Fix

A list finds its first lookup page by binary search, and holds one page's entries at a time. A replay
expires history after each change of a delta, and whenever a product is relisted a second time. A
serving node expires its read positions early if toggles have left 3M changes, or if the rule history
before its newest change exceeds a sixteenth of its memory.

## Graph walks

Concurrent walks among removed rows also exceeded the limit. Each had a bitmap in a huge page of 2 MB, its other buffers grew
with the nodes that it visited, and every thread's pool kept them all.

The bitmap now has the size of the graph, and an allocator counts all these buffers against 1/32 of the node's memory plus
up to 8 MB. A walk that could take half of that alone is replaced by a scan, whatever the load. Beyond the limit, long walks
end as overloaded: a scan there would let load change a complete answer. Pools keep a quarter of the limit. The tester's
script now peaks at 104 of 200 MB, and at 84 MB with `--uploads --restart`.

Another independent model tester showed that one such peak lowered the hot capacity for minutes, and made three quarters of the
hot images cold. The reported reserve now follows only an overhead that has lasted for 30 s. The node's own limits still follow at once.

## Cold searches and the gateway's rule history

Each thread of a cold node ran up to 48 reads, each with 256 KB of pages, and with candidates and lists that grew with the search. The
number of reads now follows from half of the buffer limit. A search reserves what it needs beyond 128 KB from the other half, at its
checkpoints and before it reads a list. It ends as overloaded if other searches leave no room, but never when it runs alone.
The sizes come from the containers' capacities, so no allocator had to change.

A gateway kept the differences of 4 s of rule changes, whatever their size. It now drops the oldest beyond a sixteenth of its memory.

| Peak resident MB (measured, one run each) | `node.memory_mb` | Before | After |
|---|---|---|---|
| Cold node with 4 threads and 600,000 random vectors: 200 concurrent searches | 128 | 83 | 63 |
| The same with `accuracy=exact` and `limit=100` | 128 | 174 | 64 |
| Gateway, during 30 replacements of 800,000 blocked buyers through another gateway | 200 | 231 | 144 |
| The gateway that parsed them | 200 | 245 | 163 |

On that small node, fewer of 600 concurrent searches with a time filter were complete: 93 against 134. With 8 threads, a node of 12 GB or more keeps all 48 reads.

## Tests

`WalksAmongDelistedRowsKeepTheBufferLimit`, `ReportedReserveIgnoresABurstAndFollowsALastingOverhead`,
`tests/integration/test_hot_node_memory.py`, `ToggleHistoryTest`, `BufferReservationTest`, `HistoryBeyondItsMemoryLimitExpiresEarly`, `ListContinuesAcrossLookupPages` and
`tests/integration/test_search_node_memory.py`.

## Cost

A read at a position that expired early needs another replica, or is partial. So is a long walk beyond the limit of the buffers.
