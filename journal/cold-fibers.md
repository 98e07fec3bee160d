# Cold searches as fibers

The node's pools and its quota were later replaced: see [read-scheduler.md](read-scheduler.md).

Measured as in `event-loop.md`, one run each.

## Problem

A cold search went from the connection's thread to a pool thread and back, and that thread slept once per
round of reads. Blocking the connection's thread had left 5% of answers partial in the review's prototype.

## Options

| Option | Verdict |
|---|---|
| Rewrite the search as a state machine or coroutine | Touches every caller of the page reader, and g++ 12.2 miscompiles some coroutines |
| Boost.Context fibers behind `PageReader` | Chosen. The index is unchanged |
| Wait for the ring through epoll | Each completion would wake the loop. Instead it waits in `io_uring_enter` for all pending reads, for at most 500 us |
| Registered buffers | Not built: pinning pages was 1.4% of the node's profile, and the buffers would count against `RLIMIT_MEMLOCK` |

The pool remains for overflow, because fairness, shedding and the work budget live there.

## Result

Per search at 1,500/s, all with `tiers=all`. The second run also has loop scaling.

| | Context switches | Sends | Cold CPU, us | As a ratio to the gateway's | p99, ms |
|---|---|---|---|---|---|
| Pool | 6.94 | 1.21 | 973 | 4.0 | 68 |
| Fibers | 2.42 | 0.97 | 1,000 | 3.7 | 21 |

I expected 15% less CPU. The gain is at most 7%, which is within the noise; the switches and the tail are
the clear effects. Afterwards the index was 60% of the node's time and the kernel 28%.
