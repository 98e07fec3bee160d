# Where the time goes at 3 billion images

## Question

One machine of 32 cores holds 48M images in a few partitions, where a search takes one or two messages. It cannot show
what 3B images add. Apart from the search for the best match, whose cost is known, what stands between commit `97d5939f`
and the target: rounds, partitions and messages per search, gateways, the network, disks, the slowest machines, or memory?
And where does the time go in an import, and in a start after a power loss?

The smallest cluster that holds 3B images has 512 GiB for its search nodes. With disks of 24 GB, that is 64 machines
of 2 cores, and 80 more for the object store.

## Method

Everything is **measured** once, at full size, unless it is a limit. That commit still had the hot graph and cold format 2.

| Role | Machines x cores |
|---|---|
| Hot and cold nodes; import shards | 64 x 2, with 8 GiB each. 52 were Zen 3 without AVX-512, and 12 Zen 4. They held 360 GiB, in 102 hot and 134 cold partitions |
| Log; gateways; builders; load | 5 x 2; 4 x 4; 42 x 4 in the import and 2 x 4 later; 1 x 8 |
| MinIO, in erasure sets of 8, behind HAProxy on each client | 80 x 2. It held 1.27 TB with parity |

The target has 16 machines of 8 cores, so fewer messages and larger hot partitions. Round trips took 1.9 ms, through tunnels that use the machines' cores.
`bench/machines/sample.py` recorded each machine's counters, and `summarize.py` reads them. *Sending* is the CPU time outside Kestrel's process: the
network stack, the tunnel and the proxy. After the power loss, a temporary patch recorded the times of each message for one search in eight. It could also switch
the match round *off*, or make it *empty*: the same messages, with a best score of 0.9999. Those two variants show what else costs time. Their recall was not measured.

## The table

Seconds count from the start of the import, or of the processes. Shares are of the machines' cores until about the 90% mark; the rest is idle.
For searches they are shares of the critical path of the fastest 90%.

| Phase | Took | Limit, and how it is counted | 50%; 90%; last | Computing, sending, disk | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|
| **Import** | **1,499 s** | **540 s**: 3.4 TB through the store at 6.3 GB/s. It moved 3.9 GB/s on 62% of its cores | | | | |
| Reading input | 82 s | 15 s: 96 GB | 84; 86; 86 | 19%, 6%, 0% | Uploads, 75%. A task computes, then sends | No tail |
| Resolving IDs | 82 s | 27 s: 168 GB | 166; 169; 170 | 12%, 11%, 0% | The store, 76% | No tail |
| Training | 19 s | Not counted | | One machine | The other 62 shards wait | |
| Ordering by time | 52 s | 19 s: 120 GB | 238; 240; 241 | 13%, 12%, 0% | The store, 75% | No tail |
| Writing row files | 303 s | 91 s: 576 GB | 408; 423; 544 | 39%, 11%, 0% | Uploads, 47% | A fault: one upload never completed, and its shard was restarted by hand |
| Builds | 867 s | 570 s: their 96,000 core-seconds on 168 cores | 1,313; 1,372; 1,411 | 70%, 5%, 0% | 23%: the first input for 80 s, and serial steps | More work: 236 tasks of two minutes on 42 builders. One machine was a quarter slower |
| Loading, beside the builds | Until 87 s after them | 186 s: 1.2 TB | 1,291; 1,409; 1,498 | 13%, 9%, 0% | Builds, 77% | A fault: two downloads stalled after a store machine was lost |
| **Start after a power loss** | **157 s** until every partition had a replica | **6 s**: 5.9 GB per machine at an assumed 1 GB/s | Cold 91; 125; 197. Hot 153; 158; 236 | 51%, 14%, 0% | The log for 8 s, then hot snapshots from the store | Cold: a slower machine, which lost 22% of its time to its host. Hot: probably a slow download |
| **Evening peak, 2,000/s** | **48 ms** of CPU per search | **1.4 ms**: 36,000 distances of 20 ns, a fifth of 310,000 codes of 3 ns, 5 messages of 0.1 ms | | Nodes 65%, 9%, 0%. Gateways 27%, 30%, 0% | | |
| `tiers=hot` | Median 54 ms, p99 343 ms | 6 ms: three round trips and those distances | | 7%, 15%, 0% | 77%: queued or paused behind match rounds | The timeout, after such waits |
| `tiers=all` | Median 89 ms, p99 343 ms | 7 ms: also the codes and two disk reads | | 17%, 18%, about 1% | 61%, likewise | Likewise |
| `tiers=hot`, 500/s | Median 13 ms, p99 117 ms | 6 ms | | 37%, 59%, 0% | 3% | More work: a match round's message takes 1 ms at the median and 39 ms at p99 |
| `tiers=hot`, 2,000/s, match round off | Median 6.7 ms, p99 18 ms | 6 ms | | 19%, 80%, 0% | 1% | The network, 59% |

## Pushing it

Pairs are `tiers=hot` / `all`. Runs lasted 15 to 45 s, and none had a violation. The last six rows had two search machines missing, and after the
run with the handoff there was no object store.

