# 100 million images on eight shared machines

All figures are measured, one run each, with `kestrel bench` over HTTPS and mutual TLS. Eight AMD EPYC
virtual machines of 8 cores each run a hot and a cold node; three also run a log replica, three or four
a gateway, and one a builder. Round trips take 2 to 5 ms idle, and 15 to 30 ms under load, through a
user-space tunnel that costs about 1.3 cores on a gateway's machine and is not counted below. The runs
last 15 to 130 s, so none shows a sustained rate. Each commit had a new set of machines, except the
first row of each table, which shared those of `d1d8b76`.

## Server CPU per search

| Commit | Partitions | Searches/s | Hot | Cold | Gateway | Log | Total, us | Reads | p99 hot / all, ms |
|---|---|---|---|---|---|---|---|---|---|
| `ea75189` | 3 + 7 | 2,000 | 1,472 | 1,020 | 631 | 649 | 3,809 | 37.8 | 9 / 12 |
| `d1d8b76` | 4 + 6 | 2,000 | 927 | 503 | 392 | 188 | 2,029 | 14.0 | 18 / 29 |
| `ea75189` | 4 + 8 | 16,000 | 929 | 627 | 225 | 77 | 1,871 | 40.8 | 36 / 40 |
| `b16940f` | 2 + 6 | 20,000 | 418 | 304 | 129 | 18 | 870 | 17.0 | 37 / 61 |
| `b16940f` | 2 + 6 | 15,000, all cold | 487 | 1,235 | 160 | 21 | 1,921 | 16.6 | 102 |
| `3ae95f9` | 4 + 6 | 40,000 | 419 | 204 | 104 | 8 | 736 | 13.8 | **74** / 123 |
| `d1d8b76` | 4 + 6 | 50,000 | 452 | 211 | 97 | 7 | 767 | 14.3 | **189 / 262**; 99.7% complete |

At 2,000 searches/s the cluster uses 4.1 cores, down from 7.6; the target is 2.5. The recall monitor may
use 0.6 of them. From 36,000/s on, every machine held nearly every hot partition. While those replicas
downloaded, 3.5% of the searches at 36,000/s were refused.

The hot tier is now the largest cost: 60 ns per distance, against 25 on the development machine. Cache
misses cost about twice as much here. Two hot partitions cost 350 us per search and four cost 420,
because a search then visits 1.67 instead of 1.32.

## Filters, at 2,000 searches/s

| Commit | Searches | Hot cores | Cold cores | All cores | Hot distances | Cold codes |
|---|---|---|---|---|---|---|
| `ea75189` | Every buyer sees a tenth, and a third name merchants | 4.4 | 2.7 | 9.9 | | |
| `d1d8b76` | Unfiltered | 1.86 | 1.01 | 4.07 | 6,066 | 37,000 |
| `d1d8b76` | Every buyer sees a tenth | 2.73 | 1.22 | 5.18 | 14,297 | 65,000 |
| `d1d8b76` | The same, and a third name merchants | 2.41 | 1.18 | 4.74 | 10,836 | 45,000 |
| `3ae95f9` | The same, with 8 hot replicas, beside `kestrel recall` | 3.87 | 1.96 | 7.30 | | |

All passed every limit, with a recall of at least 0.968 in each class where it was measured. The cores
include a fixed cost, so the distances are the stricter comparison: 2.36 times in the hot tier and 1.75
in the cold one. `kestrel recall` gave 0.980 (584 samples) and 0.984 (83), where float32 exact search had
given 0.979 and 0.976 for unfiltered searches.

## The mixed peak does not pass yet

| Attempt | Rate | Result |
|---|---|---|
| Work beyond the budget runs on the node's idle threads (`ea75189`) | 14,000 | 74% complete. A random vector took 110 ms of cold CPU, and starved the machine's other processes |
| It runs only on the machine's idle CPU; outliers are limited (`b16940f`) | 28,000 | 97% complete, p99 611 ms; 14% of merchant searches partial. The load machine was near its limit |
| Outliers stop at their first request; merchants get 8 budgets (`d1d8b76`) | 35,000 | 99.95% and 99.2% complete, p99 156 and 314 ms |
| Merchants are routed by the exact bound (`3ae95f9`) | 24,000 | Every class at least 99.6% complete, p99 71 and 150 ms |

The last run is inconclusive. From then on the plain evening peak had a hot p99 of 66 to 76 ms at every
rate from 24,000 to 40,000, and a run at 2,000/s had twice its earlier p99. Two gateway machines lost 17% and
20% of their time to the host, with scheduling delays of up to 58 ms, while twelve other machines of
ours ran tests at full load. No event loop was above 50% busy. So no highest evening rate is known.

What to try next:

- Measure without other machines running, and record each machine's steal time.
- A gateway's machine is 75% busy when the others are 48% busy, because replica selection gives it an
  equal share. Run a gateway on every machine, or select by the machine's idle CPU.
- Random vectors still triple the cold tier's CPU whenever cores are idle (3.2M codes each at 17,000/s).
- A search that names merchants costs 39,000 hot distances, against 6,700.

## The load generator

One 8-core machine saturates at about 45,000 searches/s, in its tunnel and in 100 us of `bench` per
search, and its own queues spoil the p99 from about 30,000. `bench-worker` therefore spreads the searches.
Three machines were each 22% busy at 30,000/s. Reusing the newest connection should save an
acknowledgement per search, but was not measured: a packaging mistake ran an old binary. It also turns the
gateway's batching off at low rates, so `bench` still rotates its connections.

## The store limits an import

| MinIO | Clients | Throughput |
|---|---|---|
| 6 x 2 cores, one parity block | 2 shards, both through one server | 150 MB/s |
| 12 x 1 core, one set of 12 | 5 shards, each through one server | 200 MB/s |
| The same, behind a load balancer on each client | 5 shards | 110 MB/s. A stream carried 13 to 50 MB/s, and a first byte took 0.27 s |
| 12 x 1 core, sets of 2, no parity, balanced | 10 shards | 230 to 280 MB/s |
| 8 x 2 cores, sets of 4, no parity, balanced | 9 shards of 4 threads, 7 builders | 100M images in 265 s |

A wide erasure set waits for its slowest machine in every stripe. Ten upload streams instead of four cut
the time from a finished index to a finished task from 70 s to 18 s. The builders that plan an import must
have the memory of those that remain: with only an 8 GB builder left, the controller split every hot partition.
