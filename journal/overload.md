# Overload

All figures are measured with `python -m bench.overload` on 4 cores of a 32-vCPU AMD EPYC virtual
machine that eight other builds shared, at load average 55 to 220. Capacity drifted by a factor of up
to 2 within a minute, and the indexes were replaced between runs. A share is complete answers per second
over closed-loop capacity.

## Problem

Release 0.1.0, one run each:

| Bottleneck | Share at 3 times | At 10 times | Delisting visible |
|---|---|---|---|
| Gateway | 0.04 | 0.01 | Only after the load ended |
| Hot | 0.80 | 0.01 | At 10 times, only after the load ended |
| Cold | 1.08 | 0.81 | 0.06 s |
| Log | 0.11 | 0.19 | 6.1 s, after the load ended |

By the code, an event loop reads one TLS record of node replies per pass over its ready handlers, and up
to 128 client requests. It answered 30,000 searches per second, nearly all as `overloaded`.

## Decisions

- **Shedding early is not enough.** A refusal still needs a receive and a send. At a third of a search
  each, refusing 9 of 10 requests takes three times the CPU that there is (calculated). HTTP/1.1 allows
  one request per connection, so delaying the refusal is backpressure. The price is a late 429.
- **Admit when the loop is idle**, rather than up to a fixed count. A count cannot tell CPU-bound
  searches from those that wait for a paused cold node or a log position.
- **The gateway limits reads per key and tier**, from the queue delay that nodes report. Round-trip time
  would include the gateway's own delay and work beyond the budget. See also `work-budget.md`.
- **Disconnects are found by one `poll` every 100 ms**, for reads that old only. A pending receive per
  request would add system calls to every search.
- **Compressed bodies get 415.** Inflating would be work before admission that the sender chooses.
- **Keys are checked where a request acts.** A check on arrival cannot cover a pause after it. A write
  carries a log-time deadline of 4 s after the key's last confirmation, an admin edit checks the key in
  the manifest that it replaces, and a read checks it at delivery.

## Steps and wrong guesses

| Step | Observation |
|---|---|
| Newest first after 20 ms | A closed loop of 32 connections, which the cold tier could serve, got 14% partial answers. With 120 ms there and 150 ms in admission: none |
| 4,000 refusals per second on a saturated loop | Gateway shares 0.72 and 0.76 at 3 times, 0.93 and 0.82 at 10 times. The 0.72 and 0.76 runs also had up to 3% partial answers |
| 1,700 per second there, and a fixed limit of 512 hot reads per key | 1.03, 0.96; 0.87, 0.93, without partial answers. The corpus also shrank, so that the hot node was no second bottleneck |
| Clients with a 1 s timeout | I predicted a share of 0.55 from their reconnects, and measured 0.95. Refusing faster once clients leave gave 1.03, which is within the noise, and cut timeouts from 1,366 to 295 per second |
| 6,000 such clients against a limit of 4,096 | 0.50 before that change and 0.59 after. **This misses the goal of 0.8.** Each connection over the limit is refused, closed and opened again. Pacing `accept` would fix it, and would put removals behind the flood in the kernel's backlog |

Other runs below 0.8: cold 0.65 at 3 times with two nodes on one core, cold 0.64 at 10 times, and log
0.62 at 3 times. Their neighbors were between 0.85 and 1.24. In separate cold runs, page reads per complete
answer rose only from 53 to between 53 and 57 under overload, so I attribute the cold ones to the machine,
without proof. One early hot run showed its delisting only after 4.4 s, about when the load ended. It did
not recur in four runs with the version 2 index, and I did not find its cause. The benchmark now keeps the
load on until a delisting is due. HTTPS and a quiet machine were not measured.

## On idle machines

Measured on 8-vCPU virtual machines. Gateway, hot and cold stayed above 0.8 in all 18 final runs.