| Match round | Load | Complete | Median, ms | p99, ms | Cores | Result |
|---|---|---|---|---|---|---|
| On | 500/s | 99.89% / 99.95% | 13 / 21 | 117 / 147 | 31 | Failed |
| | 1,000/s | 98.0% / 98.5% | 15 / 27 | 199 / 231 | 52 | Failed |
| | 2,000/s | 93.7% / 92.8% | 54 / 89 | 343 / 343 | 89 | Failed. Recall 0.984 / 0.981; no best match missing in 1,200 |
| | 2,000/s, only `all` | 43% | 305 | 357 | 105 | Failed |
| | 2,000/s, mixed | 86% / 83% | 114 / 143 | 347 / 347 | 95 | Failed |
| Empty | 2,000/s for 250 s, a handoff of 5M images, a machine destroyed | 99.97% / 99.96% | 12 / 20 | 36 / 85 | 33 | Passed. The handoff took 139 s. Hot replicas were restored after 135 s, and four of five cold ones after 230 s |
| | 4,000/s | 99.96% / 99.95% | 18 / 30 | 55 / 106 | 47 | Failed |
| | 6,000/s | 99.8% / 99.6% | 41 / 58 | 121 / 199 | 65 | Failed |
| Off | 2,000/s | 100% / 100% | 6.7 / 13 | 18 / 53 | 20 | Passed |
| | 6,000/s | 100% / 100% | 8.9 / 16 | 21 / 64 | 36 | Passed |
| | 10,000/s | 99.8% / 99.7% | 14 / 24 | 37 / 96 | 52 | Failed |
| | 15,000/s | 99.2% / 98.9% | 33 / 48 | 110 / 183 | 70 | Failed |
| | 2,000/s, only `all` | 99.99% | 14 | 61 | 35 | Passed |
| | 2,000/s, mixed | 99.3% / 99.0% | 8.1 / 17 | 57 / 104 | 54 | Failed. Named merchants: 77% / 72% complete, p99 262 / 270 ms |

| Round, at 500/s | Share of reads, hot / cold | Messages | Partitions, hot | CPU ms, hot / cold |
|---|---|---|---|---|
| The own partition | 100% | 1.0 | 1.8 | 0.7 / 6.2 |
| Further hits | 88% / 85% | 3.1 | 4.4 | 1.4 / 4.7 |
| The best match | 92% / 97% | 7.0 / 7.5 | 12.6 | 30 / 21 |

At 2,000/s, a search machine's profile had 36% in three kernels of the graph walk and the scan, and 23% in Linux on behalf of Kestrel, led by page faults.
At 10,000/s with the round off, over a third of a gateway's busy time was the tunnel and its workers, and 17% was `IdFetcher::fetch_filter`.

## What stands in the way

1. **The match round's work**, as expected: nine tenths of the CPU time.
2. **Its messages.** We expected most searches with a match to skip it, but it ran in over 90%, and sent 63% of all messages. A sufficient score settled only partitions
   that the hit rounds had searched. Even empty, at 4 ms of CPU, the round lowered the passing rate from 6,000/s to 2,000/s.
3. **The gateways' network.** From about 20,000 messages per second and gateway, round trips grew to 9 ms. Over 80% of a hot search was then the network. Real network cards should do better.
4. **The work allowance.** With the round off, nearly every partial answer was `work_limit`: a read beyond its allowance was paused on a node of 2 cores, while half of the cluster idled.
   Searches that name merchants ask 73 of the 102 hot partitions, and lose most. The mixed peak took 34 cores more than the evening peak.
5. **ID filters.** A restarted gateway spends 0.6 cores on them, and had 4.5 of about 6 GB after 14 minutes.
6. **Opening indexes.** Four cold segments took 95 core-seconds. Hot nodes kept no snapshots on their 8 GB volumes, and read 220 GB from the store.

Disks do not: at 15,000/s they did 87,000 reads per second of 0.2 ms each, and were 4% busy. Nor does memory, which stayed at 360 GiB, or the log, at 0.9 cores.

## What failed

- **A wrong diagnosis.** The first import moved 1.1 GB/s, and 18 store machines were three times slower than the rest, with much stolen time. We replaced them and began again, and 16 others became slow.
  HAProxy's `balance random` sent every client to the same servers, and the stolen time followed the load. Use `roundrobin`, with the servers in another order on each client.
  That was corrected only at 295 s of the import, and the start after the power loss ran with `random` again. So the import's first phases and the hot start are pessimistic.
- **An upload that never completed.** Changing the proxy cut a multipart upload, after which MinIO answered its completion with 503 for three minutes, until we restarted the shard. Kestrel would have repeated that request for 30 minutes, and failed.
  It now uploads the object again after a thirtieth of that time: `S3ErrorsTest.CompletionThatKeepsFailingRepeatsTheUpload`. That was tested against a mock server only.
- One store machine, one log machine and one search machine were lost unplanned. Only the stalled downloads showed it.
- Not run: the history checker, a run of 10 minutes, zones, and a second run of anything.

## Release 0.2.0 on the same layout

It ran on Zen 5 machines.

