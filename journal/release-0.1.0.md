# Measurements of release 0.1.0

The figures that release 0.1.0 published. [The manual](../docs/performance.md) has the current ones, and
[benchmarking.md](../docs/benchmarking.md) the workload. Pairs are `tiers=hot` / `tiers=all`.

## Clusters

Single runs with default settings, HTTPS and mutual TLS, on AMD EPYC (Zen 5) virtual machines with 4 GiB
per core, round trips of 2 to 5 ms and about 200 MB/s of network each.

| Role | 64-core cluster, machines x cores | Small cluster |
|---|---|---|
| Log; controllers share machines | 3 x 2 | 3 x 2 |
| Hot | 6 x 4 | 3 x 3 |
| Cold | 6 x 3 | 3 x 2 |
| Gateway | 2 x 6 | 2 x 3 |
| Builder | 1 x 4 | 1 x 4 |

Not counted: MinIO on 10 x 3 cores with one parity block (120 GB after the import), and 4 x 8 cores
for load generators and for the first import's extra builders.

### 300 million images

```sh
kestrel import --config cluster.toml --synthetic 0:300000000 --shard I/3 \
  --hot-partitions 9 --cold-partitions 21
kestrel bench --gateway URLS --ca-file tls/ca.crt --key-file admin.key \
  --images 300000000 --state-file bench.state OPTIONS
```

#### Highest rate

Options `--find-max-rate --duration-s 15`. A trial of 15 s does not show that a rate is sustainable.

| Images | 30M | 100M, half the serving machines | 100M | 300M |
|---|---|---|---|---|
| Commit | `f8c861a` | `0363d69` | `0363d69` | `e2b7f60` |
| Partitions, hot + cold | 6 + 6 | 3 + 9 | 3 + 9 | 9 + 21 |
| **Searches/s** | 18,960 | 11,773 | 20,000 | **23,784** |
| p99, ms | 32 / 35 | 21 / 47 | Within limits | 28 / 46 |
| Recall@10 | 0.984 / 0.986 | 0.968 / 0.975 | 0.969 / 0.974 | 0.964 / 0.971 |
| Partitions per search | 2.2 / 4.4 | 1.7 / 4.4 | 1.7 / 4.4 | 2.6 / 6.1 |
| Messages per search | 1.7 / 3.4 | 1.3 / 2.6 | 1.8 / 3.7 | 1.9 / 3.8 |
| Page reads per `all` search | 29 | 26 | 32 | 35 |
| Server CPU per search, us | 871 | 1,021 | 1,086 | 1,039 |
| Of which hot, cold, gateway | 308, 358, 150 | 301, 501, 136 | 304, 583, 149 | 385, 480, 132 |

For 100M on all machines, recall, partitions and messages come from a run at 14,050/s. Doubling the
machines gives 1.7 times the rate, because each search then involves more nodes. Cold CPU sets the limit
at 100M and 300M. At 30M the hot p99 failed first, for a reason that was not isolated. With 100%
`tiers=all`, 300M passed at 3,000/s with a p99 of 30 ms; higher rates were not tried.

![p99 latency against load at 300M images](images/latency-load.png)

`bench/plot_latency.py` draws that plot.

#### Twenty minutes with a handoff and a lost machine

