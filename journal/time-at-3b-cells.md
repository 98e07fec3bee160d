# Where the time goes at 3 billion images, with the cell indexes

## Question

The [last run](time-at-3b.md) failed at 500 searches/s, in the search for the best match. Since then both indexes scan cells, a clear
match skips that search, and the work allowance is fixed. One machine of 32 cores passes 16,000 searches/s at 48M images, but in 4 partitions, where a search takes
one or two messages. Do fan-out, the network and the disks keep the limits in over 200 partitions, through the loss of a machine, of a zone and of power,
and up to what rate? No single machine holds 3B images. The smallest cluster that does has 512 GiB for its search nodes.

**Answer: the disks do. Fan-out over this network does not: no rate met the hot p99 of 50 ms.** In short runs, 99.9% of the answers were complete up to 6,000/s. No run had a violation.

## Method

Everything is **measured** once, unless it is a limit or marked otherwise. [The last section](#layout-rates-and-failures) has the layout, the commands and the results of the failures.
The import ran at `1d0e4761` with the new [ID filters](id-directory.md), and gave products four attributes. Its planner chose 151 hot partitions of 5M images, against 102 in the last run, and 140 cold ones.
Sixteen machines of 8 cores would have 49 hot ones. Hot snapshots were on a second volume.

The hosts were oversubscribed. *Stolen* is the time for which they did not run a machine: 10% on the mean search machine, 30% at the 90th percentile and over 50% on the worst, even at 500 searches/s.
It inflates the round trips and the CPU times. *Sending* is the CPU time outside Kestrel's processes: the network stack, its tunnel and the proxy.
A temporary patch recorded each message of one search in 16: when it was sent and answered, and its queueing, CPU and total time on the node.

## The table

Seconds count from the start of the import, or of the processes. Shares are of the machines' cores until about the 90% mark, and the rest is idle. For searches they are shares of the critical path of the fastest 90%.

| Phase | Took | Limit, and how it is counted | 50%; 90%; last | Computing, sending, disk, stolen | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| **Import** | **2,003 s** | **780 s**: 3.5 TB through the store at 4.5 GB/s, since 2 GB/s took 45% of its cores | | | | |
| Reading input | 71 s | 21 s: 95 GB | 61; 69; 71 | 25%, 7%, 0%, 6% | Uploads, 63%. A task computes, then sends | No tail |
| Resolving IDs | 100 s | 38 s: 170 GB | 170; 175; 183 | 9%, 8%, 0%, 4% | The store, 78% | No tail |
| Training | About 40 s | Not counted | | One machine | The other 63 shards wait | |
| Ordering by time | 58 s | 26 s: 118 GB | 285; 288; 291 | 14%, 11%, 0%, 6% | The store, 69% | No tail |
| Writing row files | 266 s | 133 s: 600 GB | 542; 558; 560 | 31%, 9%, 0%, 7% | Uploads, 53% | No tail |
| Builds | 1,422 s | 570 s: 2.55 TB with the loading. Their 94,000 core-seconds take 510 s on 184 cores | 1,396; 1,855; 1,989 | 41%, 5%, 0%, 7% | 48%: the store, and for about 250 s the log's leader (below). Most builders started 90 s late | Slower machines: the last took 126 s for a build of about 57 s |
| Loading, beside the builds | Until 14 s after them | Included above | 1,735; 1,895; 2,003 | 6%, 10%, 0%, 9% | Builds and the store, 75% | Waiting for builds |
| **Power loss after the import** | **54 s** until every replica served | **6 s**: 6.3 GB per machine at an assumed 1 GB/s | Cold 27; 34; 46. Hot 32; 38; 54 | 55%, 13%, 0%, 8% | The log, for 4 s | Slower machines |
| **Power loss after 400,000 writes** | **85 s** until complete answers | The same | Cold 72; 83; 94. Hot 77; 88; 96 | 74%, 11%, 0%, 7%, once the log was up | The log, for 37 s | Slower machines |
| **Evening peak, 2,000/s** | **15 ms** of CPU per search | **4.3 ms**: 70,000 distances of 20 ns, a fifth of 3M codes of 3 ns, 11 messages of 0.1 ms | | Nodes 21%, 9%, 1%, 10%. Gateways 12%, 20%, 0%, 5% | | |
| `tiers=hot` | Median 17 ms, p99 66 ms | 5 ms: 2.2 round trips of 2 ms, and the distances | | 17%, 79%, 0% | 3%: queued or paused | The network, 61%. 93% of them had a match round |
| `tiers=all` | Median 26 ms, p99 109 ms | 7 ms: also the codes and two disk reads | | 31%, 54%, 12% | 2% | The network, 32%; the gateway, 27%, probably its delay before a hedge; the disk, 20% |
| **Evening peak, 6,000/s** | **11 ms** of CPU per search | The same | | Nodes 47%, 13%, 1%, 11%. Gateways 24%, 32%, 0%, 4% | | |
| `tiers=hot` | Median 30 ms, p99 133 ms | 5 ms | | 10%, 67%, 0% | 22%: queued or paused | Queued or paused, 43%; the network, 30% |

The trace starts at the gateway, so its medians are 4 to 6 ms below the client's. A search's *disk* includes the pauses of cold nodes.

| Round, at 2,000/s | Share of reads, hot / cold | Messages | Partitions, hot | CPU ms, hot / cold | Distances, hot / cold |
|---|---|---|---|---|---|
| The own partition | 100% | 1.0 | 2.1 | 1.4 / 4.1 | 13,000 / 400,000 |
| Further hits | 90% / 89% | 3.7 / 3.1 | 6.0 | 2.9 / 4.4 | 30,000 / 520,000 |
| The best match | 37% / 39% | 4.6 / 4.7 | 10.2 | 2.7 / 8.2 | 30,000 / 1,900,000 |
| Named merchants, all hit rounds | | 38 / 34 | 120 | 81 / 82 | 355,000 / 800,000 |
| A price filter, all hit rounds | | 23 (hot) | 67 | 87 (hot) | 190,000 (hot) |

The match round took 30 ms of hot CPU in the last run. The last two rows are from 39, 12 and 105 searches of the mixed peak.

| Best score of a hot search | Searches | With a match round | Its partitions | Its messages |
|---|---|---|---|---|
| Under 0.84 | 5% | 93% | 68 | 28 |
| 0.84 to 0.92 | 29% | 80% | 27 | 13 |
| From 0.92 | 66% | 16% | 10 | 6 |

## Other runs

The last section has the rates on the final binaries. These had other conditions. Pairs are `tiers=hot` / `all`.

| Load | Complete | Median, ms | p99, ms | Conditions |
|---|---|---|---|---|
| 2,000/s, three runs | 99.98% to 100% | 20 to 37 / 28 to 52 | 97 to 164 / 117 to 195 | Three or six gateways were filling their ID filters |
| 6,000/s | 99.8% / 99.3% | 61 / 83 | 308 / 340 | Likewise. Two gateways lost 40% to 50% of their time to their hosts |
| 4,000/s | 100% | 26 / 38 | 129 / 168 | As in the last section |
| 500/s with `search.parallel_partitions` | 100% | 49 / 63 | 142 / 175 | On another gateway than its control, so it proves nothing. It took 20% more hot distances |

In the run of 10 minutes, the history checker sent 21 searches/s, of which a third were partial. Server CPU was 48 cores with it and the jobs, and 30 without. About one answer of `bench` per second was partial throughout, and up to 8 for a minute and a half around the repair.

## What stands in the way

1. **Messages, on a slow network.** A hot search waits for the slowest of 9 messages in 2.2 rounds, and one message in 100 took 18 ms. The recorded rounds, replayed with round trips of 0.2 ms, have a hot p99 of 29 to 36 ms at 2,000/s
   and 91 ms at 6,000/s (simulated; the nodes' times still include stolen time). So 2,000/s would probably pass on real network cards, and 10,000/s would not.
2. **CPU.** 10 ms per search at saturation allows 8,000/s on these 126 cores. The goal of 15,000/s needs about 6 ms. A search machine's profile is led by the scan of cells, at 13% of its busy time, and no other function of Kestrel has over 4%.
3. **Small partitions.** Further hits and the match round are four fifths of the hot tier's work, and both grow with the partitions asked. `placement_benchmark` gives 2.1 messages for the hits on 16 machines, against 4.1 here (simulated).
   These machines' disks of 24 GB rule that layout out.
4. **Named merchants and selective filters** ask most partitions, at 0.7 to 1.3 ms each. With restricted buyers and random vectors, they nearly double the CPU time.
5. **Writes.** Every node applies every write. With other background work, that takes about 10 cores here at any search rate (from the runs at 500 and 2,000/s).
6. **Loading after a power loss** waits for the log, and then takes 30 s of both cores. Opening the local files while the log recovers would hide one behind the other.

The disks were 8% busy at 8,000/s, with 56,000 reads per second. Memory stayed at 416 GB, and the log at 1 core.

## Fixed

- **Builders' reports blocked each other.** The leader lists a build's files in the store before it commits them, which takes several requests of 1 to 4 s on a loaded MinIO, on four threads. A report timed out in that queue, and its retry
  queued the same check again. With 46 builders, the rate fell to 9 commits in two minutes. The leader now skips keys that were verified meanwhile, and has 32 threads. After we replaced the log's binary, 55 builds committed within a minute; the queue had begun to drain before that, so the gain by itself is unknown.
- **The log applied 407,000 entries again** after the power loss, in 25 s beside 135 reconnecting clients, or 11 s alone. Four elections followed within 2 s. It now takes a snapshot after 100,000 entries instead of 500,000, which was not measured at this size.
  A snapshot still waits for as many bytes of entries as it has itself, so a large state takes longer.
- **Hot snapshots** were dropped from a volume of their own, to leave room for cold files that never go there. With them on disk, a start takes 54 s instead of 236 s, together with the faster opening of the new indexes.
- **ID filters** fill in 5 minutes instead of over 14. The gateway still spends 1.2 cores on that, several times what adding the keys costs.

## What failed

- **A wrong guess.** We expected the match round in 10% of the searches, and blamed its rule for the 37%. The scores show that a third have no near match. Probably the buyer may not see the product, or the workload has deleted it.
- **Erasure sets of 16** with two parity blocks, chosen to balance the store's disks, made every request wait for the slowest of 14 machines. Builders read 1.5 GB/s in all. Taking the 20 machines with the most stolen time out of the proxies, with `leastconn`, gave about 3 GB/s.
  The last run, with sets of 8 on other hosts, moved 3.9 GB/s.
- **When the zone returned**, 405 answers were partial and 113 refused within 5 s. We did not trace them.
- The probe of the first power loss did not start, so that run has only the nodes' times.
- Not run: a zone that stays down for more than 90 s, a stock filter, which `bench` lacks, and machines of 8 cores. Import tasks still compute and send in turn.

## Layout, rates and failures

These stood in the manual until the [run with large hot machines](time-at-3b-large-hot.md).

The machines were virtual ones on Zen 4 hosts, with 4 GiB per core, in three zones, with HTTPS and mutual TLS. A message's round trip took 2.7 ms at the median and 18 ms at p99.
The hosts withheld a tenth of the search machines' CPU time, and half on the worst.

```sh
kestrel import --config cluster.toml --synthetic 0:3000000000 --with-attributes --shard I/64
kestrel bench --gateway URLS --ca-file tls/ca.crt --key-file admin.key --images 3000000000 --with-attributes \
  --state-file bench.state --search-rate RATE --duration-s SECONDS [--handoff-images COUNT] [--mixed]
```

| Role | Machines x cores | Memory in use | Cores in use at 2,000/s; at 6,000/s |
|---|---|---|---|
| Hot nodes, 151 partitions | 64 x 2 | 249 GB | 18; 40 |
| Cold nodes, 140 partitions | The same | 167 GB, and 966 GB of disk | 9; 19 |
| Gateways | 5 x 4 | 6.2 GB each, or 0.13 GB for the two without ID filters | 2.5; 4.7 |
| Log and controllers | 5 x 2 | 1.8 GB | 1; 1 |
| Builders; MinIO | 2 x 4; 80 x 2 | | |

The virtual network and the kernel took another 17 and 24 cores.

### Rates

With one search machine down and no object store, for 12 to 30 s each. Gateways ran commit `4e6b351`, and the other nodes `7433a57`. Ranges are two runs.

| Searches/s | Complete | Median, ms | p99, ms | Server CPU per search, ms |
|---|---|---|---|---|
| 500 | 100% | 14 / 24 to 25 | **61 to 66** / 108 to 116 | 31 |
| 2,000 | 100% | 16 to 17 / 26 | **66 to 84** / 109 to 121 | 15 to 16 |
| 6,000 | 100% / 99.94% | 30 / 45 | **133 / 203** | 11 |
| 8,000 | **99.85% / 99.0%** | 58 / 81 | **262 / 314** | 10 |
| 10,000 | **91% / 83%** | 163 / 201 | **399 / 419** | 10 |
| 2,000, only `tiers=all` | 99.97% | 32 | **152** | 25 |
| 2,000, mixed peak | **99.90% / 99.65%** | 21 to 22 / 35 to 36 | **108 to 127 / 169 to 207** | 28 |

In the mixed peak, searches with a price filter were 99.2% / 95% to 96% complete. Every class had a recall of at least 0.987, and none of 2,000 sampled answers lacked the best match.

| Search | Partitions | Messages |
|---|---|---|
| Evening peak | 16 / 30 | 9 / 18 |
| Without a match, or by a buyer who sees a tenth | 33 / 64 | 19 / 37 |
| With a price filter | 71 / 112 | 27 / 51 |
| Naming merchants | 108 / 207 | 35 / 87 |

### Failures and jobs

Each ran once, at commit `4e6b351` unless the row names another.

| Run | Result |
|---|---|
| 2,000/s for 10 minutes, with a handoff, a destroyed machine and the history checker, whose searches are expensive | No violation in either. Recall 0.984 / 0.988, and 1 of 1,500 best matches missing. **Failed**: p99 139 / 168 ms, and 99.93% / 99.89% complete |
| Its handoff of 5M images; its repair | 113 s, and 134 s until hot memory was free; both replicas were restored within 250 s |
| One zone cut off for 40 s at 2,000/s | From 5 s on, 0.04% of answers were partial, and 0.15% failed because `bench` tried that zone's gateway. When it returned, 3% were incomplete for 8 s |
| Power loss of every node, soon after the import | Every replica served after 54 s |
| Power loss of the log and search nodes after 400,000 writes, at `7433a57` | Complete answers after **85 s**. The log took 25 s of that to apply its entries again, and now takes a snapshot after 100,000 |
| A gateway's ID filters | Filled in 5 minutes, on 1.2 cores |
| Import with 64 shards and 46 builders of 4 cores, at `1d0e476` | 33 minutes, limited by the object store |
