# The baseline, and the comparison with it

The tag `baseline` is commit `131920c`. The target was twice its highest passing search rate at 20M
images. **The target is missed: commit `bc51f54` reaches 0.84x**, at a higher recall.

Unless stated otherwise, figures are measured on an otherwise idle 32-vCPU AMD EPYC (CPU family 25)
virtual machine with 125 GB and one virtual disk. It ran all 12 nodes and the load generator.

## Ten minutes at the evening peak

```sh
git checkout baseline && make build
bench/local_peak.sh --duration-s 600 --handoff-images 500000
```

The script imports 15M cold images in 10 partitions and 5M hot images in 4, then sends 2,000
searches and 1,500 images per second. The first run failed, on a Zen 5 machine that other work had
saturated. Most of its latency was the generator's own delay in sending.

| | First run, load average 150 | Second run, idle machine | Limit |
|---|---|---|---|
| Result | **Failed** | Passed | |
| Violations | 0 | 0 | 0 |
| Complete answers, `hot` / `all` | 99.94% / **99.86%** | 100% / 100% | 99.9% |
| p50, ms | 71 / 79 | 0.86 / 2.8 | |
| p99, ms | **1,482 / 1,497** | 3.7 / 11.0 | 50 / 150 |
| p99.9, ms | 1,901 / 1,920 | 15 / 33 | |
| Recall@10 | 0.968 / 0.957 | 0.966 / 0.957 | 0.95 |
| Upload to searchable p95, ms | 92 | 15 | 1,000 |
| Removal p99, ms | 231 | 26 | 5,000 |
| Handoff of 500,000 images, s | 74 | 3 | Within the run |
| Generator send delay p99, ms | 1,277 | 1.0 | |
| Import, s | 111 | 33 | |

## Highest passing rate

With the two commits built in `baseline/` and `candidate/`, and `COMMIT` set to either name:

```sh
run_bench() { candidate/build/release/bin/kestrel bench "$@"; }; export -f run_bench
BENCH=run_bench KESTREL=$COMMIT/build/release/bin/kestrel baseline/bench/local_peak.sh \
  --find-max-rate --search-rate 20000 --duration-s 8 --json
```

Only the servers differ. The baseline's load generator collapses once it falls behind (see
[endpoint-timing.md](endpoint-timing.md)), so that of `bc51f54` drove both. The baseline's script
started both, because the later script defaults to 4 cold partitions instead of 10. That layout's
highest rate was not measured. Each run had a fresh import. The rate is resolved to 5%, and a trial
of 8 s does not show that it can be sustained.

All runs, in the order in which they ran. Figures are those of the highest passing trial. Disk reads
(in 4 KiB pages) and idle CPU are from `vmstat`.

| Run | Commit | Searches/s | p99 `hot` / `all`, ms | Recall `hot` / `all` | Page reads per `all` search | Disk reads/s | Idle CPU |
|---|---|---|---|---|---|---|---|
| 1 | `131920c` | 11,892 | 5.5 / 11.2 | 0.972 / 0.962 | 18.4 | 44,900 | 42% |
| 2 | `bc51f54` | 14,768 | 2.7 / 6.8 | 0.987 / 0.982 | 20.7 | 61,700 | 56% |
| 3 | `131920c` | 18,340 | 3.1 / 7.3 | 0.974 / 0.958 | 18.4 | 68,400 | 47% |
| 4 | `bc51f54` | 14,142 | 2.8 / 5.7 | 0.987 / 0.984 | 20.6 | 59,900 | 60% |
| 5 | `131920c` | 17,563 | 3.1 / 7.3 | 0.968 / 0.963 | 18.4 | 65,100 | 47% |
| 6 | `bc51f54` | 15,422 | 2.8 / 7.1 | 0.988 / 0.983 | 20.7 | 65,900 | 53% |

| Run | CPU per search, us: hot | Cold | Gateway | Log | Total | Import, s |
|---|---|---|---|---|---|---|
| 1 | 310 | 297 | 227 | 119 | 958 | 31 |
| 2 | 281 | 247 | 186 | 64 | 781 | 45 |
| 3 | 252 | 252 | 178 | 78 | 763 | 29 |
| 4 | 276 | 239 | 185 | 63 | 767 | 45 |
| 5 | 265 | 261 | 185 | 86 | 801 | 29 |
| 6 | 281 | 251 | 185 | 62 | 783 | 43 |

No trial had a violation, the overloaded ones included. In run 1 the host took 16% of the CPU time
as steal, against 0% in the others. The medians are **17,563 for the baseline and 14,768 for
`bc51f54`**. Every run of `bc51f54` is below both undisturbed baseline runs, CPU per search is
unchanged, and the import takes 1.5 times as long.

## The bottleneck

The evidence points to the one disk that all cold nodes share. Its limit was not measured separately.

- Every failing trial failed only checks of `tiers=all`. In runs 2 to 6, `tiers=hot` still had a p99
  of at most 5 ms at 20,000 searches/s.
- Those runs all stop at 60,000 to 68,000 disk reads per second, with about half of the CPU idle.
- One step of 4.4% in rate takes the `all` p99 from about 7 ms to 156 ms or more.

The rate is then inversely proportional to page reads per search. These rose by 12%, which predicts
0.89x. The work between the two commits calibrated routing and the cold scan so that default settings
keep their recall on data of other shapes ([routing.md](routing.md), [cold-index.md](cold-index.md)).
Here an `all` search went from 4.15 to 4.66 partitions, and from recall 0.96 to 0.98. The changes were
not timed one by one, and the commits were not compared at equal recall.

Twice the baseline's rate needs at most about 9 page reads per `all` search on this disk. At 780 us
per search it would also take 27 of the 32 vCPUs before the generator's share (extrapolated).

## A timing error in the availability benchmark

On the idle machine, `python3 -m tests.faults.availability` at `bc51f54` met 18 of its 19 limits:

| Fault | Result |
|---|---|
| One cold node paused for 60 s | No incomplete answer; p99 1.9 / 3.9 ms; 0.11% extra attempts |
| One hot node paused for 60 s | No incomplete answer; p99 2.0 / 3.8 ms; 0.02% extra attempts |
| Cold tier paused for 20 s | Slowest answer 8 ms to the benchmark and 304 ms to the checker; hot p99 2.1 ms; recovery in 0 s; **2,127 `all` searches without a partial answer**, limit 0 |
| Leader killed, paused, cut off | Slowest write 0.73, 0.62 and 0.68 s; no search refused |

The 8 ms was suspicious too, since the first searches after a pause must wait for their timeout. A
repetition's timeline showed only partial answers for 17.4 s and only complete ones afterwards: the
load had started 2.6 s after the pause. The harness took a rising image count as the start of
`kestrel bench`, but the checker's uploads raise that count too. So the miss counted complete answers
given after the tier had resumed, and the 8 ms and 0 s were too favorable. The other faults may also
have begun just before the load.

The first fix waited for the generator's start message instead. It still gave 1,396 such searches
(the other 18 limits were met, at a load average of 30 to 40, with a worst p99 of 20 / 24 ms). The
message came 2.2 to 2.7 s before the report's start time, because the generator printed it before
opening its TLS connections. It now follows them. No limit was changed, and the next run met all 19:
see [release-0.1.0.md](release-0.1.0.md#availability-during-single-faults). The campaigns and the
fault tests share this harness, so their first seconds had no peak load before the fix.
