# U: a search node's files from before a restore

## Symptom

Suspected by an independent model tester, and confirmed by reading; the wrong answer was not shown. A
node that kept its data directory, and was assigned a segment before it applied its first manifest, kept
that segment's deltas or mask checkpoint from the original cluster.

## Cause

Those files are named by segment ID and matched to the log by position, time and term, all of which a
restored cluster can repeat during a standstill of log time.

## Fix

A restore gives every segment a new ID after a random gap. Such a node downloads its index files again.

## Test

`test_restored_cluster_reuses_no_id_of_the_original`.
