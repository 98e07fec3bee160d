# Scheduling: tuning values and measurements

The manual described every threshold of admission, read order and write pacing, and a newcomer could not follow it. [docs/scheduling.md](../docs/scheduling.md) now
states what a client or an operator can observe. This entry keeps the thresholds as of commit `0364ae9`, and the measurements of earlier commits.

## Admission

A gateway classifies each request by its headers, and parses a body only after admitting it.

| Class | Requests | Waits while | 429 after |
|---|---|---|---|
| Public | Probes, `/metrics`, the console, requests without a valid key | The event loop is busy | 2 s |
| Control | Deletes, delistings, visibility changes, administration | Also while 4 MiB of the class, and 8 requests of the key, are in progress on the loop | 2 s |
| Bulk edit | Visibility changes with a body over 24 KiB | As for control requests | 2 s |
| Write | Uploads, relistings | Also while 4 MiB of the class, and 256 KiB of the key, are in progress on the loop | 2 s |
| List | Lists of images | Also while pages of 11,000 images, and 8 requests of the key, are in progress on the loop, or a read would wait | 200 ms |
| Read | Searches, other catalog reads | Also while the key is at its concurrency limit in the hot tier, or in the cold tier while both contend for cores | 200 ms |

Requests in progress go first, then the classes take turns. Within a class, the key with the fewest
requests in progress is next. Once a key's queue is 150 ms or 512 requests long, its newest request goes first.
After a body of 2 MiB or more, the key pauses in that class for as long as the body took to parse.

An event loop paces refusals to 4,000 per second, or 1,700 while it is short of CPU, because a connection that
waits for one sends no more load. A read still gets its 429 by 75% of its `timeout_ms`, even if that is under
200 ms, unless the loop is too busy to read it within half of that timeout. Pacing delays other refusals by at most 0.7 s.

Search nodes give keys equal shares of each core. A loop limits
a key's reads in a tier once, for 400 ms, over 70% of the replies to them have reported queueing for over a tenth of their
timeout, or a tenth were refusals. It adjusts the limit every 50 ms, and lifts it 2 s after the last reduction. Searches beyond the cold tier's limit wait,
and the newest goes first. After half of its remaining time, a search answers without that tier.

The tiers contend for cores while a cold node yields to its machine's hot node, hot reads use 15% of the
cores, and the reads of both use half. The cold tier's limit then holds back all of that key's reads, so `tiers=hot` and `all` keep their
proportion. It never holds back another key.

## Replies and memory

| Reply | How a gateway bounds its cost |
|---|---|
| Over 32 KiB | Sent in parts of 16 KiB, as fast as the client reads. Keys take turns, for 0.25 ms in each iteration of a loop. A merchant's rules are also rendered part by part |
| `/v1/status`, `/metrics`, the list of keys | A thread renders it once for all waiting requests, at most 50 times a second and on a tenth of a core. No request gets a rendering that began before it arrived |
| Without a key, also on `node.probe_address` | A loop sends at most 8,000 replies or parts per second. Probes, refusals and other requests take turns. Each further 4 KiB that it reads from them counts as a reply |

Request bodies and replies over 8 KiB share an eighth of `node.memory_mb`. A key may hold, in each
class, as much as it leaves free: half at most. Beyond that it gets 429. A reply counts until its
client has read it, and a write until it ends, even if its client has left. A reply counts with the version of the rules that it retains. Replies that share one version or
rendering count once. For each 1,000 MB, one body over 2 MiB is parsed at a time, and others get 429.
With less than that, full ID filters and the largest bodies may not fit together.

## Connections

A gateway serves `gateway.max_connections`, and as many connections again stay open until their
request is known. Both numbers shrink to fit a quarter of `node.memory_mb`, at 112 KiB each with TLS, and half of
the limit of open files. The gateway then logs a warning at its start. The default needs 2,400 MB and
11,000 files. No role accepts connections into the last quarter of that limit, and a node that has to
refuse some reports the problem `descriptor_limit`.

