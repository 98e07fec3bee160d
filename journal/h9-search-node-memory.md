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

## Not changed

The buffers of concurrent searches and a gateway's rule history have no budget of their own.

Graph walks among removed rows therefore still exceed a hot node's limit, as
`tests/known_issues/test_hot_node_memory.py` shows. No fix was attempted, for lack of time.

## Tests

`ToggleHistoryTest`, `ListContinuesAcrossLookupPages` and
`tests/integration/test_search_node_memory.py`.

## Cost

A read at a position that expired early needs another replica, or is partial.
