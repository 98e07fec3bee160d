# Bounded replies

All figures are measured in single runs on 3 cores of a 32-vCPU AMD EPYC virtual machine at load
averages of 40 to 60, with the cluster and its clients on those cores. They show only large effects.

## Problem

Release 0.2.0 limited what a request costs to receive, and nothing after that.

| Load on a gateway with two loops | Another key's searches in 0.2.0 | Afterwards |
|---|---|---|
| 150 clients ask for a list of 1M buyers and read nothing; `node.memory_mb=1000` | Slowest 11.8 s, at 2,767 MB | 0.015 s, at 43 MB |
| 3,000 connections repeat `GET /metrics` | Median 604 ms | 1 ms |

With a descriptor limit near `gateway.max_connections`, clients took every descriptor and `accept` failed
silently. Heartbeats used connections that were already open, so the gateway looked healthy.

## Decisions

- **Render rules in parts, on the loop.** A version of the rules is immutable, so a reply needs only a
  pointer and an index. Rendering on another thread would still buffer 19 MB for each reader, and paging
  would change the API. The length is unknown without a pass over the regions, so the reply is chunked.
- **Count what a reply retains.** A slow reader keeps a replaced version alive. Readers of one version
  share a reservation, or else 150 readers of one list would mostly get 429.
- **One budget, in which a flow holds as much as it leaves free.** The earlier 256 MiB per class summed to
  more than a small gateway has, and one key could fill its class. This rule needs no count of the keys.
- **Share renderings instead of caching them.** A cache would let `/v1/status` miss a handoff that was just
  acknowledged. Requests wait for the next rendering instead, as writes wait for a group commit.
- **A rate for requests without a key, and a time slice for large replies.** A time slice uses all idle CPU,
  which a probe port must not take from its search node.
- **Reserve descriptors by number.** The kernel assigns the lowest free one, so closing accepted sockets in
  the last quarter keeps that quarter for the process, without counting anything.
- **Report a low limit only while it refuses connections.** A small cluster with 4,096 files is healthy.
- **`If-None-Match: *` cannot create rules.** The gateway cannot test absence atomically with the write,
  and a check that usually holds would lose exactly the updates that the header is meant to protect.

## Wrong guesses

Each route's largest reply was then requested through 3,000 connections.

| Guess | Measurement | Change, and its result |
|---|---|---|
| A list of 1,000 images is short enough to render at once | One is. But the budget let hundreds finish in one iteration: slowest search 100 ms, with 2,000 MB | Lists pass a window, as writes do: 36 ms, with 8,000 MB |
| Pausing a connection without a key after 8 reads bounds its cost | Empty lines kept 1.8 cores busy | Each read counts against the rate: 0.3 cores |
| A stalled connection holds at most 80 KiB | 120 KB with TLS and pipelined requests, renderings included | 112 KiB with TLS |
| Bodies were bounded already | Parsing 8 MiB of one-digit numbers takes 100 MB. Two took a gateway with 256 MB to 335 MB | One large parse per 1,000 MB: 187 MB |

Every other route kept the median search below 6 ms and the slowest below 60 ms. Not bounded: TLS
handshakes without a key can keep their threads busy, and manifest edits of all `admin` keys share one queue.

## Batching and loop scaling

Hot searches of 200 images at 6,000 per second from `overload_client`, in three alternating runs. Latency is
that of a separate sequential client.

| Version | Median, ms | Gateway CPU per search, us |
|---|---|---|
| 0.2.0 | 3.3, 5.4, 5.4 | 41, 66, 62 |
| 0.2.0 with `gateway.max_batch_interval_ms=0` | 0.7, 1.9, 1.2 | 55, 73, 79 |
| No timer, and connections on both loops | 1.0, 2.6, 2.1 | 93, 76, 75 |

The timer cost 2.5 to 4.2 ms and saved about 0.08 cores, so it is deleted. The last row has a higher median than
the second in every run. Two loops that compete for 3 shared cores may explain that, but it is not shown. Without
loop scaling a connection never moves, and each loop owns its share of the connection slots.

## Refusal pacing and eviction

The direct start of requests is deleted: an admission round runs in the same iteration anyway. Eviction now
takes the head of a list instead of scanning all connections. Two further simplifications were considered
and not measured, because `bench.overload` needs 4 idle cores.

| Option | Why it was not made |
|---|---|
| One refusal rate instead of three | In [overload.md](overload.md), 4,000 per second on a saturated loop gave shares of 0.72 and 0.76, and the fast rate cut client timeouts from 1,366 to 295 per second |
| No slots: beyond one limit, close the oldest connection of the largest flow | A pool above the limit would get resets instead of 429, and keeping refused connections open raised the share from 0.4 to between 0.5 and 0.7 |

## Overload without the timer

On an idle machine, `python -m bench.overload --roles gateway --factors 3 10` gave 30,000 complete answers per
second and shares of 0.79 and 0.75, against 35,000 to 38,000 answers in 0.2.0. I guessed smaller batches or
per-request accounting, and found neither. Measured on 6 cores of the 32-vCPU machine:

| Measurement | 0.2.0 | Current |
|---|---|---|
| Both gateways on one core at once, load average about 45: CPU per answer with 256, 1,500 and 4,000 connections, us | 25.7, 33.1, 34.3 | 25.3, 32.7, 33.9 |
| Five alternating runs of 4 s, 4,000 connections: answers per second | 38,000 to 49,000 | 34,000 to 51,000 |
| The same runs: TCP segments per second to other nodes | 444 to 485 | 459 to 498 |
| `bench.overload --roles gateway --factors 3`, otherwise idle: answers per second (share) | 32,400 (0.68), 36,200 (0.76) | 41,500 (0.82), 45,400 (0.98) |
| The same with `--clients 4 -- --connections=1500 --timeout-s=1` | 26,300 (0.63) | 32,100 (**0.74**) |

In the first row, no symbol's share of the profile differs by more than 0.3 points with 1,500 connections. Both
versions pay about 30% more per answer there than with 256, which by itself gives a share of 0.77. Cache misses on
the connections' state are the likely cause; the machine has no hardware counters to confirm it. 0.2.0's published
shares above 1 had a capacity of about 25,000, probably lowered by its timer. **The lower rate did not reproduce
and is not explained, and 6,000 connections still miss 0.8.** Nothing was changed.
