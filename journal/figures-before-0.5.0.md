# Figures of endpoints and background work before 0.5.0

The manual held these until release 0.5.0. They were measured on earlier commits, and [command-timing](command-timing.md) has their successors.

## Endpoint performance

The latency of each endpoint and search option over HTTP, one request at a time.

```sh
make build && ninja -C build/release endpoint_benchmark
IMAGES=2000000 BENCH=build/release/bin/endpoint_benchmark bench/local_peak.sh [--filter TEXT]
```

`KESTREL` selects another release's binary. Figures are latencies in milliseconds: the median of three runs'
medians, measured at commit `e1342d4` on 8 vCPUs of an AMD EPYC (family 25) virtual machine whose other 24 ran
benchmarks. Runs differ by up to 2 times. The rows for time ranges, status, keys and metrics, and the first nine
of the writes, are from five runs at commit `b6f7d43` on an otherwise idle machine.
`journal/comparison-with-0.2.0.md` in the source tree has their ranges, and
the cases that are slower than in release 0.2.0.

### Searches

256 requests per case. No p99 exceeded 14 ms.

| Case | `hot` | `all` | Page reads |
|---|---|---|---|
| default | 0.52 | 1.69 | 12 |
| limit 1 | 0.43 | 1.02 | 1 |
| limit 100 | 0.95 | 3.98 | 90 |
| group_by none | 0.51 | 1.47 | 6 |
| min_score 0.95 | 0.53 | 1.53 | 12 |
| 1,000 excluded products | 0.70 | 1.79 | 12 |
| by image ID | 1.14 | 2.35 | 11 |
| last day | 0.63 | 0.61 | 0 |
| last 30 days | 0.58 | 0.56 | 0 |
| one day a year ago | 0.18 | 1.79 | 22 |
| 30 days a year ago | 0.18 | 1.61 | 17 |
| buyer sees 50% | 0.59 | 1.58 | 12 |
| buyer sees 10% | 0.70 | 2.08 | 12 |
| buyer sees 1% | 1.37 | 3.13 | 10 |
| largest merchant | 0.83 | 2.81 | 11 |
| smallest merchant | 0.44 | 1.21 | 3 |
| 10 merchants | 0.50 | 2.06 | 10 |
| 1,000 small merchants | 1.52 | 3.79 | 10 |
| 1,000 largest merchants | 1.52 | 3.94 | 12 |
| 1 per merchant | 0.58 | 2.52 | 15 |
| an empty category | 1.14 | 1.43 | 0 |
| 1,000 categories | 0.74 | 1.96 | 12 |

Recall@10 by product was 0.988 or more in the default, buyer and merchant cases.

### Other reads

Status, keys and metrics are requested every 50 ms. A request that directly follows another waits at least
20 ms for the next [rendering](../docs/scheduling.md#replies-and-memory), which limits the load of polling on the gateway and the log.

| Case | Median |
|---|---|
| list, unknown merchant | 0.42 |
| list 100, smallest merchant | 2.15 |
| list 100, largest merchant | 9.00 |
| list 1,000, largest merchant | 33.46 |
| merchant rules | 0.14 |
| count | 0.51 |
| status | 1.78 |
| keys | 1.18 |
| metrics | 2.54 |
| readiness | 0.14 |
| image | 0.78 |
| list a product's 1 image | 0.34 |
| list a product's 1,000 images | 9.55 |

### Writes

100 requests per case. The last column is for 100,000 items in 100 requests: the time to
acknowledge all of them, plus the further time until every partition has applied them. Bursts of
uploads and relistings are [paced](../docs/scheduling.md#write-pacing) to the speed of the search nodes.

| Case | 1 item | 1,000 items | Saved + applied |
|---|---|---|---|
| rule changes | 1.32 | 6.04 | 919 + 8 |
| uploads | 1.23 | 9.94 | 2227 + 20 |
| replacements | 1.21 | 9.18 | 1138 + 9 |
| image deletes | 1.18 | 2.75 | 358 + 6 |
| uploads of deleted IDs | 1.19 | 11.20 | 1323 + 10 |
| product deletes | 1.15 | 2.92 | 428 + 21 |
| merchant deletes | 1.15 | 2.42 | 318 + 9 |
| delistings | 1.18 | 5.10 | 596 + 20 |
| relistings | 1.19 | 3.86 | 503 + 24 |
| a product's images | 1.96 | 12.62 | |
| all of a merchant's rules | 1.89 | | |

## Background work

What handoffs, [evictions and snapshots](../docs/architecture.md#eviction-and-snapshots) cost. All figures are
measured on 4 cores of a 32-vCPU AMD EPYC (Zen 5) virtual machine with a directory store. Other work
shared those cores, so the times are pessimistic.

### A handoff and a restart

`python -m bench.lifecycle.handoff` imports 8 million images into 8 hot and 16 cold partitions, and
uploads a million more. It restarts both hot nodes, and then hands off 180,000 of the 4.2 million hot
images twice. One run:

| | First handoff | Second handoff |
|---|---|---|
| Until the watermark moved | 3.4 s | 4.9 s |
| Until hot memory was free | 17.5 s | 18.1 s |
| Manifest updates until the watermark moved | 9 | 11 |
| Builder CPU | 4.4 s | 18.2 s |
| Builder reads, writes | 474 MB, 137 MB | 1,002 MB, 615 MB |
| CPU of both hot nodes | 14.9 s | 13.8 s |

The restart took 46 s until a complete answer, and 63 us of CPU for each upload and replica.

### Eviction

`eviction_benchmark --snapshot FILE --rows 1020000 --window-rows 1000000 --step-rows 6666` evicts
1/150 of one index at a time. That takes 16 core-us for each evicted row, of which the sweep of the
edges is 0.01 for each row that the index holds. A rebuild takes 12 for each row that it holds.

### A simulated year

`python -m bench.lifecycle.year` starts with 20 months of images. Each week it uploads, deletes, delists
and hands off, and each month it checks the image count, recall and bounds on resources. `make test` runs five
small months. This run had `--monthly-images 100000 --partition-max-rows 300000 --recall-timeout-s 4`,
which is 1/1,500 of the real size. Sizes are bytes per live image and replica, and the builder's work is
per uploaded image.

| Range over 12 months | Hot | Cold |
|---|---|---|
| Partitions | 3 | From 7 to 14, with 1.5 to 2.0 segments each |
| Growth of memory per image | None | None |
| Disk | 159 to 170 | 213 to 214 |
| Recall | 0.991 to 0.995 | 0.977 to 0.989 |

The store held 379 to 432 B per image. Builders took 222 to 787 us of CPU time and wrote 6 to 21 kB.

The store's size omits the [log archive](../docs/capacity.md#growth-of-the-log-and-its-archive), which grows
with every write. The files of a split stay in the store until all its partitions have been rewritten.