Options `--duration-s 1200 --handoff-images 5000000`, with the
[history checker](../docs/testing.md#history-checker) running. The second run started without the cold machine
that the first one lost.

| | Cold machine destroyed | Hot machine destroyed | Limit |
|---|---|---|---|
| Commit | `e2b7f60` | `346cccb` | |
| Searches/s | 10,000 | 2,000 | |
| Result | **Failed** | Passed | |
| Violations | 0 | 0 | 0 |
| Complete answers | 100% / **99.18%** | 100% / 100% | 99.9% |
| p99, ms | 30 / **169** | 21 / 24 | 50 / 150 |
| Recall@10 | 0.959 / 0.967 | 0.953 / 0.968 | 0.95 |
| Upload to searchable p95, ms | 42 | 40 | 1,000 |
| Removal p99, ms | 215 | 66 | 5,000 |
| Handoff of 5M images, s | 153 | 224 | |
| Both replicas restored, s | 146 | 154 | |

The checker's random vectors are unlike the corpus, and each costs the cold tier 50 or more times a
normal search. They overloaded it in the first run. Commit `346cccb` bounds that cost, and has not been
measured at 10,000/s. Recall has a standard error of 0.003, so hot recall has little margin at this
size; `search.effort` raises it.

#### Import, size and restart

| Measure | Value |
|---|---|
| Import until served (`f8c861a`) | 805 s |
| Process memory per hot image and replica | 204 B |
| Process memory per cold image and replica | 32.4 B |
| Disk per cold image and replica | 171 B |
| Restart of every node after the import, page cache dropped | 4 to 7 s |
| Restart of every node after 20 minutes of writes | 43 s |

### Small cluster

Commit `346cccb`, about 3.5M images.

| Case | Searches/s | p99, ms | Incomplete answers |
|---|---|---|---|
| Highest rate with one cold machine down | 7,781 | 22 / 49 | Within the limit |
| 70% of that rate, healthy | 5,446 | 18 / 21 | 0 |
| One cold machine paused for 20 s | 5,446 | 18 / 24 | 0 |
| One hot machine paused for 20 s | 5,446 | 23 / 25 | 0 |
| `--upload-rate 15000 --upload-batch 100 --duration-s 60`; searchable p95 40 ms | 2,000 | 16 / 18 | 0 |

Fault campaigns on this cluster, at 2,000 searches/s, injected 145 faults across 103 handoffs: power
loss, pauses, partitions, clock steps, and empty, old, slow, full and corrupt disks. Neither `kestrel
bench` nor the history checker found a violation. The last 26 faults ran on `346cccb`.

## One machine

All nodes and the load generator share one machine in these measurements.

### Highest search rate at 20M images

```sh
make build
git show 131920c:bench/local_peak.sh >build/baseline_peak.sh
KESTREL=build/release/bin/kestrel bash build/baseline_peak.sh \
  --find-max-rate --search-rate 20000 --duration-s 8
```

That version of the script imports 15M cold images in 10 partitions and 5M hot images in 4, the layout
of the baseline, an earlier commit that [baseline.md](baseline.md) describes. Measured in three runs at
commit `bc51f54`, beside 1,500 uploaded images per second, on an otherwise idle 32-vCPU AMD EPYC (CPU
family 25) virtual machine with 125 GB and one virtual disk. Each trial lasts 8 s.

| At the highest passing rate | Median | Range |
|---|---|---|
| Searches per second | 14,768 | 14,142 to 15,422 |
| p99, `tiers=hot`, ms | 2.8 | 2.7 to 2.8 |
| p99, `tiers=all`, ms | 6.8 | 5.7 to 7.1 |
| Recall@10, `tiers=hot` | 0.987 | 0.987 to 0.988 |
| Recall@10, `tiers=all` | 0.983 | 0.982 to 0.984 |
| Upload to searchable p95, ms | 11 | 10.8 to 11.3 |
| Removal p99, ms | 25 | 24 to 34 |
| Server CPU per search, writes included, us | 781 | 767 to 783 |
| Disk reads per second | 61,700 | 59,900 to 65,900 |
| Idle CPU | 56% | 53% to 60% |

No trial had a violation. The shared disk appears to set the limit: at higher rates only searches of
the cold tier fail. The rate is 0.84x the baseline's, at a higher recall, and misses the target of 2x.

### Availability during single faults

```sh
python3 -m tests.faults.availability DIRECTORY   # As root, after make test-tools build.
```

The cluster has 1M images and receives 2,000 searches and 1,500 images per second. Measured in one
run at commit `0e33a62` with the benchmark fix `76a7af3`, on a 32-vCPU AMD EPYC (Zen 5) virtual
machine with 125 GB, shared with other load (load average 23 at the start, 8 at the end). The
[history checker](../docs/testing.md#history-checker) found no violation.

| One node paused for 60 s | Cold node | Hot node | Limit |
|---|---|---|---|
| Incomplete answers | 0% | 0% | 0.1% |
| p99, `tiers=hot`, ms | 2.9 | 1.5 | 50 |
| p99, `tiers=all`, ms | 5.4 | 3.0 | 150 |
| Extra attempts | 0.13% | 0.01% | 10% |

| Cold tier paused for 20 s, cold searches quadrupled | Value | Limit |
|---|---|---|
| Slowest answer to `kestrel bench`, ms | 318 | 400 |
| Slowest answer to the checker, ms | 302 | 400 |
| `tiers=all` searches without a partial answer | 0 | 0 |
| p99, `tiers=hot`, ms | 2.8 | 50 |
| Time after resuming until 99% are complete, rounded up, s | 1 | 5 |

| Log leader, three faults of each kind | Killed | Paused | Partitioned | Limit |
|---|---|---|---|---|
| Slowest write, s | 0.70 | 0.65 | 0.70 | 2 |
| Refused searches | 0 | 0 | 0 | 0 |

## The hot index against its peers

Release 0.1.0 was compared at 16M images: at recall 0.95 it was 2.0 times as fast as SVS and 4.8
times as fast as hnswlib, both of degree 48. With AVX-512 (`--instruction-sets avx512 avx2`) the index
of 0.2.0 had only one round, at 1M reference images on a loaded Zen 5 machine: 1.5 times the fastest SVS of
degree 24, 32 or 64 at recall 0.95, and 1.8 times at 0.98.

## The cold index against DiskANN

One thread of a loaded 32-vCPU AMD EPYC (Zen 5) virtual machine, on reference data with four photos per product:
1,000 queries, three alternating rounds of about a second per point. With one photo per product at 2M
images, its ratios at recall 0.95 were only 1.7 for reads and 2.1 for CPU time.

DiskANN is diskannpy 0.7.0 with degree 64, build list 100, 32-byte PQ and 1% of its nodes cached. For
each measure it gets the best of the beam widths 1, 4, 8 and 16.

| Per search, 16M images | Kestrel | DiskANN | Ratio |
|---|---|---|---|
| Reads at recall 0.95 | 14.8 | 52.0 | 3.5 |
| Reads at recall 0.98 | 17.7 | 87.6 | 4.9 |
| I/O rounds at recall 0.95 | 2.6 | At least 3.8 | At least 1.4 |
| I/O rounds at recall 0.98 | 2.5 | At least 5.8 | At least 2.3 |
| CPU us at recall 0.95, median (range) | 457 (351 to 459) | 1,555 (1,509 to 1,673) | 3.4 |
| CPU us at recall 0.98, median (range) | 481 (436 to 548) | 2,436 (2,379 to 2,546) | 5.1 |

| Per image | Kestrel | DiskANN | Ratio |
|---|---|---|---|
| Disk bytes | 168 | 585 | 3.5 |
| Memory bytes | 32.4 | 32, plus the node cache | 1.0 |
| Build core-us, one build each | 12.7 | 1,260 | 99 |

diskannpy reports no round count, so its rounds are a lower bound: reads divided by the beam width,
here 16. At width 8, its cheapest in CPU time, the bound at recall 0.95 is 6.8. Its build ran for an
hour at the lowest priority on the loaded machine, which probably inflates its CPU time. Kestrel's
sizes include IDs, times, filters and lookup tables, which DiskANN does not store.

## Fault campaigns

Measured before release 0.1.0 with the campaign command, on a 32-vCPU AMD EPYC (Zen 5) virtual machine with
125 GB, shared with other load (load average 70 to 170):

| Options | Faults | Handoffs | Acknowledged writes | Searches | Upload to searchable, p95 | Violations |
|---|---|---|---|---|---|---|
| `--seed 1 --faults 400` | 401 | 152 | 720,691 | 2,688,306 | 152 ms | 0 |
| `--seed 2 --faults 200 --log-replicas 5` | 202 | 71 | 327,346 | 1,250,540 | 365 ms | 0 |
| `--seed 3 --faults 100` | 100 | 35 | 153,563 | 573,621 | 116 ms | 0 |

The checker against broken builds, in one run in which the unchanged build had no violation:

| Broken build | Violations of the expected kind |
|---|---|
| Acknowledges before a majority has saved the write | 34 `lost_write` |
| Drops deletes in a rebuild | 618 `removed_item_shown` |
| The hot tier also answers for the watermark position | 29 `both_tiers_or_neither` |
| The hot tier skips the position after the watermark | 49 `both_tiers_or_neither` |
| No freshness check | 367 `stale_answer` |
| Reports a failed cold search as covered | 335 `overstated_coverage` |

## Backup and restore

Measured once each before release 0.1.0, with the commands of [the manual](../docs/backup.md), directory stores and one disk, on a
32-vCPU AMD EPYC (Zen 5) virtual machine with 125 GB, shared with other load:

| Data | Size | `backup` | `restore` | First start |
|---|---|---|---|---|
| 1.5M bulk-imported images | 531 MB | 1.6 s | 1.0 s | 3.6 s until complete answers |
| 3.6M uploaded images, log nodes only | 492 MB | 4.6 s | 1.1 s | 9.0 s until the log opens |