**The probe was wrong.** With the hot tier saturated, a delisting took 8.6 to 9.1 s in 11 of 12 runs.
The probe searched for a random vector, which the recalibrated hot index makes expensive, and required
a complete answer. Its partial answers lacked the product from 0.33 s on, with the reason `work_limit`.
It now names its merchant, and sees the delisting in 0.01 to 0.06 s. A model that did not write the
change read it and found it as strict. This probably also explains the 4.4 s above.

**6,000 connections still miss the goal.** One load generator was itself the bottleneck (shares of
0.12 to 0.30, with the gateway's core 70% busy), so these runs use four. Ranges are over 4 to 8 runs.

| Attempt, each on top of the last | 1 s client timeout | 10 s |
|---|---|---|
| Faster refusals once clients leave | 0.39 to 0.42 | 0.53 to 0.83 |
| A refused connection stays open | 0.48 to 0.70 | 0.63 to 0.87 |
| Waiting reads are polled every 500 ms, not 100 | 0.52 to 0.85 | 0.71 to 1.04 |

The profile before the last attempt was flat: `poll` took about 4%, and `malloc` and `free` about 4
points more than at capacity. With the 1 s timeout the loop also sends 4,300 refusals and accepts 1,100
connections per second. Not tried: another allocator, and pacing `accept`.

**The log missed it in some runs.** The next section has the later measurements.

| Run length | Shares at 3 times | At 10 times |
|---|---|---|
| 10 s | 0.70, 0.63, 0.86, 1.02, 0.94, 0.99 | 0.95, 0.79, 0.92, 1.00, 1.05, 0.92 |
| 40 s | 0.87, 0.93, 0.97, 0.82, 1.08, 1.16 | 1.16, 1.04, 0.90, 1.08, 1.19, 0.88 |
| 30 s, final code | 1.12, 1.03, 1.12 | 0.84, 0.70, 0.71 |

The mean is 0.94, and the log's capacity itself ranged from 940 to 2,100, because it is measured for 3 s
beside 12 busy processes. In the last row the rate under overload was 1,310 to 1,460 at 10 times, and
1,360 to 1,930 at 3 times. So this may be the denominator's noise, but that is not shown. Next: give the
log a steady CPU quota and measure capacity for as long as the overload.

## The log with a steady CPU limit

Beside 12 busy processes, the log's share of its core depended on how many of its threads were runnable. The
benchmark now stops and continues the three replicas, so that they run for 8 of every 24 ms. It picks the
better of 32 and 256 connections as before, and then measures capacity for half of the overload's length before
it and half after it. The offered rates, the 4 s limit and the 0.8 are unchanged. The replicas' CPU time is 0.41
to 0.45 cores, presumably because the signals wake every thread.

Every run, measured with `--roles log --duration-s 30` on 4 cores of the shared 32-vCPU machine at load averages of 40
to 80:

| Code | Factor | Capacity | Share | Delisting, s |
|---|---|---|---|---|
| Before [batching](write-cost.md), 20 s | 10 | 1,479 | 1.12 | 0.21 |
| After | 3 | 1,880, 1,730, 1,911 | 1.11, 0.81, 1.15 | 0.37, 0.31, 0.43 |
| After | 10 | 1,453, 1,437, 1,697 | 0.93, 1.13, 1.15 | 0.37, 0.48, 0.33 |

All pass. The one run of the earlier code passes too, which suggests that the misses came from the
measurement. The shares still spread widely on this machine, and 0.81 has no margin; an idle machine was not
measured. The only change aimed at overload is that a refusal now waits for the next heartbeat instead of starting a
quorum round.

## 6,000 connections on the epoll loop

Measured on a 32-vCPU virtual machine that ran several scenarios at once on disjoint cores. Capacity is
the best of 32, 256 and 1,024 connections, so that batching cannot lower the denominator. The client is
unchanged apart from sharing the new socket code.

| Attempt | Shares with a 1 s timeout | With 10 s |
|---|---|---|
| The epoll loop, which sees disconnects without `poll`; batching off | 0.70, 0.78, 0.67, 0.71 | |
| Batching on | 0.74, 0.82, 0.79, 0.73 | 0.71, 0.85 |
| Also pooled socket buffers, a reused reply message, and refusals within 600 ms | 0.89, 0.83, 0.90, 0.93, 0.90, 0.75 | 0.81, 0.93, 0.89, 0.79, 0.75, 0.67 |

The last row's changes were not timed apart, and its capacity runs were 4 s long. **Four of its 12 runs miss
0.8.** Capacity ranged from 27,000 to 41,000 between runs, and two of the misses had the two highest
capacities, while complete answers stayed between 25,000 and 33,000 per second. So some of it may be the
denominator's noise, but that is not shown.

The profile before the last row: sends 30% (8 points of it waking the local clients), `malloc` and `free` 12%,
and accepting and closing about 3%. So I did not pace `accept`, which has little to gain and delays removals.
Not tried: a higher connection limit, which would let all 6,000 queue, as 4,000 do at shares above 1; and
mimalloc under this load.

## Fibers broke the isolation of keys

Default cold searches beside another key's flood of random vectors with `limit` 100 had been 95% complete.
Meanwhile the budget had begun to grow with `limit`, and ordinary searches had moved to the loop, where they
were one thread against the flood's four. The first row is from the machine above, and the others are single
8 s runs at load average 60.

| Version | Complete |
|---|---|
| Fibers | 83%, 77% |
| Ordinary searches go to the pool while it is full | 79% |
| Instead, other keys get one thread per core beside short reads | 76% |
| Also no background work while those threads are taken | 93% |

Hot searches fell to 92% while the flood's searches began on the loop. With `limit` above 50 sent straight to
the pool, they were 99.97% complete.

## A saturated gateway without the batch timer

The [comparison with 0.2.0](comparison-with-0.2.0.md) showed shares of 0.79 against 1.13, and blamed the removed batch timer.
Most of that difference is the denominator: the timer slowed a closed loop, so 0.2.0's capacity was a quarter lower. Its complete
answers under overload were only about a tenth higher.

No admitted work is wasted: no run had a late or partial answer. The profiles at capacity and under overload have the same
shape, with `sendto` at 31% to 38% and no function of ours above 2%. At 4,000 connections the queue was about 120 ms long, just
under the 150 ms that turn it newest first. So all connections were served in rotation, and I attribute the loss to their cache
misses. There were no hardware counters to confirm that. Single runs on a shared Zen 5 machine gave 0.91 before these
changes and 0.76 after them, of capacities of 31,000 and 43,000.

Measured at 3 times capacity on an otherwise idle AMD EPYC (family 25) virtual machine. Cells are three runs' complete answers in
thousands per second, and their shares. The first three rows ran side by side for 8 s, and the last for 16 s in another series.

| Attempt, each on top of the last | 4,000 connections | 6,000 connections, 1 s timeout |
|---|---|---|
| Before | 31, 33, 36; 0.71, 0.76, 0.84 | 22, 30, 30; 0.54, 0.70, 0.71 |
| Newest first after 20 ms | 34, 31, 35; 0.82, 0.74, 0.89 | 23, 26, 28; 0.60, 0.68, 0.63 |
| Fast refusals within 700 ms instead of 600 | 36, 37, 37; 0.84, 0.87, 0.85 | 28, 22, 30; 0.64, 0.58, 0.66 |
| Newest first beyond 512 requests instead; a connection sweep every 500 ms instead of 100 | 37, 36, 38; 0.82, 0.74, 0.79 | 27, 28, 28; 0.63, 0.58, 0.56 |

The third row changes nothing at 4,000 connections, so its difference from the second is the noise. A length replaced the 20 ms
because on a slow machine, those would give 429 to a closed loop of a few dozen connections. A disconnect now starts its own
timer, so the slower sweep does not delay cancellation.

With a 1 s timeout, each of 5,500 waiting connections needs a refusal within that second, or reconnects. That is 6,500 refusals
per second, each a receive and a send on a cold socket that wakes a client. At a third to a half of a search each, the
limit is a share of 0.93 to 0.95 (calculated). Waking clients takes 10% of the profile, and the rest of the gap is spread evenly.
