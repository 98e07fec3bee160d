# L5: uploads beside imported rows were never rebuilt from the log

## Symptom

Found by an independent model tester. After a bulk import, the loss of a later handoff's row file and
index file made every rebuild of the partition fail.

## Cause

`make_fallback` recovered every damaged segment from its index file, also one whose rows it then read
from the log.

## Fix

It drops each row set that lies after the task's first logged position. That also covers the uploads
inside an import's own segment, and merges and splits, which share the function. It costs nothing.

## Test

`LostSegmentOfUploadsBesideImportedRowsIsRebuiltFromTheLog`.