A request beyond the limit takes the slot of a connection without a key, or else that of the oldest
connection of the key and class that hold the most. If its
own key and class hold about as many, it gets 429; public and control requests are served anyway. A
connection that was refused stays open for 5 s between requests, because reconnecting costs more than a
refusal. A write in progress is never evicted. When the extra connections are full too, the oldest is closed.

A read whose client has disconnected is cancelled within 200 ms, on the search nodes too. If the client
had pipelined further requests, that takes up to 600 ms.

Accepting connections is not paced, so that a removal can always connect. A flood of new connections,
rather than of requests, therefore lowers throughput. IP addresses take turns at TLS handshakes, and the one
with the most pending handshakes loses its oldest, so a flood excludes only clients of its own address. Clients behind
NAT or a TCP proxy share one address. Keep the clients' connection pools within
`gateway.max_connections`.

## Work budget

A search's allowance in a tier is 4 us of CPU times the square root of the tier's images, and at least 8 ms: 14 ms for 12M images, and
110 ms for 750M. Its nodes and hit rounds share it. The match round, or a proof, gets four times as much,
unless the other tier's hit rounds were stopped.
Load never changes a search's effort.

Work beyond the budget runs only on idle capacity, which each thread of a node measures for itself:

| State of the thread | Share for work beyond the budget |
|---|---|
| Idle | All of it, or 90% of its part of the cgroup's CPU quota |
| Serving other searches, or waiting for a core, for a tenth of the time or more | 2%, of which it saves up to 250 ms |

So the search completes on an idle cluster, within its timeout and the memory for graph walks,
and an occasional one also under load. It stops as soon as
that share could not double its work before its timeout. It then returns the hits found so far, and its
range is `partial` with reason `work_limit`. A longer `timeout_ms` lets it wait longer.

For a query that is about as far from all images as a random vector, the index predicts the work after a fraction of a
millisecond. If the prediction is over 8 ms, the search has no allowance. A busy thread stops it at once, possibly without hits, if the prediction is also
over 2% of its timeout, and the thread had another such search in the last second.

Under a quota of less than a core per thread, a node paces all reads to 90% of it, so that the kernel
does not throttle it. While a machine with a hot and a cold node is over 95% busy, and builders get under a quarter of it, the cold node pauses for
four times as long as it has waited for a core, and keeps at least a fifth of each thread's time. Its share takes a second to fall that far.

The node metrics `reads_over_allowance_total` and `target_outcome_work_limit_total` count both cases.

## Read order

A search node has one loop per core. Every read runs as a fiber on the loop that received it, once its
log position is applied, and never restarts. It yields at page reads, and at its next work checkpoint
after a time slice: 1 ms at first, then 0.25 ms. A loop runs reads for about 1 ms, and then sends their
replies together and polls its sockets. The page reads of its fibers share `io_uring` calls.

Each loop runs its reads in this order:

1. Those within their allowance before those beyond it. Exhaustive scans count as beyond it.
2. Those of the API key that has recently used the least CPU time. Time after a read's first 1 ms counts
   fourfold, and a key's counts and lists have an account of their own.
3. The earliest arrival, postponed by four times the read's own CPU time. Within the allowance, a read is also
   postponed by a third of its timeout beyond 500 ms, so a key's batch work cannot make its interactive searches expire.

| Limit of one loop | Value | Beyond it |
|---|---|---|
| Started reads | 16 hot, 48 cold. A key holds at most as many as are free | The read waits. After a twentieth of its timeout, it displaces a search that is beyond its allowance |
| Waiting reads | `search.queue_limit`, and half of the timeout once the queue has stayed long for 250 ms | The node answers `overloaded` |

While a key's reads queue for the disk, keys that have used more CPU time get one read at a time.

A loop with a backlog passes reads that have not started to loops with less than half as many
(`reads_moved_total`), so one connection can use every core. If the kernel refuses `io_uring`, a cold
node uses `pread` and four loops per core.

## Adaptive mechanisms

These are all that adapt a search to the load or to the data. Only the last five affect which hits a
complete answer has, and they never depend on other traffic. Load does select the replica, and two replicas
can give different approximate hits.

