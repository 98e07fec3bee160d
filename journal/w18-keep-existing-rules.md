# W18: `--keep-existing-rules` dropped block lists and suspensions

Found by an independent model tester, on real processes.

**Symptom.** A mode that was set during the import discarded that merchant's imported lists. The versions of
omitted rules were stored, so the event with those rules was stale.

**Cause.** The option looked at the modes in step 3, and filtered only the rules.

**Fix.** It uses the modes at the import's start time, which all shards and resumed runs share, and omits
those merchants' versions too, unless their stored rules equal those of the files. They do when an interrupted
`--as-uploads` is repeated, which at first lost these versions.

**Test.** `test_existing_rules_are_those_at_the_start_and_get_no_version`.

**Cost.** One more read of the log with this option.

**Two races with a client's mode,** a lead from review, shown on real processes.

- The version of a merchant with equal rules was stored although an older write had changed them since, so a suspension's event was stale.
  The command now omits the versions of a kept merchant after any versioned write during its run, and the log
  [rejects](w8-lower-version-beats-import.md) a write of versions that missed one.
  Test: `test_conflict_that_arises_while_delistings_are_sent_can_be_resolved`.
- While log time stood still, a later mode counted as existing, and the files' block list was dropped. The start is now a position. For a bulk import, the
  command finds it by replaying the manifest up to its preparation. The first test covers that too.
