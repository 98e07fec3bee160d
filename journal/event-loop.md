# The event loop, batching and loop scaling

Unless stated, figures are measured in single 8 s runs of `kestrel bench` over HTTPS against `kestrel
local` (4M images, 2 gateways, 2 nodes per tier) on 4 cores of a 32-vCPU AMD EPYC virtual machine, at
load average 12 to 100 from other builds. CPU times drift by 30% with that load, so the counts are the
better evidence. They come from a preloaded library that counts libc calls, and from `schedstat`.

## Problem and roofline

A minimal epoll server without TLS or parsing, with a 900 B request and a 2,200 B reply, took:

| Requests per second | CPU per request, two runs |
|---|---|
| 1,000 | 48, 77 us |
| 6,000, about three per wakeup | 14, 16 us |
| Saturated | 6.6, 7.3 us |

So a wakeup costs 6 to 10 times the work, partly because the woken code finds cold caches. A search has
one client exchange and 1.2 to 1.6 node exchanges, so the gateway's floor is about 17 us saturated
(calculated). It takes 29 us there, over HTTP on a quiet core. At low load the only lever is the number
of wakeups.

## Options for the loop

| Option | Verdict |
|---|---|
| Keep Asio | By its source, every read is followed by one that fails, and avoiding that through `async_wait` costs an `epoll_ctl` instead. Each timer change is a `timerfd_settime`. It has no hook at the end of an iteration |
| libuv or libevent | Not built. TLS and the sleep between iterations would still be ours |
| io_uring for sockets | Not built. It saves entries into the kernel, but the profile showed TCP and wakeups, and containers often refuse it |
| Plain epoll, level-triggered, with OpenSSL on a custom BIO | Chosen. One `Stream` serves RPC, HTTP, handshakes and the load generator |

Per search at 2,000/s without writes, before and after the new loop with gateway batching. These two
changes were not timed apart, but failed reads and timer calls are the loop's, and sends are the batching's.

| Role | CPU, us | Context switches | Sends | Receives (failed) | epoll |
|---|---|---|---|---|---|
| Gateway | 298 to 205 | 2.97 to 0.71 | 2.65 to 2.12 | 5.30 (2.65) to 2.10 (0) | 6.48 to 0.60 |
| Hot | 407 to 349 | 1.55 to 0.92 | 1.39 to 0.86 | 2.74 (1.37) to 0.86 (0) | 3.68 to 0.90 |
| Cold | 248 to 267 | 1.50 to 1.45 | 0.27 to 0.29 | 0.56 (0.28) to 0.28 (0) | 1.11 to 0.56 |
| Log | 74 to 80 | 1.10 to 1.04 | 0.54 to 0.51 | 0.96 (0.48) to 0.50 (0) | 2.14 to 1.18 |

The log is the control without batching: halving its system calls gained nothing measurable. The gain is
from fewer wakeups. The price is latency: the median hot search went from 0.9 to 4.4 ms.

Batching alone, later, with `gateway.max_batch_interval_ms` 0 and 2 alternating in 5 s runs at 2,000/s:

| Interval | Gateway, us | Its context switches | Hot, us | Hot sends | Median hot search, ms |
|---|---|---|---|---|---|
| 0 | 243, 230, 242 | 1.9 | 332, 301, 318 | 0.99 | 0.9 |
| 2 ms | 164, 191, 180 | 0.67 | 270, 300, 283 | 0.77 | 3.8 |

## When to batch

| Rule | Fault |
|---|---|
| Above a rate of events | One sequential client makes 5,000 events per second, and would lose most of its speed |
| Above a number of requests in progress | A closed loop of 32 connections would be capped at 8,000/s (calculated) |
| A tenth of the time between two requests of a connection | Chosen. It bounds what a closed-loop client loses, and needs 10 connections in rotation |

The chosen rule cannot tell a closed loop from an open one whose pool reuses the newest connection, so
such a client gets little batching at low rates. Nodes have no interval: they receive the gateways' batches.

## Fewer loops

Four loops divide every batch by four, so a gateway starts with one and moves connections between
requests. For nodes, `node.threads` 1 against 4 at 1,000 searches/s gave, as a ratio to the gateway's CPU
time in the same run, 1.31 and 1.29 against 1.45 and 1.46 (hot), and 0.89 and 0.87 against 0.94 and 0.97
(cold). So nodes scale too. They also need it: connections of idle gateway loops made round-robin
assignment uneven.

## Smaller attempts

| Attempt | Result |
|---|---|
| mimalloc, preloaded, 6,000/s, alternating | Gateway 86 and 94 us against 99 and 100; hot 181 and 219 against 180 and 186. Rejected: about 2% overall, and the memory limits rest on glibc's trimming |
| A thread's pool of socket buffers, and one reused reply message | Not separable from the noise here; see `overload.md`. The gateway still makes 35 allocations per search |
| TLS | OpenSSL 3.0 takes 13% of the gateway, in part looking up parameters by name for each record. Batching shares node records. A record layer of our own was not worth its risk |
| JSON | simdjson takes 2 to 3% of the gateway and no writer function over 0.7%. Left alone |

What remains at the gateway is flat: 40 to 45% kernel, mostly the one send per client reply.

## The gateway's CPU time at moderate load

**The target of 70 us per search is missed.** On 8 otherwise idle cores (family 25, 4M images, two gateways), a search costs the
gateway 182 to 192 us at 6,000/s and 92 to 96 us at 20,000/s. One saturated loop needs 21 to 24 us with a single node. All
figures are measured.

A search already stays on one thread in each process, unless a node has a backlog. At 5,000/s on the shared machine, the kernel has 46%
of the gateway's samples: `sendto` 25%, `epoll_pwait2` 15% and `recvfrom` 3%. Switching and waking threads are 22 of those points, and
timers under 1. TLS takes 10%, and no function of ours over 0.6%. So the same code runs several times slower after each wakeup.

| Attempt | Result | Decision |
|---|---|---|
| One loop instead of two, 9,000/s on 6 shared cores | 105, 86, 99 us against 132, 134, 101 | Left to `gateway.threads`: see [local-replica.md](local-replica.md) |
| Huge pages and a larger thread cache for `malloc`, same runs | 131, 127, 123 us | Rejected |
| A time slice of 0.3 ms for the gateway, one run | 138 us against 137, and twice the p99 | Rejected |
| `SCHED_BATCH` for gateways and nodes, 8 idle cores, 20,000/s | Equal CPU. Hot p99 13.9, 7.9, 7.0 ms against 15.9, 11.1, 10.1 | Not adopted: such a thread cannot preempt a builder, and that was not measured |
| The same at 6,000/s | 184, 165, 175 us against 190, 182, 192. Hot p99 4.7, 4.5, 4.1 ms against 3.8, 3.4, 3.4 | |
