# Halving the duration of CI

`make test` had grown from [20 minutes](continuous-integration.md) to between 35 and 42 on 32 cores.
A review attributed most of it to headers that each of 700 files parsed again, in four builds and in
clang-tidy, and to stages that ran one after another with idle cores.

All figures below are measured on a 32-vCPU AMD EPYC virtual machine at a load average of 50 to 150.
Wall times meant little there, so they are CPU times, which sibling threads inflate. Figures marked
"review" come from single runs on one core before this work. The whole run was not timed before and
after, so the gain of the scheduling changes is not measured.

## Changes

| Change | Gain by itself |
|---|---|
| One unit per target in the sanitizer and fuzz builds | Review: 47 to 17 core-seconds for `gateway/query`, and 98 to 29 for `builder`. The whole fuzz build now takes 24 core-minutes, and the ASan build at most 69, which includes some units compiled twice |
| One unit per target for clang-tidy | Review: 171 to 21 core-seconds for `gateway/query`. The units of the whole tree take about 26 core-minutes. At half today's file count, the run per file took 60 |
| ccache's depend mode | A miss no longer runs the preprocessor first. That took 0.3, 0.7 and 1.0 s for files that compile in 4.2, 8.7 and 11.1 s, so about 8% of all compilation |
| One job pool for the builds, linters, simulations and models | No CPU time. Four builds and the linters no longer each end with idle cores |
| One CTest run for three builds, longest first | No CPU time. One slow tail instead of three |
| A mutant tries its recorded seed or test first, and a test binary stops at its first failure | Twelve sampled mutants needed 1 to 534 seeds, 982 in all, and now need one each until the simulated code changes |
| 24 workers for Python tests without time bounds | No CPU time. 951 such cases used 81 core-minutes, about half a core per running test, so 8 workers left most of 32 cores idle |

The unity builds needed about 40 renamed constants and one renamed alias. No function had a duplicate.

The first records of durations came from these runs. Those of the TSan and release unit tests were
scaled from ASan's, until `make record-schedule` replaces them.

## What remains

The 1,491 unit tests pass in the ASan unity build, and take 65 core-minutes. With the release build's
82, the figures above and guesses for the TSan, simulation, Spin and fault stages, the run needs about
580 core-minutes. That is 18 minutes on 32 cores that are never idle, and tests with time bounds need
idle cores. The extrapolated duration is therefore 22 to 25 minutes, which misses the limit of 20.

A first whole run, from a cold cache on 20 of 32 cores beside other work, took 18 minutes for the builds, linters and simulations (15,200 core-seconds),
9 for the Python tests without time bounds and 7 for the others. Its unit tests were interrupted. TSan's took two to three times their scaled estimates: starting the longest first runs
many tests with several threads at once, and some passed 450 s. CTest's timeout, which only ends a hung test, therefore rose from 600 to 1,500 s.
The new `SearchWorkTest` has one thread and takes 30 s in the release build, so it runs under ASan but not TSan.

## What clang-tidy sees in a unit

The sources become included files, so `HeaderFilterRegex` had to match `*.cc`; without that, every
finding disappears silently. `misc-unused-using-decls` ignores included files, and a use in a later
file would hide an unused declaration. It runs separately on the 88 files that have a
using-declaration. `bugprone-suspicious-include` reports the unit's own lines. A line filter omits
those, which keeps the check for the sources. The static analyzer was not enabled before either.
`tests/tooling/test_ci_scripts.py` plants ten violations in an included source, from each family of
checks, and a source that belongs to no target is an error.

## Which Python tests need four cores

1,014 cases, all but the fault, overload, key isolation and expensive write tests, ran with 14
workers on 8 cores that other jobs used too. That is less than half the CPU that they get in CI.
One failed, on the 400 ms bound of a search. The timed group has that test's file, every test that
uses the history checker or the monotonic clock, and the files with short timeouts: about 130 cases.
Classifying whole files would have been simpler, but many files have one such test among ten others.

## Rejected

| Option | Measured | Reason |
|---|---|---|
| A precompiled header in the release build | 4.2 to 3.2 s for one file (review: 47 to 35 for a library). It takes 8.4 s and 165 MB for each set of flags. ccache caches nothing unless `pch_defines` and `time_macros` are ignored, and then hits across checkouts | It would save about 40 s on 32 cores, extrapolated. But the release build is the only one left that detects a missing include. It remains the next change to make, with unity builds of the release tests, a third of that build |
| `--param ggc-min-heapsize=1048576` | 4.2 to 3.8, 8.7 to 9.0 and 11.1 to 7.5 s | Too noisy to justify new flags |
| Make's jobserver as the pool | | Ninja 1.11 does not support it. The pool is a set of file locks, which compilers enter through `CCACHE_PREFIX`, so the build commands are unchanged |
| Unit and Python tests inside the pool | | Their timeouts assume that no build runs beside them |

## Wrong guesses

- `ctest --preset tsan --test-dir DIRECTORY` prints that it enters the directory, and then runs the
  preset's own tests. The combined run would have omitted two builds. It has its own preset.
- A pytest hook that runs first sees the tests that `-m` later deselects, so ordering them there
  paired the wrong tests. The order is now set after the selection.
- `std::views::iota` compiles with GCC 12 but not with clang 14, which only the fuzz build and
  clang-tidy notice. `make check` runs clang-tidy for that reason too.

## A test that skipped itself

`test_put_while_delistings_are_sent_does_not_lose_the_move` read a progress message of the import and
then sent `SIGSTOP`. If the command had sent its delistings by then, the test was skipped. strace now
injects the signal into each write to stderr, so the command cannot pass the message, and the former
condition for skipping is an assertion.
