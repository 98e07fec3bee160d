# The CPU cost of the write stream

All figures are measured with `python -m bench.cluster_cpu writes` on 4 cores of a 32-vCPU AMD EPYC virtual
machine, at load averages of 30 to 85 from other builds. The cluster has 3 log replicas, 14 search nodes,
3 gateways, 2 controllers and a builder, with mutual TLS. The load is 1,500 uploads and 160 small writes per second. It
includes the probes of `kestrel bench`, about 100 to 250 node reads per second.

## Problem and roofline

Writes cost 2.5 to 2.9 cores, against a goal of 0.6. The profile was flat, with half of it in the kernel and
`finish_task_switch` on top. CPU time followed the number of wakeups, at 70 to 130 us each on this machine
including the cold caches afterwards, so wakeups are the figure to compare.

The floor is one wakeup in the gateway and one in the leader for each of 535 requests, about 35 for each of
25 commits (an `fdatasync` alone is 6 or 7), and 2 for each of 200 polls: about 2,300 per second.

## Attempts

Each is on top of the last, and was run once. Changes within a row were not measured apart, and other
people's changes to the event loop and the indexes landed between rows 2 and 3.

| Attempt | Recall monitor | Wakeups per second | Cores |
|---|---|---|---|
| Before | On | 36,600 | 3.07 |
| Polls every 50 ms, commits up to 25 ms, no confirmation by followers of a current replica, optional Raft responses, filtered vectors | On | 12,500 | 1.35 |
| Polls every 100 ms, a 25 ms tick, delayed delivery acknowledgements, no idle expiry timer | On | 10,300 | 1.43 |
| The same | Off | 9,200 | 1.29 |
| Appends from the gateway's own loops, commits up to 40 ms, one arena per batch, fewer apply threads | Off | 6,600 | 0.89 |

Alternating runs with `--images 100000 --set recall.cpu_percent=0`:

| Version | Cores | Wakeups per second | Idle cores |
|---|---|---|---|
| Before | 2.94, 2.68, 2.54 | 35,000 to 37,200 | 0.68, 0.61, 0.51 |
| After | 1.08, 0.77, 0.86 | 6,800 | 0.42, 0.33, 0.32 |

**This misses 0.6 cores here.** The log, the gateways and the hot nodes each use about 0.25, and the cold
nodes 0.12. The gateways' and hot nodes' figures include the probes, and the latter also graph linking. With 150
processes and 5 replicas, one run before the last changes gave 4.3 cores, of which 1.9 were there when idle:
200 wakeups per second and process.

Not tried: running a follower on its connection's thread (4 wakeups per poll instead of 2), longer idle
polls, sending controllers and builders only manifest records, and preallocated log files.

## Decisions

- **Followers choose the interval.** A replica that held responses until a common tick would share
  wakeups, but an urgent read would need a second request in flight, and 0.1.0 replicas would not do it.
- **The confirmations were the largest hidden cost.** Each follower started a quorum round every 150 ms to
  learn whether its replica lagged. A replica knows that from its heartbeats, so it now says so.
- **Reads stay 130 ms behind a stream.** Using each node's reported position would be fresher, but a gateway
  keeps its answers monotonic, so one fresh answer would make the next ones wait for other nodes. At 1,000
  searches per second, 4 of 33,000 node reads waited.
- **A fixed commit interval would throttle clients that wait for their replies.** Three batches of equal size
  are taken as that many clients, and later batches end at that size.
- **Vectors are filtered by partition ID**, without a tree version, because splits and joins never change the
  vectors that an ID stands for. A replica that does not know an ID as a leaf sends every vector. The
  risk is on the node: a joining segment must not use records that were fetched without its vectors, so it
  reads from the log up to the first poll that named its partition. The gain is bytes rather than CPU, and was
  not measured alone.

## What it costs

One run each, with a Python client and 12 processes:

| Measure | Before | After |
|---|---|---|
| Lone write on an idle cluster, p50 | 3.0 ms | 2.7 ms |
| The following search with `min_log_position`, p50 | 1.8 ms | 1.5 ms |
| The same two under the stream | 6.0 and 4.5 ms | 20.2 and 6.6 ms |
| Writes per second of 1, 4 and 16 waiting clients | 414, 719, 1,709 | 580, 899, **1,431** |
| Upload to searchable under the stream, p95 (23 processes) | 51 ms | 210 to 240 ms |

The likely cause of the loss with 16 clients is that they are too irregular for batches of one size, and so
wait for the 8 ms gap. One run at load average 46 had a write p99 of 296 ms, against 33 to 35 ms in two
runs with the 25 ms limit. I did not find its cause; the disk is shared.

## Checks

After these changes, `simulate log` passed seeds 1 to 4,000 and `simulate cluster` seeds 1 to 3,000 (simulated), and
every simulation mutant was detected. The simulations run the Raft changes and the deltas, but not the batcher,
the followers or the vector filter. `pytest tests/faults` passed once, 36 tests.
