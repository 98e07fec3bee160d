# 3 billion images, with the hot tier on large machines

## Question

The [last run](time-at-3b-cells.md) met the hot p99 of 50 ms at no rate. A hot search waited for the slowest of 9 messages to 151 partitions on 64 machines of 2 cores.
The target has machines of 8 cores, whose disks here cannot hold the cold tier. **Does 3B pass if only the hot tier is on machines of 8 cores?** One machine of 32 cores holds a sixth of that tier, and has no network.

**Answer: not on these hosts.** A hot search sent 3.4 messages instead of 9, but its p99 at 2,000/s was 63 to 132 ms. The hosts stole more time than in the last run, the CPU time did not fall, and one message's CPU time became a tail of its own.
No run had a violation.

## Prediction

These are **simulated**, with the planner's fixture and `placement_benchmark`.

| Layout | Partitions, hot / cold | Hot partitions and messages for the hits | The same for a last hit of 0.78 |
|---|---|---|---|
| 64 x 2 cores, as in the last run | 151 / 140 | 7.0 in 4.0 | 13.2 in 6.6 |
| 16 x 8, the target | 49 / 192 | 4.0 in 2.1 | 6.5 in 2.9 |
| 10 x 8 hot and 60 x 1 cold | 39 / 175 | 3.8 in 1.8 | 6.0 in 2.3 |

The cold tier did not fit 48 or 54 machines of 4 GiB, so the layout has 140 cores and 560 GiB, 9% over the target's.
With the match round, we expect 3.5 to 4 messages per hot search instead of 9, and two thirds of the hot CPU time. If round trips are as in the last run (2.7 ms at the median, 18 ms at p99),
the hot p99 at 2,000/s falls from 66 ms to between 45 and 58 ms (extrapolated). The cold tier keeps its messages, on machines of one core, with 30 ms to spare.

So the result depends on the round trips and stolen time of machines with 8 cores and with 1. A cluster of a few machines measures these first.

That pilot (**measured**: 33 cores for 6 minutes, 12M images, 1% to 3% stolen) had round trips of 2.5 to 3.8 ms at the median and 6 to 16 ms at p99, for both sizes. Its hot p99 was 21 and 35 ms with 1.6 messages. So we started the full size.

## Method

