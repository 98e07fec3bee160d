# B7: a sharded export failed after the advised rebuild

## Symptom

Found by an independent model tester. Each repetition stopped at the same damaged row file.

## Cause

It joined the failed export, whose plan named the old files.

## Fix

A shard that finds damage ends the shared export, as does one that fails before any other has joined.
All shards then run again.

## Test

`test_sharded_export_succeeds_after_the_advised_rebuild`.
