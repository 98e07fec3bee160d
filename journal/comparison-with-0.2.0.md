# Comparison with release 0.2.0

The search path, the gateway's pacing and the write endpoints changed after release 0.2.0 (`51a9c67`). Timings
on a shared development machine could not show whether anything had become slower, so two series alternated
between that release and a later commit, three runs each, without warm-up runs. Every figure is **measured**, on
32 vCPUs of an AMD EPYC (family 25) virtual machine. The measurements of a series ran side by side, pinned to
disjoint vCPUs, so they shared caches and memory bandwidth.

| Series | Commit | vCPUs | Command |
|---|---|---|---|
| 1 | `e1342d4` | 8 | `IMAGES=2000000 BENCH=build/release/bin/endpoint_benchmark bench/local_peak.sh` |
| | | 4 each | `python -m bench.overload --roles ROLE --duration-s 30` for `gateway` and `log`; 14 s for `hot` and `cold` |
| | | 8 | `python -m bench.overload --roles gateway --duration-s 30 --clients 4 -- --connections=1500 --timeout-s=1` |
| 2 | `e0c8b21` | 8 + 8 | `bench/local_peak.sh --duration-s 8` with `--search-rate 6000`, then with `--search-rate 16000 --find-max-rate`. `DATA_DIR` kept one import per commit, and `BENCH` pinned the load generator |
| | | 8 | The endpoint benchmark with `--filter write`, in the first 19 s |
| | | 4 each | `python -m bench.overload --roles ROLE --duration-s 8` for `hot` and `cold`, after 18 s |

In the first pair of runs of series 1, the vCPUs waited 89 s (0.2.0) and 167 s for the host. In every other run they
waited less than 3 s. That pair is included everywhere.

## Findings

