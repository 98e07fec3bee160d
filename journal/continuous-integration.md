# Continuous integration

`make test` has to pass from an empty compiler cache within 20 minutes on 32 cores.

## Time

Measured with `.ci/run` and an empty cache, with the Debian packages already installed, on a
32-vCPU AMD EPYC virtual machine. Other jobs used 6 cores or more throughout. The run took
19 min 47 s and 247 core-minutes.

| Stage | Seconds |
|---|---|
| Release build and Python tools | 235 |
| Linters, simulation and Spin, concurrently | 266 |
| Unit tests | 9 |
| ASan and UBSan: build, unit tests, cluster test | 151, 53, 11 |
| TSan: build, unit tests, cluster test | 98, 64, 20 |
| Fuzzers: build, run | 59, 11 |
| Python tests, 8 workers | 195 |

clang-tidy alone needs 60 core-minutes. CTest first ran one process per library, so the cold
index's tests set the duration; it now runs one per case. Under TSan, single recall tests still took
260 s and 274 s on a loaded machine, so seven of them run only in release and under ASan. The Python
tests run last and alone: at a load average above 100, three exceeded their time or availability
bounds.

## Failures found

- Two report tests crashed inside libprotobuf under TSan. `map_field.h` adds two members when
  `__SANITIZE_THREAD__` is defined, and Debian's library is built without them. The preset undefines
  the macro.
- With one process per case, TSan sometimes reported spdlog's first use. The guard of its
  function-local static lies in the uninstrumented library. Only that constructor is suppressed.
- A fully covered search missed an image's own vector after one replica was killed. A race in the
  hot index was the first suspect. A reproduction missed in 18 of 48 runs; the inspected misses were
  among the first three searches and had an `as_of_position` below the upload. The gateway reads at
  the position that it last saw on the chosen replica, which the 4 s bound allows. The tests' setup
  now waits for that bound.
- A mount namespace created while the fault tests run keeps their volumes mounted, so the remount
  after a power loss times out.

## Failures before release 0.3.0

| Symptom | Cause | Change |
|---|---|---|
| An import of identical vectors hung | The importer compared a partition with the builder's memory, not its budget. A smaller cost per row exposed that | It uses the budget |
| One failed search in 1 of 16 mixed benchmark runs | A correct 404 for a query image overtook the acknowledgement of its removal | The benchmark judges 404 replies after every write has ended |
| 2 of 913 answers were partial after a move to a node that had been paused | The controller dropped the only other replica 16 ms after the new one was ready, while gateways still considered it lagging | The old replica stays for 1 s after a silence |
| With six clusters on four cores, the benchmark did not start in 60 s | Probably its serial TLS handshakes; not confirmed | It waits 10 s for each pool |
| At that load, no join happened in 60 s | Snapshots fell behind the uploads, so no partition shrank | None: CI gives each cluster four cores |
| With 1 of 24 shifted ID sequences, `UnderestimatedImportIsServedAndThenHandedOff` overfills a disk by 0.12% | Probably that staging checks memory and no disk space | None |