| Role | Machines x cores |
|---|---|
| Search nodes | 64 x 2. Their processes held 360 of 512 GiB, in 142 hot and 176 cold partitions |
| Log; gateways; builders | 5 x 2; 4 x 4; 2 x 4 |
| MinIO | 80 x 2, in erasure sets of 8 with one parity block, behind HAProxy on each client |

The import took 28 minutes, with 48 shards on 24 builders of 4 cores. Builds began after 9 of them.

| Searches/s | Run | Result |
|---|---|---|
| 2,000 | 10 minutes, with a handoff of 5M images and a destroyed search machine | Passed on 25 cores: p99 40 / 69 ms, recall 0.979 / 0.967, uploads searchable in 262 ms at p95. Of 1.2M answers, 23 were partial and none had a violation |
| 2,000 | 400 s, with a handoff of 37.5M images | Passed |
| 6,000 | 40 s | Passed |
| 10,000 | 40 s | **Failed**: hot p99 58 ms. CPU per search was 4,817 us: hot 3,133, cold 1,165, gateway 428 |
| 2,000 | [Mixed peak](../docs/benchmarking.md#mixed-peak), 60 s | **Failed**: searches that name merchants had a hot p99 of 65 ms. Each read 103 partitions |

| Event | Time |
|---|---|
| Handoff of 5M images | 79 s; 169 s until hot memory was free |
| Handoff of 37.5M images | 230 s; 342 s until hot memory was free |
| A search machine destroyed | Both replicas restored within 195 s |
| Power loss of every node, with the page cache dropped | Complete answers after 61 s |
| Every cold node paused for 20 s | Partial answers within 317 ms; complete ones 1 s after resuming |
| Three merchants with 127M images deleted | Absent from a count 2 s later. Searches stayed complete |

Only `kestrel bench` checked the answers. The [history checker](../docs/testing.md#history-checker) did not run.

## Smaller clusters, before release 0.4.0

These were **measured** before searches looked for the best match, and stood in the manual until the indexes changed. Pairs are `tiers=hot` / `tiers=all`.
Release 0.4.0, which searched every partition separately for the best match, took 2.9 times the CPU of release 0.3.0 at 8M images.

### 750 million images on 16 small machines

This is a quarter-size model of the [cluster for 3B images](../docs/capacity.md), at commit `f2118dc`. Sixteen Zen 3
machines of 2 cores and 8 GiB each run a hot and a cold node. Three log replicas, two gateways, two builders and
two controllers run among them. Only 149M images are hot, because the headroom for uploads does not shrink with
the model. They are in 35 partitions, and the cold ones in 203. The import took 37 minutes, with 32 more cores.

| 500 searches/s for 10 minutes, with a handoff and a destroyed machine | Passed |
|---|---|
| Partial answers; violations | 0; 0 |
| p99; recall | 29 / 49 ms; 0.982 / 0.961 |
| Partitions per search; hot distances | 4.4 / 13.9; 23,800 |
| Handoff of 1.25M images | 31 s; 42 s until hot memory was free |
| Both replicas restored | Within 185 s |

### 300 million images

Eight Zen 3 machines of 8 cores each run a hot node, a cold node and a gateway. Three also run a log replica,
and three more machines send the load and build. The hot tier is one partition on every machine, and the cold
tier has 11. The virtual network takes about 1.4 cores of each machine, which the CPU column omits.

| Commit | Searches/s | Run | Result | CPU us per search (hot, cold, gateway) |
|---|---|---|---|---|
| `8e6b5e9` | 35,000 | 5 minutes, with a handoff of 5M images | Passed: p99 30 / 136 ms, recall 0.979 / 0.975. The handoff took 35 s, and 171 s until hot memory was free | 1,087 (630, 301, 135) |
| `8e6b5e9` | 42,000 | 30 s | **Failed**: p99 46 / 191 ms | 937 (532, 280, 118) |
| `8e6b5e9` | 28,000 | Mixed peak, 40 s | **Failed**: p99 45 / 175 ms, and 51 / 281 ms with named merchants | 1,428 (791, 467, 156) |

A hot search takes about 6,100 distances, or 17,200 if it names merchants, or 17,000 if its buyer sees a tenth
of the images.

### One machine

`bench/local_peak.sh --find-max-rate --search-rate 16000 --duration-s 8` runs 20M images in 4 partitions per
tier. The servers had 8 vCPUs of an AMD EPYC (family 25), and the load generator 8 others. Other benchmarks
ran on the rest. Cells are the median and range of three alternating runs. No run had a violation.

| | Commit `e0c8b21` | Release 0.2.0 |
|---|---|---|
| Highest passing rate, searches/s | 19,870 (19,027 to 23,629) | 17,448 (16,708 to 19,027) |
| Server CPU per search at that rate, us | 389 (329 to 408) | 417 (369 to 431) |
| Median recall at that rate | 0.980 / 0.980 | 0.983 / 0.981 |
| Hot median latency at 6,000/s, ms | 1.53 (1.40 to 1.55) | 4.76 (4.62 to 4.85) |
| Server CPU per search at 6,000/s, us | 653 (640 to 690) | 562 (498 to 677) |
