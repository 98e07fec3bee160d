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
