# L17: `export` and `backup` deleted or overwrote a user's files

## Symptom

Found by an independent model tester. An export removed `images-000-of-002.jsonl` and replaced
`delisted.jsonl`. A backup removed old `*.tmp` files in a directory that it refused.

## Cause

Both took a prefix or suffix of a name as proof that they had written the file.

## Fix

An export removes only names of its exact temporary pattern. It refuses files with its final names,
unless its lock file shows that an interrupted run published them. A directory store hides and removes
only names with its own random suffix, and lists every other file as an object. It costs nothing.

## Tests

`test_export_keeps_foreign_files`, `test_export_that_is_killed_while_it_publishes_can_be_repeated` and
`ListingRemovesOnlyItsOwnTemporaryFilesThatStayUnchanged`.

## Nodes

Another independent model tester found the same at a node's start: a builder emptied `builds/` in its `data_dir`, and a
search node `segments/`, with a backup in one of them. Both now delete only entries with the names that they give, which
every release has kept. Test: `test_starting_node_deletes_only_its_own_files`.