Everything below is **measured** once, unless marked otherwise. [docs/performance.md](../docs/performance.md#3-billion-images) has the layout and the commands. Both clusters together took 428 core-hours.
With their other roles but without the store, the machines equal 22 of 8 cores. *Stolen* and *sending* are as in the last run. All binaries had a temporary patch that logs each message of one search in 8, and incomplete answers.

The import ran at `d823b8fa`. In the run of 10 minutes, gateways ran `f37f37c9`, two hot nodes `c8093614` and the other nodes `d823b8fa`. From the power loss on, all ran `2159654e`, with [earlier hedges](slow-network.md) and the faster scan of cells.

## The table

Seconds count from the start of the import, or of the processes. Shares are of the machines' cores until about the 90% mark, and the rest is idle. For searches they are shares of the critical path of the fastest 90%, from the gateway on.

| Phase | Took | Limit, and how it is counted | 50%; 90%; last | Computing, sending, disk, stolen | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| **Import** | **1,768 s** | **780 s**, as in the last run | | Store: 17%, 27%, 0%, 16% | | |
| Reading input | 173 s | 21 s | 164; 168; 173 | 12%, 4%, 0%, 6% | The store, which we had misconfigured for about 100 s | No tail |
| Resolving IDs | 79 s | 38 s | 248; 249; 255 | 15%, 13%, 0%, 11% | The store, 61% | No tail |
| Training and staging | 22 s | Not counted | | One machine | The other 62 shards wait | |
| Ordering by time | 58 s | 26 s | 314; 319; 335 | 20%, 14%, 0%, 15% | The store, 51% | Not traced |
| Writing row files | 222 s | 133 s | 527; 544; 559 | 36%, 11%, 0%, 8% | Uploads, 45% | Not traced |
| Builds | 990 s | 540 s: 95,000 core-seconds on 176 cores | 1,460; 1,545; 1,553 | 55%, 7%, 0%, 7% | The store, 31% | More work: a hot build took 330 s, and a cold one 105 s |
| Loading, beside the builds | Until 214 s after them | Included above | Hot 1,399; 1,515; 1,515. Cold 1,604; 1,696; 1,767 | 7%, 11%, 0%, 9% | Builds and the store, 73% | More work: the last cold node got all six of its segments within the last two minutes of the builds, and downloaded 17 GB on one core |
| **Power loss** after about 340,000 writes | **88 s** until complete answers | **27 s**: 27 GB per hot machine at an assumed 1 GB/s | Cold 50; 70; 82. Hot 103; 116; 116 | Hot 43%, 10%, 2%, 16%. Cold 49%, 17%, 0%, 11% | The log, for 12 s, and the store | More work: a disk held only about six of a hot machine's eight or nine snapshots |
| **Evening peak, 2,000/s**, the best run | **14 ms** of CPU per search | **3.8 ms**: 74,000 distances of 20 ns, a fifth of 2.8M codes of 3 ns, 5.3 messages of 0.1 ms | | Hot 21%, 4%, 0%, 7%. Cold 14%, 8%, 1%, 7%. Gateways 18%, 22%, 0%, 10% | | |
| `tiers=hot` | Median 18 ms, p99 63 ms | 5 ms: 1.9 round trips of 2 ms, and the distances | At the gateway: 11; 26; p99 52 | 24%, 72%, 0% | 4%: queues and the gateway | **Node CPU, 55%**; the network, 32%. They had 2.9 rounds and 12 messages, and 90% had a match round |
| `tiers=all` | Median 29 ms, p99 98 ms | 7 ms | At the gateway: 21; 50; p99 95 | 32%, 48%, 15% | 4% | The disk or a queue on a cold node, 33%; CPU, 26%; the network, 23%; the gateway, 18% |
| **Evening peak, 8,000/s** | **11 ms** of CPU per search | The same | | Hot 63%, 5%, 0%, 8%. Cold 44%, 13%, 1%, 10%. Gateways 18%, 20%, 0%, 20% | | |
| `tiers=hot` | Median 47 ms, p99 183 ms | 5 ms | At the gateway: 28; 73; p99 160 | 11%, 64%, 0% | 24%: queued or paused | Queued or paused, 51%; the network, 25% |

| Per hot search at 2,000/s | 151 partitions | 38 partitions | Predicted |
|---|---|---|---|
| Messages; partitions | 9; 16 | 3.4; 6.4 | 3.5 to 4 |
| Distances | 73,000 | 74,000 | |
| CPU on the nodes, ms | 7.0 | 6.1 | Two thirds |
| Network time of a message, ms: median, p99 | 2.7, 18 | 3.6, 14 | |
| CPU time of a message, ms: median, p99, p99.9 | | 0.9, 15, 34 | Not considered |

## Every run

Pairs are `tiers=hot` / `all`. Runs lasted 12 to 20 s unless stated. Where fewer than five gateways served, we chose those with the least stolen time just before; it changed within a minute.
The replay gives each message a network time of 0.2 ms, and keeps the nodes' times and the gateway's delays (**simulated**).

| Load | Gateways | Stolen: hot, gateways, generator | Complete | Median, ms | p99, ms | Replayed hot p99 |
|---|---|---|---|---|---|---|
| *Ten hot machines, earlier binaries* | | | | | | |
| 2,000/s, ID filters filling | 6 | Up to 50% | 100% / 99.98% | 22 / 35 | 115 / 150 | |
| 2,000/s | 5 | 17%, 20%, 4% | 100% / 99.98% | 15 / 26 | 103 / 152 | |
| 2,000/s for 10 minutes | 5 | 14%, 24%, 36% | 100% / 99.89% | 29 / 46 | 120 / 211 | |
| *Nine hot machines* | | | | | | |
| 2,000/s | 5 | 13%, 22%, 42% | 100% | 25 / 37 | 95 / 132 | 43 |
| 2,000/s | 2 | 7%, 10%, 14% | 100% | 18 / 29 | 63 / 98 | 38 |
| 500/s | 2 | 8%, 16%, 21% | 100% | 19 / 30 | 78 / 110 | |
| *Six hot machines, after our mistake (below)* | | | | | | |
| 2,000/s, two runs | 2, on hot machines | Up to 52% | 99.4% to 99.7% | 40 to 57 / 53 to 70 | 250 to 305 / 257 to 302 | |
| 4,000/s | The same | | 91.6% | 121 / 128 | 364 | |
| *Nine, with three partitions on one replica* | | | | | | |
| 2,000/s | 3, on hot machines | Up to 51% | 100% / 99.95% | 27 / 39 | 146 / 183 | |
| 2,000/s | 3 | 17%, 14%, 47% | 100% / 99.99% | 27 / 38 | 107 / 132 | 48 |
| 2,000/s | 3 | 19%, 21%, 29% | 100% / 99.98% | 27 / 39 | 132 / 173 | 64 |
| 2,000/s | 3 | 18%, 21%, 4% | 100% / 99.99% | 22 / 34 | 121 / 152 | 60 |
| 4,000/s | 5 | 22%, 21%, 31% | 99.96% / 99.89% | 34 / 50 | 173 / 222 | 105 |
| 6,000/s | 5 | 12%, 25%, 30% | 100% / 99.6% | 35 / 58 | 136 / 268 | 78 |
| 8,000/s | 5 | 8%, 20%, 47% | 99.95% / 98.4% | 47 / 87 | 183 / 323 | 119 |
| 2,000/s, mixed | 3 | 19%, 21%, 6% | 99.97% / 99.4% | 29 / 49 | 178 / 260 | 101 |
| 2,000/s, mixed | 3 | 12%, 11% | 100% / 99.5% | 29 / 47 | 104 / 255 | |
| 4,000/s, one generator thread | 4 | Generator 31% | 99.97% / 99.88% | 41 / 56 | 185 / 228 | |
| 6,000/s, likewise; it sent 1.1 s late | 5 | Generator 59% | 99.4% / 98.8% | 387 / 407 | 1,573 / 1,621 | |
| 8,000/s, likewise; 0.4 s late | 5 | Generator 47% | 96.7% / 95.5% | 238 / 268 | 724 / 761 | |

- **The run of 10 minutes** had no violation in `bench`, and the history checker found none in 9,838 writes and 8,497 searches, of which 31% were partial. None of 1,500 samples lacked the best match. Partial answers were spread evenly, so the destroyed machine caused no burst.
  The repair took 312 s: the timeout of 90 s, and then two partitions of 3 GB on some machines at 32 MB/s.
- **One zone was cut off for 40 s.** From 5 s on, 257 of 68,330 answers were partial, all with `tiers=all`. Most were timeouts of four cold machines that lost 32% to 46% of their one core. Another 110 failed because `bench` kept trying that zone's gateway.
  **On its return** at most 36 answers were partial and 12 refused, against 405 and 113 before `b7c5d042`. All 12 were `visibility_unconfirmed`, from a gateway that had not caught up with the log.

## What stands in the way

1. **Stolen time.** The hot p99 followed it, from 63 ms to 132 ms on the same binaries. Within one run, a gateway that lost 10% had a p99 of 50 ms, and one that lost 60% had 162 ms. Another run on these hosts would measure the hosts again; the question needs dedicated machines.
2. **One message's CPU time.** A node searches a message's partitions on one thread, so the work that 9 messages shared now runs in 3, while seven tenths of the cores idle. Even the replay leaves only 12 ms to spare, at best. Dividing a long message among idle threads is the next thing to try.
3. **Distances.** Four times larger partitions saved none, so the stop rule sets the CPU time, not the fan-out. At 11 ms per search, the 132 cores allow about 10,000/s (extrapolated).
4. **Cold machines of one core** have no slack. They caused the partial answers with a zone down, and completed only 93% of the filtered searches.

## What failed

- **Our prediction** had the messages right and the CPU time wrong. The pilot's hosts were also far quieter than those of the full cluster.
- **Replacing the two hot machines** with the most stolen time did not help: one new machine lost 28% at once.
- **Gateways on the quietest hot machines.** We gave them another host name, so that the controller left the hot nodes their memory, and our edit that should have disabled their ID filters did not apply. The kernel killed three hot nodes for lack of memory.
  They restarted from their disks and their peers, but three partitions kept one replica, because the store was gone and no disk held their snapshots. All later runs had that handicap.
- **`MINIO_API_REQUESTS_MAX`** is divided among all servers. With 400, each accepted 5 requests, and the import waited until we had restarted the store.
- In the planner's fixture, the import onto 48 and 54 cold machines was admitted, and then put up to 1% more than the allowed memory on one or two of them. We did not find out whether the planner or our change to the fixture was at fault.
- Not run: 10,000/s and more, only `tiers=all`, and a stock filter.