| Mechanism | Observes | Decides |
|---|---|---|
| Admission classes | Requests in progress, by class and key | Which request starts, and which gets 429 |
| Reply pacing | The loop's spare time | When a refusal, a reply without a key or a part of a large reply is sent |
| Connection eviction | Connections, by class and key | Which one closes at the limit |
| Concurrency limit | Queue delays that nodes report | Reads in progress, per key and tier |
| Tier contention | The share of its cores that each node's reads use | Whether the cold tier's limit applies to all reads |
| Allowance | The number of images in a tier | Which work needs idle capacity |
| Hedging | Percentiles of latency | When a partition gets its second attempt |
| Attempt budget | First attempts of the last 10 s | Whether it gets one |
| Replica selection | Each node's silence, lag, latency, CPU share and outstanding attempts | Which replica is asked. One on the gateway's machine is preferred until it is slower or far busier than the others |
| Read order | Allowance, each key's CPU time, arrival, timeout | Which read of a node's loop runs, and which is shed |
| CPU budget | A thread's load, run-queue delay and quota; the machine's idle time | Its share for work beyond the allowance, and its pauses |
| Read moves | The backlogs of a node's loops | Which loop starts a read |
| Extra replicas | Searches per partition; each node's CPU time | Where the controller adds one |
| Download pacing | Whether a node answers searches | How fast it downloads segments |
| Log polling | The rate of writes; reads that wait | How far reads stay behind the log |
| Seeding | The hits of the tier's earlier rounds | The bound of later requests |
| Routing ratios | Stored vectors; the hidden rows near the query | Which partitions a search needs |
| Hot margins | Stored vectors; the nodes reached | Where a graph walk stops |
| Stop rule of cells | Stored vectors; the query's distance to them | Which cells are scanned, and which pages read |
| Scan planners | The rows that filters and merchant caps reject | Whether rows are listed, or a merchant is searched separately |

## Write priorities

During a backlog, writes wait in the leader, and the smallest goes first. A write that still finds no
capacity gets 429 with `Retry-After` and changes nothing.

| Priority | Writes | Admitted below | 429 after |
|---|---|---|---|
| High | Up to 10 IDs or small rule changes, or one merchant delete | 2 windows | 2.5 s |
| Medium | Other deletes, delistings and rule changes | 1 window, and 1.5 after waiting 1.5 s | 2.5 s |
| Light upload | Uploads of an API key that has recently offered under half as many images as the heaviest key | 1.4 windows | 2.5 s |
| Low | Other uploads, larger relistings, changes of products' attributes, and larger ones of merchants' | 1 window | 1.5 s |

No priority can fill the capacity of a higher one, so only a flood of removals makes a removal wait
for long. Key revocations never wait. A client that sends one request at a time rarely gets 429.

**Backfills.** Give a backfill its own key, so that other keys' uploads pass it. While another key has uploaded in the last 10 minutes, its
requests of over 100 images also get 429 once only 2% of the hot tier's capacity, or 2M images at most, is left.

**Bulk edits.** Rule changes that name more than 10,000 buyers and regions also wait for earlier rule
changes, and the largest run one at a time. After 1.5 s they get 429, even if they block buyers. A request gets
400 if it names more than 250,000 regions, or if it would rewrite more than 25M stored buyers or 1M
stored regions. Split such a request: 150,000 buyers, or 30,000 items of any kind, are always valid,
although they get 507 if the rules fill their share of memory.
A valid write can still get 507 at the rules' memory limit.

**Hiding items urgently.** Send a request with only the new `mode`, or with fewer than 500 buyers and
regions. It has high priority and passes waiting bulk edits, and the length of the stored lists never
causes a 400. To apply a long block list without a gap, suspend the merchant, send the list, and
restore the mode. Beside a change feed, give a change of the mode a version.

**Retries.** With its `Idempotency-Key`, the retry of a saved write never waits, and that of a waiting
write shares its outcome. While writes get 429, the newest of equal size goes first and medium priority
may use 1.5 windows at once, so clients with a short timeout still get replies.

**Toggles.** A relisting is a toggle if one of its products was relisted in the last 10 to 20 s and
delisted since. At most four toggles of a product are unapplied at a time, and none is admitted while the
search nodes retain 2M row changes for earlier read positions (`retained_row_changes`). A product with
100,000 images can thus be relisted about ten times in 10 s. This never delays a delisting.

