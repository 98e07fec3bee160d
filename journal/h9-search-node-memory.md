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

## Not changed

The buffers of cold searches and a gateway's rule history have no budget of their own.

## Tests

`WalksAmongDelistedRowsKeepTheBufferLimit`, `ReportedReserveIgnoresABurstAndFollowsALastingOverhead`,
`tests/integration/test_hot_node_memory.py`, `ToggleHistoryTest`, `ListContinuesAcrossLookupPages` and
`tests/integration/test_search_node_memory.py`.

## Cost

A read at a position that expired early needs another replica, or is partial. So is a long walk beyond the limit of the buffers.
