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
