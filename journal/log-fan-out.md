# Delivering the log and its visibility rules to every node

[write-cost.md](write-cost.md) has since replaced the 5 ms intervals and most of the sampling below.

Up to 100 processes tail the log, and an upload should be searchable within 100 ms. One message per
record and follower would be 150,000 messages a second at the peak of 1,500 writes.

Figures are measured with `log_bench --config FILE --seconds 6` and the options shown, against three
log processes on loopback that share one disk. The machine is a 32-vCPU AMD EPYC (Zen 5) virtual
machine with 125 GB. Other work kept its load average between 29 and 200, so compare only rows of
one table. Latency counts from the scheduled send time. Delivery ends in the follower's callback and
excludes indexing.

## Long polls with a minimum interval

Followers pull, so a slow one needs no queue on the replica, and failover is the same request to
another address. A replica serializes each record once with vectors and once without. A follower
that has caught up asks at most every 5 ms. Single runs, before proposals were batched:

| Options | Delivery p50 | p95 | Cores of all replicas |
|---|---|---|---|
| 10 followers | 8 ms | 15 ms | 1.57 |
| `--followers 100` | 19 ms | 45 ms | 1.89 |
| `--followers 100 --poll-ms 0` | 30 ms | 126 ms | 1.51 |
| `--rate 15000` | 16 ms | 37 ms | 1.59 |
| `--rate 300 --batch 1000` | 16 ms | 55 ms | 1.87 |

Later runs with 100 followers gave a p95 of 154 and 199 ms while the replicas used only 0.7 to 1.1
cores. The cause was the setup: the replicas shared a scheduler group with the benchmark's 200
threads. The two rows with 100 followers above have the same flaw. With each replica in its own
group (`setsid`), `--followers 100 --batch 10` (15,000 images/s) gave a p95 of 41, 49 and 33 ms, on
1.55, 1.48 and 1.86 cores.

## Batching proposals

The expectation was that fan-out would dominate. It did not: ten times the write rate cost the same
CPU. The profile showed wakeups, sends and `fdatasync`, because group commit starts a new round as
soon as the last one ends. The leader now spaces rounds by 5 ms when writes overlap, and proposes a
lone writer's command at once. Alternating runs at 1,500 writes/s:

| Version | Cores | Append p50, ms | Append p99, ms |
|---|---|---|---|
| Group commit only | 1.26, 1.14, 1.17 | 6.4, 6.2, 6.4 | 20, 21, 44 |
| With spacing | 0.99, 0.92, 0.90 | 6.3, 6.0, 5.6 | 19, 26, 18 |

The gain of about 20% is less than the half that was hoped for. The remaining profile is flat, with
56% in the kernel. On an idle machine the spacing should add about 2.5 ms to concurrent writes; that
was not measured.

## Failover

A paused leader returns no error, and a short timeout would resend large writes to a leader that is
only slow. So an attempt stays outstanding, and after 150 ms the client asks every member who leads.
It resends only to a newer leader.

A partitioned replica keeps answering polls with "nothing new". Rotating after each empty poll would
send idle followers to a paused replica every third time. Instead each follower samples the
confirmed commit position, and leaves a replica that is behind a sample from 150 ms before. The same
sample detects a log that lost records in a forced recovery.

| Fault at 1,500 writes/s (runs of 7 to 10 s) | Slowest append | Slowest delivery |
|---|---|---|
| Leader paused, three runs | 810, 791, 696 ms | 839, 810, 704 ms |
| Leader killed | 783 ms | 798 ms |
| Another replica paused | 52 ms | 384 ms |

The first paused run exposed a gap: a process that had not been reading still began at the paused
replica and waited 1.1 s, which showed as a replay rate of 41,000 positions/s instead of about
600,000. A failed discovery probe now also moves the read address.

## Visibility rules

A query needs the rules at exactly its read position, on any thread. Each version is immutable and
shares unchanged parts, so a query holds one pointer and takes no lock per lookup.

The first layout was 256 shared Abseil hash maps. In the running cluster, its lookup took 10% of a
hot node's CPU and 14% of a cold node's. Searches evict the table, so map header, control bytes and
slot were dependent cache misses. The second layout has 2,048 flat tables behind two levels. A
24-byte slot holds the mode, a summary of the regions and a pointer to a Bloom filter of the buyers.
Only a possible match reads the rule itself. Alternating runs, with 40,000 merchants drawn uniformly:

| Layout | Lookup, ns | Version with 1 change | With 1,000 changes |
|---|---|---|---|
| Hash maps | 160, 241, 210 | 14 KB | 2.9 MB, 7.2 to 10.4 ms |
| Flat tables | 98, 121, 132 | 4 KB | 1.5 MB, 6.1 to 7.0 ms |

The flat tables and the Bloom filters were measured only together. A burst of large rule writes
still costs 1.5 MB each for as long as nodes keep their history.

## Leaving a removed replica

`test_every_node_of_a_role_is_replaced[log]` failed in 3 of 18 runs, with one to five partial or refused
searches just after the leader was removed. A removed replica gets no more entries and is not told,
so its followers' long polls come back empty. They noticed after up to 400 ms: one interval until the
next sample of the commit position, one until they read it, and a poll. They now sample after every
empty poll, which bounds it by two polls, 200 ms. The unchanged test then passed 48 of 48 runs. An idle
node sends 10 confirmations per second instead of 5.
