# U: a repeated shuffle could lose or duplicate recovered rows

## Symptom

Found by reading, and not shown on real processes. It needs the loss of an import's hot row files and of
a shuffle file during one handoff.

## Cause

A build repeated a lost shuffle for its own partition, while the other builds used the first shuffle. A
vector that is recovered from the hot index is quantized, so the two shuffles could route it to
different partitions.

## Fix

The build now makes the controller start the whole handoff again, which costs the finished builds. Rows
that the log holds are exact, and are still read from it without a restart.

## Tests

`LostShuffleOutputWithImportedRowsRestartsTheHandoff` and
`BuildWithoutItsShuffleOutputRestartsTheHandoff`.