The [third series](#third-series) followed the fixes for the last two.

- The highest passing rate on one machine rose by 1.14 times, and the ranges touch.
- The hot median latency at 6,000/s fell from 4.76 to 1.53 ms. Its target of 1.5 ms was met in one run of three.
- **An overloaded gateway misses the target of 0.8 of its capacity.** Its capacity rose, but it also completes fewer
  searches under overload than 0.2.0. The removal of batch pacing is the suspect; no profile confirms that.
- A key's expensive searches now cost its own hot searches: 72% are complete, against nearly all.
- A burst of 100,000 uploads takes 1.5 times as long. Single write requests take up to 22% longer at the median
  of series 2, mostly within the ranges, so these runs do not show that writes are as fast as before.
- Status, keys and metrics take 2 to 3 times as long, probably because their rendering is paced. Searches with
  a narrow time range take 1.2 to 1.6 times as long, for an unknown reason.

## One machine

20M images, 4 + 4 partitions, servers on 8 vCPUs. Cells list the runs in order. No run had a violation.

| | 0.2.0 | `e0c8b21` |
|---|---|---|
| Highest passing rate | 16,708; 17,448; 19,027 | 23,629; 19,027; 19,870 |
| CPU per search, us | 431; 417; 369 | 329; 408; 389 |
| Of that, hot | 241; 235; 201 | 174; 215; 204 |
| Cold | 109; 105; 99 | 84; 102; 99 |
| Gateway | 67; 64; 57 | 62; 79; 76 |
| Recall, `hot` | 0.983; 0.986; 0.980 | 0.974; 0.981; 0.980 |
| Recall, `all` | 0.981; 0.981; 0.977 | 0.980; 0.982; 0.979 |
| At 6,000/s: hot p50, ms | 4.85; 4.76; 4.62 | 1.40; 1.55; 1.53 |
| Hot p99, ms | 10.5; 9.3; 9.6 | 4.6; 4.9; 5.0 |
| CPU per search, us | 677; 562; 498 | 653; 690; 640 |
| Of that, gateway | 141; 100; 79 | 189; 185; 168 |

## Overload

Cells list the runs in order, as the share of capacity and the capacity per second.

| Bottleneck | Series | Factor | 0.2.0 | Later commit |
|---|---|---|---|---|
| Gateway | 1 | 3 | 1.13 of 23,930; 1.09 of 32,341; 1.26 of 30,784 | **0.72** of 36,573; **0.79** of 43,552; 0.81 of 37,786 |
| | | 10 | 1.51 of 24,699; 1.09 of 34,668; 1.14 of 33,514 | **0.76** of 33,363; **0.75** of 49,449; **0.72** of 41,784 |
| 6,000 connections | 1 | 3 | 0.87 of 25,039; 0.91 of 32,388; 0.91 of 31,724 | **0.51** of 36,498; **0.69** of 40,347; **0.71** of 38,138 |
| | | 10 | 1.27 of 26,128; 0.96 of 33,895; 0.99 of 33,581 | **0.59** of 34,502; 0.85 of 42,339; **0.66** of 39,949 |
| Log | 1 | 3 | 1.06 of 1,753; 0.96 of 2,358; 0.87 of 2,334 | 1.04 of 1,986; 1.08 of 2,335; 0.92 of 2,317 |
| | | 10 | 1.30 of 2,102; 1.08 of 2,251; 1.12 of 2,524 | 0.87 of 2,302; 1.04 of 2,544; 1.02 of 2,286 |
| Hot | 1 | 3 | 0.94 of 3,907; 0.91 of 5,042; 1.02 of 4,808 | **0.77** of 5,114; 0.95 of 5,056; 1.17 of 4,817 |
| | | 10 | 0.93 of 3,969; 0.98 of 5,144; 0.88 of 5,305 | 1.11 of 3,756; 1.10 of 5,156; 1.12 of 4,453 |
| | 2 | 3 | 1.04 of 4,093; 0.92 of 4,819; 0.90 of 5,103 | 0.99 of 5,154; 0.99 of 4,536; 1.01 of 5,227 |
| | | 10 | 0.95 of 4,482; 0.91 of 5,247; 0.80 of 5,110 | 1.05 of 6,377; 1.06 of 5,722; 1.05 of 5,554 |
| Cold | 1 | 3 | 0.96 of 1,045; 0.97 of 1,310; 1.04 of 1,355 | 0.88 of 1,205; 0.92 of 1,351; 1.01 of 1,311 |
| | | 10 | 0.91 of 1,023; 1.04 of 1,354; 0.98 of 1,398 | 0.91 of 1,222; 0.92 of 1,446; 1.03 of 1,187 |
| | 2 | 3 | 1.00 of 1,058; 0.99 of 1,094; 1.14 of 1,157 | 0.97 of 1,456; 1.16 of 1,206; 1.00 of 1,333 |
| | | 10 | 0.94 of 1,376; 0.97 of 1,280; 0.83 of 1,303 | 1.09 of 1,554; 1.03 of 1,346; **0.79** of 1,475 |

The slowest delisting took 0.48 s in 0.2.0 and 0.39 s later, both with a saturated log. Beside another key's
expensive searches, at least 0.997 of the default searches were complete in every run. Beside those of the same key:

| Tier | 0.2.0, series 1 | `e1342d4` | 0.2.0, series 2 | `e0c8b21` |
|---|---|---|---|---|
| Hot | 0.97; 1.00; 0.99 | 0.59; 0.63; 0.59 | 1.00; 0.98; 1.00 | 0.71; 0.72; 0.72 |
| Cold | 0.66; 0.66; 0.68 | 0.13; 0.09; 0.12 | 0.72; 0.63; 0.67 | 0.76; 0.73; 0.74 |

## Endpoints

Cells are the median and range of the runs' median latencies, in milliseconds. Bold marks a range that lies
entirely above that of 0.2.0.

| Search | `hot`, 0.2.0 | `hot`, `e1342d4` | `all`, 0.2.0 | `all`, `e1342d4` |
|---|---|---|---|---|
| default | 0.53 (0.52 to 0.55) | 0.52 (0.50 to 0.75) | 1.44 (1.41 to 1.78) | 1.69 (1.49 to 2.47) |
| limit 1 | 0.40 (0.35 to 0.40) | 0.43 (0.40 to 0.49) | 1.00 (0.94 to 1.09) | 1.02 (0.95 to 1.49) |
| limit 100 | 1.00 (0.88 to 1.18) | 0.95 (0.89 to 1.11) | 3.98 (3.94 to 4.71) | 3.98 (3.79 to 5.81) |
| group_by none | 0.43 (0.40 to 0.52) | 0.51 (0.42 to 0.56) | 1.18 (1.05 to 1.52) | 1.47 (1.17 to 2.13) |
| min_score 0.95 | 0.46 (0.40 to 0.50) | 0.53 (0.45 to 0.64) | 1.40 (1.21 to 1.64) | 1.53 (1.36 to 2.30) |
| 1,000 excluded products | 0.53 (0.50 to 0.65) | 0.70 (0.61 to 0.96) | 1.50 (1.43 to 1.85) | 1.79 (1.62 to 2.75) |
| by image ID | 1.00 (1.00 to 1.08) | 1.14 (0.93 to 1.71) | 2.08 (1.79 to 2.17) | 2.35 (1.81 to 2.37) |
| last day | 1.07 (0.89 to 1.18) | **1.32 (1.32 to 1.79)** | 0.95 (0.84 to 1.19) | **1.39 (1.37 to 1.87)** |
| last 30 days | 0.51 (0.49 to 0.63) | 0.70 (0.57 to 0.96) | 0.55 (0.54 to 0.64) | **0.70 (0.66 to 0.83)** |
| one day a year ago | 0.13 (0.12 to 0.18) | 0.19 (0.17 to 0.20) | 1.64 (1.62 to 2.02) | **2.59 (2.52 to 3.71)** |
| 30 days a year ago | 0.14 (0.13 to 0.18) | 0.16 (0.15 to 0.18) | 1.91 (1.71 to 2.44) | 2.28 (2.13 to 2.75) |
| buyer sees 50% | 0.52 (0.51 to 0.58) | 0.59 (0.51 to 0.59) | 1.62 (1.61 to 1.91) | 1.58 (1.55 to 2.23) |
| buyer sees 10% | 0.74 (0.63 to 0.87) | 0.70 (0.64 to 0.92) | 2.02 (1.89 to 2.32) | 2.08 (2.00 to 3.10) |
| buyer sees 1% | 1.16 (1.07 to 1.39) | 1.37 (1.21 to 1.79) | 3.10 (3.01 to 3.29) | 3.13 (3.10 to 4.31) |
| largest merchant | 0.73 (0.68 to 0.88) | 0.83 (0.63 to 1.12) | 2.49 (2.44 to 2.67) | 2.81 (2.47 to 3.26) |
| smallest merchant | 0.40 (0.32 to 0.43) | 0.44 (0.40 to 0.54) | 1.02 (0.99 to 1.15) | **1.21 (1.16 to 1.89)** |
| 10 merchants | 0.48 (0.40 to 0.64) | 0.50 (0.46 to 0.66) | 1.58 (1.50 to 2.15) | 2.06 (1.69 to 2.35) |
| 1,000 small merchants | 0.79 (0.70 to 1.81) | 1.52 (1.02 to 1.59) | 3.64 (3.16 to 4.71) | 3.79 (3.57 to 5.10) |
| 1,000 largest merchants | 1.39 (1.10 to 1.62) | 1.52 (1.44 to 2.28) | 3.36 (3.04 to 4.10) | 3.94 (3.43 to 4.27) |
| 1 per merchant | 0.47 (0.45 to 0.84) | 0.58 (0.51 to 0.65) | 1.79 (1.56 to 2.35) | 2.52 (2.30 to 2.52) |
| an empty category | 1.09 (1.03 to 1.44) | 1.14 (1.03 to 1.47) | 1.29 (1.25 to 1.89) | 1.43 (1.32 to 1.87) |
| 1,000 categories | 0.58 (0.53 to 0.91) | 0.74 (0.68 to 0.84) | 1.50 (1.50 to 2.65) | 1.96 (1.87 to 2.26) |

| Read | 0.2.0 | `e1342d4` |
|---|---|---|
| list, unknown merchant | 0.44 (0.43 to 0.57) | 0.42 (0.37 to 0.45) |
| list 100, smallest merchant | 1.81 (1.64 to 3.33) | 2.15 (1.91 to 2.65) |
| list 100, largest merchant | 8.23 (7.45 to 10.65) | 9.00 (8.56 to 10.44) |
| list 1,000, largest merchant | 27.97 (23.85 to 33.46) | 33.46 (26.35 to 35.87) |
| merchant rules | 0.14 (0.13 to 0.16) | 0.14 (0.13 to 0.14) |
| count | 0.60 (0.57 to 0.73) | 0.51 (0.45 to 0.58) |
| status | 1.24 (1.22 to 1.55) | **2.73 (2.32 to 5.75)** |
| keys | 0.83 (0.82 to 1.12) | **2.32 (1.34 to 2.84)** |
| metrics | 1.91 (1.64 to 2.65) | **5.31 (4.31 to 8.82)** |
| readiness | 0.12 (0.11 to 0.12) | **0.14 (0.13 to 0.15)** |
| image | 0.62 (0.62 to 0.73) | **0.78 (0.74 to 0.93)** |
| list a product's 1 image | 0.39 (0.28 to 0.46) | 0.34 (0.31 to 0.35) |
| list a product's 1,000 images | 7.23 (6.29 to 9.74) | 9.55 (9.27 to 11.31) |

In series 1, the later commit's runs took 8 to 15 s longer, so their writes had other workloads beside them.

| Write | 1 item, 0.2.0 | 1 item, `e1342d4` | 1,000 items, 0.2.0 | 1,000 items, `e1342d4` |
|---|---|---|---|---|
| rule changes | 1.59 (1.36 to 1.85) | 1.71 (1.71 to 2.30) | 7.30 (6.35 to 9.94) | 7.60 (6.95 to 8.47) |
| uploads | 1.50 (1.39 to 2.00) | 1.56 (1.36 to 1.78) | 10.87 (9.84 to 14.36) | 12.25 (11.54 to 12.62) |
| replacements | 1.56 (1.50 to 2.13) | 1.56 (1.52 to 1.79) | 9.65 (9.00 to 14.80) | 12.13 (10.04 to 12.49) |
| image deletes | 1.40 (1.39 to 2.00) | 1.47 (1.31 to 1.92) | 3.33 (3.10 to 6.23) | 4.44 (3.39 to 5.42) |
| uploads of deleted IDs | 1.44 (1.34 to 2.04) | 1.53 (1.49 to 2.04) | 10.98 (10.24 to 16.51) | 13.66 (11.31 to 14.22) |
| product deletes | 1.36 (1.09 to 1.81) | 1.76 (1.69 to 1.78) | 3.20 (2.95 to 7.83) | 4.48 (3.67 to 5.15) |
| merchant deletes | 1.34 (1.09 to 2.21) | 1.66 (1.61 to 1.71) | 3.50 (2.86 to 8.65) | 5.31 (4.48 to 6.23) |
| delistings | 1.40 (1.17 to 2.08) | 1.59 (1.55 to 1.62) | 5.20 (4.27 to 9.46) | 7.45 (7.30 to 8.56) |
| relistings | 1.43 (1.41 to 2.52) | 1.49 (1.44 to 1.83) | 7.37 (7.09 to 13.53) | 7.90 (7.45 to 8.47) |
| a product's images | 1.94 (1.44 to 2.28) | 1.96 (1.87 to 2.23) | 11.42 (10.87 to 15.86) | 12.62 (11.89 to 15.55) |
| all of a merchant's rules | 1.69 (1.61 to 3.26) | 1.89 (1.87 to 1.92) | | |

Series 2 repeated the writes at the start of each run. The last columns are the time to acknowledge 100,000 items. For
uploads it was 1959 (1935 to 2145) against 2333 (2087 to 2618) in series 1.

| Write | 1 item, 0.2.0 | 1 item, `e0c8b21` | 1,000 items, 0.2.0 | 1,000 items, `e0c8b21` | All saved, 0.2.0 | All saved, `e0c8b21` |
|---|---|---|---|---|---|---|
| rule changes | 1.28 (1.03 to 1.39) | 1.29 (1.19 to 1.58) | 5.92 (5.58 to 6.81) | 6.10 (6.04 to 6.48) | 910 (841 to 1094) | 899 (829 to 965) |
| uploads | 1.17 (1.04 to 1.52) | 1.33 (1.25 to 1.55) | 9.94 (9.27 to 10.65) | 10.65 (9.55 to 11.09) | 2048 (1909 to 2094) | **3107 (3101 to 3282)** |
| replacements | 1.22 (1.06 to 1.41) | 1.40 (1.39 to 1.46) | 9.09 (8.31 to 10.55) | 9.74 (9.65 to 10.34) | 1114 (1035 to 1122) | **1217 (1128 to 1282)** |
| image deletes | 1.24 (1.06 to 1.28) | **1.39 (1.29 to 1.39)** | 3.13 (2.57 to 4.14) | 3.23 (3.10 to 3.29) | 386 (342 to 461) | 395 (369 to 444) |
| uploads of deleted IDs | 1.21 (1.08 to 1.24) | **1.37 (1.37 to 1.53)** | 9.74 (9.74 to 12.62) | 11.89 (11.09 to 13.39) | 1294 (1242 to 1309) | 1338 (1252 to 1433) |
| product deletes | 1.16 (1.05 to 1.27) | **1.34 (1.33 to 1.41)** | 3.10 (2.54 to 4.90) | 3.67 (3.33 to 3.75) | 434 (399 to 637) | 456 (436 to 471) |
| merchant deletes | 1.18 (1.08 to 1.31) | 1.39 (1.29 to 1.40) | 2.52 (2.21 to 4.48) | 2.84 (2.73 to 3.33) | 402 (307 to 637) | 419 (374 to 445) |
| delistings | 1.18 (1.01 to 1.34) | 1.32 (1.28 to 1.47) | 4.31 (2.62 to 7.75) | 4.57 (3.98 to 6.16) | 487 (360 to 865) | 595 (517 to 766) |
| relistings | 1.14 (1.05 to 1.39) | 1.36 (1.31 to 1.36) | 7.01 (6.74 to 10.44) | 5.98 (5.47 to 7.16) | 2769 (1964 to 2853) | 722 (648 to 784) |

## Third series

Profiles of both releases under `--filter write`, one each on four busy cores, gave these causes.

| Symptom | Cause | Change |
|---|---|---|
| Burst of uploads | It is paced to the linker thread, which spent 13% of its time selecting the settings of 20 bins after each calibration sample | A selection waits until 1/32 of the samples are new |
| | And 7% on the region lists, whose every rebuild trained centroids | They are kept until a quarter of the rows is new |
| Last day | The planner tested every merchant before it scanned a day's rows, in 0.2.0 too | It skips that if the scan costs less |
| Status, keys, metrics | Requests sent back to back wait for the pause between renderings, which protects the log | The benchmark polls every 50 ms |

Wrong guesses: the lookups of equal photos and of crowds, and the log. No function of the log stood out against
0.2.0, and its total was not higher, so it was left unchanged. The changes were timed only together, and with the
new [online edges](in-place-eviction.md#edges-by-relative-length).

Five alternating runs each on an otherwise idle machine, from a copy of one import of 2M images, with the servers on 8 vCPUs and the
client on 4 others. A whole run took 118 CPU-seconds (114 to 124) in 0.2.0, and 111 (107 to 112) afterwards.

| Milliseconds | 0.2.0 | `b6f7d43` |
|---|---|---|
| last day, `hot` | 0.92 (0.87 to 1.09) | 0.63 (0.55 to 0.76) |
| last day, `all` | 0.90 (0.83 to 0.95) | 0.61 (0.52 to 0.78) |
| last 30 days, `hot` | 0.54 (0.46 to 0.61) | 0.58 (0.53 to 0.68) |
| last 30 days, `all` | 0.55 (0.49 to 0.60) | 0.56 (0.52 to 0.58) |
| one day a year ago, `all` | 1.33 (1.14 to 1.39) | **1.79 (1.46 to 2.04)** |
| 30 days a year ago, `all` | 1.62 (1.52 to 1.72) | 1.61 (1.44 to 1.98) |
| status | 1.64 (1.56 to 1.87) | 1.78 (1.62 to 1.92) |
| keys | 1.34 (1.14 to 1.53) | 1.18 (1.14 to 1.33) |
| metrics | 2.32 (2.19 to 2.40) | 2.54 (2.37 to 2.78) |
| 1 rule change | 1.25 (1.18 to 1.31) | 1.32 (1.24 to 1.49) |
| 1 upload | 1.19 (1.06 to 1.36) | 1.23 (1.22 to 1.40) |
| 1 replacement | 1.18 (1.09 to 1.33) | 1.21 (1.16 to 1.32) |
| 1 image delete | 1.10 (1.06 to 1.29) | 1.18 (1.12 to 1.34) |
| 1 upload of a deleted ID | 1.18 (1.07 to 1.24) | 1.19 (1.10 to 1.29) |
| 1 product delete | 1.21 (1.04 to 1.27) | 1.15 (1.11 to 1.22) |
| 1 merchant delete | 1.09 (1.03 to 1.28) | 1.15 (1.14 to 1.25) |
| 1 delisting | 1.17 (1.04 to 1.22) | 1.18 (1.16 to 1.24) |
| 1 relisting | 1.11 (1.05 to 1.14) | **1.19 (1.16 to 1.25)** |
| 1,000 rule changes | 6.41 (6.23 to 6.95) | 6.04 (5.69 to 6.48) |
| 1,000 uploads | 9.55 (9.36 to 10.65) | 9.94 (8.73 to 10.87) |
| 1,000 replacements | 9.36 (9.27 to 9.84) | 9.18 (8.73 to 9.46) |
| 1,000 image deletes | 2.73 (2.54 to 3.53) | 2.75 (2.42 to 2.98) |
| 1,000 uploads of deleted IDs | 10.44 (9.27 to 11.77) | 11.20 (9.36 to 11.65) |
| 1,000 product deletes | 2.78 (2.35 to 3.75) | 2.92 (2.04 to 3.23) |
| 1,000 merchant deletes | 2.70 (2.02 to 3.60) | 2.42 (2.19 to 3.33) |
| 1,000 delistings | 3.79 (2.73 to 5.58) | 5.10 (3.46 to 5.92) |
| 1,000 relistings | 6.74 (4.95 to 8.91) | 3.86 (2.89 to 5.15) |
| 100,000 rule changes | 1023 (961 to 1043) | 919 (780 to 1052) |
| 100,000 uploads | 1929 (1757 to 2050) | **2227 (2155 to 2455)** |
| 100,000 replacements | 1211 (1138 to 1263) | 1138 (1106 to 1184) |
| 100,000 image deletes | 343 (294 to 448) | 358 (318 to 405) |
| 100,000 uploads of deleted IDs | 1227 (1070 to 1380) | 1323 (1176 to 1376) |
| 100,000 product deletes | 441 (328 to 522) | 428 (318 to 439) |
| 100,000 merchant deletes | 349 (289 to 480) | 318 (301 to 408) |
| 100,000 delistings | 492 (383 to 631) | 596 (445 to 719) |
| 100,000 relistings | 2787 (2302 to 3035) | 503 (403 to 602) |

Three cases remain slower beyond the ranges:

- The burst of uploads, by 15%. The linker thread now also builds region lists, and its new edge rule costs about as much as the old one
  or somewhat more. It was not profiled again.
- One day of the cold tier, by 35%. It reads 22 pages instead of 18, in a similar CPU time. Why it reads more is not known.
- A single relisting, by 0.08 ms, for an unknown reason. Most other single writes have medians 1% to 7% higher, within the ranges.

## Overload, series 3

After the changes to [admission](overload.md#a-saturated-gateway-without-the-batch-timer) and
[read order](read-scheduler.md#timeouts-in-the-order-of-a-keys-reads). All scenarios ran side by side with `--duration-s 8`, and
chose the capacity's connection count in runs of 1 s instead of 3. Cells list the shares of three alternating runs.

| Bottleneck | Factor | 0.2.0 | `888a256` |
|---|---|---|---|
| Gateway | 3 | 1.10; 1.28; 1.12 | 0.82; 0.84; 0.93 |
| | 10 | 1.22; 1.15; 1.22 | **0.78**; 0.97; 0.92 |
| 6,000 connections | 3 | 0.92; 1.03; 0.94 | 0.90; **0.74**; **0.75** |
| | 10 | 0.98; 1.04; 1.03 | **0.72**; **0.74**; **0.69** |
| Hot | 3 | 0.89; 0.92; 0.88 | 0.98; 1.01; 0.97 |
| | 10 | 0.92; 0.85; 0.87 | 1.06; 1.00; 1.00 |
| Cold | 3 | 0.99; 0.97; 0.85 | 0.95; 0.91; 1.02 |
| | 10 | 0.97; 0.87; 0.84 | 0.99; 0.97; 0.99 |
| Log | 3 | 1.12; 1.16; 1.22 | 1.15; 1.09; 0.98 |
| | 10 | 0.88; 1.24; 1.07 | 1.14; 1.06; 1.07 |
| Hot, a flood of the same key; six runs | | 1.00 | 1.00 |
| Cold, the same | | 0.65 to 0.68 | 0.92 to 0.99 |

The gateways complete about as many searches under overload: 31,000 to 36,000 per second in 0.2.0 against 31,000 to 37,000, and
25,000 to 31,000 against 25,000 to 30,000 with 6,000 connections. The shares differ because the capacity rose from
26,000 to 30,000 in 0.2.0 to between 31,000 and 43,000.
