# H8: damaged store files with an intact copy stopped handoffs and backups

## Symptom

Found by an independent model tester. A row file that returned EIO was never repaired. Backups failed on
a repaired import file. A late put replaced the file of a repeated shuffle.

## Cause

Only checksum errors counted as damage. A backup verified sections that no segment used. A repair reused
the keys of the run that had failed.

## Fix

A range that fails four reads in 1.5 s, while the store's marker is readable, counts as damaged; nothing
is deleted before a rebuild has succeeded. A backup verifies the sections that its manifest uses. A
repair, of a shuffle or a build, has its own key prefix.

At first, a few seconds of read errors could thus replace exact imported vectors with quantized ones. An
independent model tester found that. A recovery from an index file now
[waits out read errors](l18-read-error-truncates-log.md).

## Tests

`test_only_a_lasting_read_error_is_damage`, `LatePutOfAFailedShuffleDoesNotReplaceTheRepeatedOutput` and
`test_backup_accepts_a_damaged_section_that_no_segment_uses`.

**Two regressions of the handoff's restart**, found by an independent model tester. The log did not permit a builder
to set `needs_job_restart`, so it refused that report and every later one, and handoffs hung. And any `kAborted` set the
field, also that of a builder's restart, which discarded the finished tasks. The field is now permitted, needs feature
level 3, and follows only `make_job_restart_error`. Tests: `BuilderEndsOnlyItsOwnAttempt`,
`BuilderRestartKeepsTheFinishedTasks`.
