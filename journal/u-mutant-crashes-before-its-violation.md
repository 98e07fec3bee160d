# U: a mutant was sometimes not detected

Found by a full CI run, which reported `handoff_starts_during_cold_split` as not detected, with exit code -11.

**Cause.** Eight threads run a mutant's seeds. Seed 1 of this mutant reports a violation, and seed 7 crashes it. A crash does not
count, so the result depended on which seed ended first. The unchanged code passes both seeds.

**Fix.** After a crash without a violation, `check_mutants.py` runs the seeds in order on one thread. A crash still does not count.

**Cost.** None without a crash.
