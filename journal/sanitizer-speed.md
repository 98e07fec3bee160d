# Faster sanitizer tests

## Problem

After the [unity builds](halving-ci.md), a run on 32 otherwise idle cores took 12.5 minutes for the builds, linters and simulations,
and then 20.8 minutes (27,164 core-seconds) for the unit tests of the three builds. In a typical index test, 40% of TSan's time was in
`MemoryAccessRange`, which checks every vector load.

## Options

Measured once each, in user CPU seconds, on a busy 32-vCPU AMD EPYC virtual machine.

| Build | `BestMatchTest.*` | `BalancingTest.LargestPartitionIsNearTheMean` | Verdict |
|---|---|---|---|
| TSan: GCC 12 `-O1` and its runtime | 235 | | Before |
| The same objects, with LLVM 14's runtime | 107 | 97 | |
| The same at `-O2` | | 34 | **In use** |
| TSan: clang 14 `-O2` | 68 | | Rejected. Clang does not instrument accesses of over 16 bytes, and a [real race](sampled-free-slots.md) had a 32-byte load on one side |
| ASan: GCC 12 `-O1` | | 55 | Before |
| ASan: GCC 12 `-O2` | | 33 | Compiles a quarter slower than clang |
| ASan: clang 14 `-O2` | | 21 | **In use** |

With LLVM's runtime, the unfixed code still reported that race. All tests of both sanitizer builds then took 8,474 core-seconds,
against about 22,000 (estimated by subtracting the release build's). No test was removed or changed.

On 32 otherwise idle cores, the unit tests of all three builds now take 5.9 minutes. A whole run took 19.2 minutes with a warm compiler cache.
A cold cache adds about 6,000 core-seconds, so the limit of 20 minutes is probably still missed by about 3 (extrapolated).

Leaving the kernels uninstrumented was not tried, for the same reason as clang's TSan.

## What failed

- `clang++` links TSan's `operator new`, which collides with a test that counts allocations. Clang 14 ignores
  `-fno-sanitize-link-c++-runtime`, so the preset links with the C driver.
- Clang 14 does not define `__SANITIZE_ADDRESS__`. The two uses now go through the macros of ASan's and Abseil's headers.
- Clang 14 cannot compile libstdc++ 12's `std::views::join`, or algorithms that return a `subrange`.
- One run reported a race on an io_uring completion queue, between two calibration threads with a ring each. liburing's raw `munmap` is
  invisible to TSan, and the second ring had the first one's address. Accesses in liburing's inline functions are now suppressed. The kernel
  still refuses a ring's use by a second thread (`IORING_SETUP_SINGLE_ISSUER`).
