# U: an election of the log's leader ended an import

Found by a soak of the test suite, on real processes.

**Symptom.** `kestrel import` exited with "the outcome of an attempt sent to an earlier leader is unknown".

**Cause.** The new leader paced the write, and so refused it without an entry. That says nothing about the first attempt, and the
command took the error for final.

**Fix.** It repeats the write within its timeout of 30 s. Imported rules, delistings and versions only add, and the log compares each copy with
the writes since its check. The later copy of imported rows is rejected as outdated. It costs nothing.

**Not changed.** A command's manifest update can end the same way, if it also meets a version conflict. Not every edit can be applied
twice, so the command reports the error. `restore` appends nothing.

**Test.** `RepeatsAWriteThatAnElectionLeavesWithoutAnOutcome`.
