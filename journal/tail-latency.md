# Tail latency and the read position

## Problem

A paused node returns no error. With two replicas it strands half of a partition's requests, five
times what a 10% budget of extra attempts can rescue. Separately, every answer is the state at one
read position R, and a node that has not applied R makes the search wait.

## Replica selection

Each event loop ranks a partition's replicas (healthy, recovering, suspect, lagging, ejected). Among
the best rank it runs a greedy set cover, weighted by (1 + outstanding) x latency. A hedge leaves at
the tier's 98th percentile. Ejection is only a preference: if every replica is ejected the request
still goes out, so a wrong ejection costs no coverage.

Simulated with the fixture of `src/roles/gateway/query/tail_latency_test.cc`: one loop, 1,000 searches/s for 15 s,
node latency 3 ms plus an exponential with mean 1 ms. Healthy p99 is 8.3 ms. Each row removes one
mechanism by a temporary edit.

| Variant | Paused node: p99 ms | Partial of 15,000 | Sent to it | Node at 100 ms: p99 ms |
|---|---|---|---|---|
| As built | 8.4 | 0 | 6 | 8.4 |
| No hedges or retries | 8.4 | 4 | 4 | 8.8 |
| No ranks or limits | 8.4 | 0 | 326 | 8.5 |
| Cost is outstanding attempts alone | 8.4 | 0 | 6 | 101.5 |
| No cost | 8.4 | 0 | 8 | 103.8 |
| Random replica with budgeted hedges | 300 | 6,214 | 7,561 | 103.9 |

Selection protects the p99; hedges only rescue the few requests sent before the silence is noticed.
"Fewest outstanding", the starting design, fails for a slow node: a loop has few attempts in flight,
so the slow node keeps winning ties. Extra attempts as built are 1.1% (paused) and 1.6% (slow).

## Choosing R

The first three options were rejected by reasoning, not measured.

| Option | Weakness |
|---|---|
| The gateway's newest position | Every search waits while a node inserts a 1,000-image batch |
| The lowest position that the selected nodes reported | Stale on a quiet loop, unless 100 nodes x every loop are probed 20 times a second |
| The gateway's position 30 ms ago | Waits whenever a node lags by more |
| **Per node: its last report, or the gateway's position 30 ms plus its last lag ago** | Chosen |

R is the minimum over the selected nodes only, so a lagging cold tier never affects a hot-only
search. It goes back at most 2 s; a node further behind is left out and reported as `lagging`. R does
not fall below the gateway's last answer unless a node is known to lag, which makes reads through
one gateway monotonic in the common case. That is not a promise.

## Bugs and wrong guesses

- **Extrapolating a stalled node.** The estimate assumed constant lag, so a stalled node was asked
  for a position that it never reached. A unit test found it. Above 100 ms of lag only reports count.
- **A limit of 256 outstanding attempts.** A descheduled one-loop gateway read hundreds of requests
  in one iteration, and 26% of answers at 5,000 searches/s were partial. The limit is now 1,024, and
  falls to 256 after 250 ms of silence and to 2 after 1 s. A loop that stays starved of CPU still
  gives partial answers.
- **A minimum budget of 10.** After an idle period, 64 simultaneous searches with one node paused
  gave 24 partial answers (simulated). The minimum is now 50 per loop, tier and 10 s. So below 50
  attempts per second per loop, extra attempts may exceed 10%.
- **A budget of exactly 10%** gave 10.07% over a window not aligned with its buckets. It is 1 in 11.

## Fewer hedges

A hedge at the 98th percentile should add 2% of the requests, but real clusters saw 5% to 6%. The
loser of a hedge is cancelled, and only complete replies were samples, so the late ones were missing.

Now every late reply is a sample. The 98th percentile only makes a silent node suspect, which costs
nothing, and a hedge leaves at the 99.7th. It also waits while its node answers later requests, for at
most half of the timeout, because such a search is expensive on any replica. The three changes were
not measured separately. Extra attempts per request, at 2,500 searches/s on 4 shared cores, in two
alternating runs: 1.1% and 0.55% before, 0.21% and 0.03% after. The later binary also batched its sends.

Seeded searches made the first attempts less even, and the simulated overload reached 10.07% extra
attempts again. The budget is now 1 in 12.

`LostMachineTest` simulates one loop at 35,000 searches/s on six machines at 70% of their capacity.
When one refuses connections or falls silent, over 99.9% of the answers stay complete and within the
latency limits. With real processes at 2,000 searches/s and load average 100 to 120, one hot and one
cold node of 4 + 4 were paused or killed after 4 of 15 s:

| Fault | Partial of 30,000 | Extra attempts | p99 ms, hot / all |
|---|---|---|---|
| None | 0 | 228 | 149 / 180 |
| Paused | 0, 0 | 109, 154 | 68 / 98, 92 / 131 |
| Killed | 0, 0 | 124, 240 | 95 / 117, 126 / 173 |

The other load decides the latencies, so they neither confirm nor refute the limits.

## Real processes

Measured with `IMAGES=400000 PARTITIONS=8 bench/paused_nodes.sh NODE 9 --duration-s 10` at 2,000
searches/s, on a 32-vCPU AMD EPYC virtual machine at load average 130 to 170. Three rounds; p99 of
hot searches in ms:

| Healthy | `hot-0` paused | `cold-0` paused |
|---|---|---|
| 80, 605, 1,315 | 79, 682, 2,366 | 333, 938, 3,004 |

The other load decides these figures, so they neither confirm nor refute the target of 2x. The
checker found no violation. The first round had no partial answer; the last had up to 1.5% partial
and 23% timed out.