**Repeated changes of attributes.** At most 128 writes that change one product's attributes are unapplied at a time, which admits
about 200 a second. A write that names the product more than once counts once.

A search node that catches up is not paced. It drops its earlier read positions once toggles have left 3M
row changes, or once earlier changes of rules or of merchants' attributes take a sixteenth of `node.memory_mb`. Reads at those positions
then go to another replica or are partial.

## Write backlog

A node's window is the work that it applied in the last 0.7 s, and at least 4,000 items. There is a
backlog when, for some segment, every node that serves it is a full window behind. For uploads
there is also one when every replica has 60,000 rows that are not linked into its graphs yet, or 75,000 for a light upload.
Rule changes have a second window of their own, in which gateways count too: a bulk edit waits for
the slowest gateway, and other rule changes for the fastest.

- One slow replica delays nothing, nor does a node that is loading.
- A node does not count once it has been silent for 1.25 s or has made no progress for 3 s, nor for
  up to 5 s while it catches up afterwards.
- A slow cold tier never limits the rate to less than 4,000 items per second.

## Cost of a write

| Write | Cost on each node |
|---|---|
| Upload | Routing, one append and one ID lookup per segment, for each image |
| Delete, delisting, relisting | One lookup per segment for each distinct ID, and one change per affected row. Cold nodes batch their reads, work on segments in parallel, and change a merchant or a large product as a whole |
| Rule change | O(log n) for each buyer and region that it names. Replacing a merchant's rules also costs the length of the old lists |

Log replicas apply rule lists outside the thread that runs consensus. `python -m
bench.expensive_writes` sends bursts of the most expensive writes of each kind to a local cluster,
and `python -m bench.expensive_writes.large_owners` sends small writes on huge products and merchants.

## Log timing

| Parameter | Value |
|---|---|
| Heartbeat interval | 50 ms |
| Election timeout | 550 to 800 ms, after a pre-vote |
| A leader resigns | After 800 ms without a majority, when it is slower than its followers, or when its followers commit while one of its own writes takes 3 s |
| A leader yields to an up-to-date voter | After 250 ms of replaying its log, or after 700 ms in which clients reach only its followers. If only some do, after about 1.2 s, and each replica at most once in 30 s, unless another has led for 5 s since |

Heartbeats and read confirmations never wait for a disk write. An entry's time is the latest that a
majority's clocks have reached, and never decreases, so one wrong clock cannot move it forward.
After a forced recovery, a standing log time advances by up to 1 s, so that new records differ from lost ones.

Log time follows a forward step of more than a day only after `kestrel accept-time --config cluster.toml`. Until then
it advances by the leader's monotonic clock, uploads get that earlier time, and the status reports `clock_step`.
If the clocks are wrong, correct them, and the problem ends. **Run the command after more than a day of downtime**,
which looks the same to the replicas. `kestrel local` runs it at each start.

Log time stands still while half of the voters' clocks are behind it, for example after a majority
stepped forward by up to a day, or by an accepted step, and back. Writes, searches and handoffs by position or memory pressure continue.
Until the clocks catch up, new images get that same upload time, no image ages into the cold tier,
and idempotency keys and backup pins do not expire. At 64 million keys, uploads with a new key get
429. The forward step itself ages images early. It does not age idempotency keys, and neither does the
end of a standstill: a leader commits an entry every 10 minutes, and a step of log time of 30 minutes
or more does not count toward a key's 24 hours.

## Log batching

A wakeup or a packet costs far more than a record, so a stream of writes travels in batches. There is
nothing to configure.

| Step | On an idle log | Under a stream of writes |
|---|---|---|
| Commit | At once | After 8 ms without another write, 40 ms in all, 64 writes or 256 KiB. Manifest changes do not wait, nor does a fixed set of clients that each wait for their reply |
| Delivery to nodes | At once, through a long poll | Every 100 ms, or at once when a read waits for a position |
| Read position | The newest that the nodes report | 130 ms behind the gateway, so that no search waits for a node |

A search with `min_log_position` therefore costs at most two more round trips to the log. Without it,
a write shows after about 200 ms under load. Gateways' periodic confirmations share the leader's
heartbeats.

Every node gets every ID, because an upload masks older copies anywhere. A hot node gets only the
vectors of its partitions, and all vectors while it holds a partition that is staged by a split or
an import, or was just replaced. Gateways get all vectors for their ID filters,
and the other roles get none.

With each batch, a replica says whether it has heard from a leader within 150 ms. A node leaves one
that has not. If a response takes over 600 ms to arrive, the node asks other replicas too, and stays with
the fastest.

`python -m bench.cluster_cpu writes` and `handoff` measure the CPU time of each role. Measured on a
shared 32-vCPU AMD EPYC virtual machine, with `--set recall.cpu_percent=0`:

| Scenario | Result |
|---|---|
| 23 processes, 1,500 uploads and 160 other writes per second | 0.8 to 1.1 cores in all; 0.3 to 0.4 when idle |
| 150 processes and 500 partitions, a handoff of 100,000 images | 2.8 s and 21 core-seconds |

## Overload measurements

```sh
cmake --build --preset release --target kestrel overload_client
build/venv/bin/python -m bench.overload --factors 3 10 --duration-s 30
build/venv/bin/python -m bench.overload --roles hot cold --factors  # Only the isolation of keys
build/venv/bin/python -m bench.overload --roles gateway --factors 3 10 --duration-s 30 --clients 4 \
  -- --connections=1500 --timeout-s=1
```

The benchmark confines one role to one core, measures its closed-loop capacity for half the run's length before
and after each run, and schedules 3 or 10 times that rate through 4,000 connections. A request that finds every
connection busy is not sent. A search counts if it is complete within 400 ms of its scheduled time.
The target is a share of capacity above 0.8.

Cells are the median and range of three runs of 8 s over HTTP at commit `888a256`, on an AMD EPYC (family 25) virtual
machine whose other vCPUs ran benchmarks. **The gateway misses the target with 6,000 connections**, and did in one
run with 4,000. `journal/comparison-with-0.2.0.md` in the source tree compares them with release 0.2.0.

| Bottleneck | Capacity per second | Share at 3 times | Share at 10 times | Slowest delisting |
|---|---|---|---|---|
| Gateway | 34,000 to 43,000 searches | 0.84 (0.82 to 0.93) | 0.92 (**0.78** to 0.97) | 0.08 s |
| Gateway, 6,000 connections, 1 s client timeout | 31,000 to 40,000 searches | **0.75** (0.74 to 0.90) | **0.72** (0.69 to 0.74) | 0.15 s |
| Hot, 1M images, `limit` 30 | 4,450 to 5,000 searches | 0.98 (0.97 to 1.01) | 1.00 (1.00 to 1.06) | 0.07 s |
| Cold, 1M images, `limit` 30 | 1,200 to 1,400 searches | 0.95 (0.91 to 1.02) | 0.99 (0.97 to 0.99) | 0.12 s |
| Log, running a third of the time | 2,200 to 2,400 uploads of 20 images | 1.09 (0.98 to 1.15) | 1.07 (1.06 to 1.14) | 0.34 s |

With fewer benchmarks beside it, the gateway's capacity was 43,000 to 51,000, and its shares at 3 times were
**0.74 to 0.82** with 4,000 connections and **0.56 to 0.63** with 6,000.

On five machines of one core that each held both tiers, `kestrel bench` at 2 and 5 times the highest passing rate got 1.19 to 1.67 times that rate in
each class, and 0.98 to 1.12 with `--cold-share 1` (3M images, three runs of 8 s at commit `d31ee0b7`). Losing one of the five at 80% of that rate leaves the rest
saturated: **1% to 3% of the evening peak's `tiers=all` answers are then incomplete**.

While 64 connections of another key sent random vectors with `limit` 100 and a timeout of 3 s, over 99% of default
searches were complete in both tiers. When the same key sent them, over 99% were in the hot tier and at least 92% in the
cold tier. That depends on the longer timeout, so give such traffic a key of its own.
