# The commands and endpoints of 0.5.0, timed

Every figure is **measured** on 32 vCPUs of an AMD EPYC with one virtual disk. `dd` wrote 4 GB to it at 371 MB/s with one stream, and read 2.8 GB/s.

## Commands at 48M images

`python -m bench.lifecycle.commands --images 48000000`, on the servers of `09880517` and of 0.4.0. Each ran once, 0.4.0 last: three alternating runs would take over an hour.
CPU time is that of the command and all nodes. The vCPUs waited for the host for 4 s from the import to the appends, **863 s** from the backup to the restores,
**380 s** during the erasure, and 8 s for 0.4.0.

| Step | Seconds | CPU seconds | Longest silence, s | Output, MB | 0.4.0: seconds; CPU seconds |
|---|---|---|---|---|---|
| Import | 168.5 | 1,845 | 32 | 20,021 | 166.7; 1,851 |
| Recall | 45.7 | 38 | **46** | | Not run |
| Export | 4.3 | 60 | 3 | 8,499 | 8.8; 51 |
| `--dry-run` of that export | 20.5 | 144 | 9 | | 13.5; 141 |
| Append of 480,126 rows | 6.2 | 38 | 3 | | |
| With random IDs | 9.1 | 44 | 4 | | |
| Backup, just after a start of the nodes | 33.0 | 187 | 23 | 18,262 | 32.3; 85 |
| 480,126 uploads | 26.4 | 164 | 3 | | Not run |
| Incremental backup | 0.7 | 0.9 | 1 | 74.5 | |
| Restore; start until a complete count | 50.0; 36.0 | 86; 335 | 29 | 18,337 | Cut off by the benchmark's time limit |
| Restore from the store; start | 40.4; 48.0 | 83; 349 | 30 | 18,342 | |
| Erasure | 396.1 | 5,802 with the peak | | | |
| Parquet | 40.2 | 48 | 10 | 9,589 | |

The corpus's IDs are dense, so a tenth of the "random" rows repeat stored IDs, which makes the check list the whole corpus. That took 2.9 s instead of 0.9,
which is about 2 minutes more at 3B images with the same four requests in flight (extrapolated).

## The gaps

1. **The evening peak failed during the erasure.** Trials of 30 s followed each other, with a pause of a few seconds for their exact search.

   | Trial | Before | 1 | 2 | 3 | 4 | 5 | 6 | 7 to 11 | 12 |
   |---|---|---|---|---|---|---|---|---|---|
   | Hot p99, ms | 13 | 12 | 14 | 11 | 11 | 11 | 10 | 7.4 to 8.7 | 6.7 |
   | `all` p99, ms | 78 | **187** | **287** | **302** | **296** | **293** | 76 | 27 to 36 | 11 |
   | `all` complete | Passed | Passed | **99.2%** | **97.0%** | **98.8%** | **98.7%** | Passed | Passed | Passed |

   Hot partitions were replaced after 52, 74, 96 and 119 s, and cold ones after 174, 241, 308 and 375 s. The builder was as busy in the trials that passed, so its CPU
   time alone does not explain the failures. Two suspects remain. Hot nodes load their new snapshots at niceness 5, ahead of the cold nodes' 10 ([rolling-restart](rolling-restart.md)).
   And the host withheld CPU time: the trial before the erasure already had seven times the last one's p99. Lowering the builder's priority from 10 to 19 was considered
   and not tried: the evidence does not point there, and it would starve builds on any busy machine. **Not fixed.**
2. **The erasure takes 6.8 times the CPU limit of an import**, which builds the same partitions. It replaces one partition at a time, and a cold one takes 67 s
   beside the peak. The import builds all eight in 133 s, with a third of the cores busy on average. Not changed: on this machine, a faster rebuild would take more from searches.
3. **`kestrel recall` printed nothing for 45 s.** It now prints its sample counts every 3 s.
4. Backup and restore write each object twice, because it is verified in a temporary file first. They still reached 1.0 to 1.5 times `dd`'s rate, so the disk's limit is unknown, and a direct copy could at best
   halve their time. They report progress only when an object starts, which leaves 30 s of silence for the largest.
5. The converter uses one core. Several commands can run side by side, and the disk would allow only 1.5 times its rate at the speed of `dd`.

## Commands at 1M images

One run each, on the servers of `02bdd8e0` and another machine of that type. Both trials of 10 s during the erasure passed, with p99s of at most 7 / 13 ms.

| Seconds; CPU seconds | 0.5.0 | 0.4.0 |
|---|---|---|
| Import | 15.7; 78, and 15.1; 76 in a second run | 13.6; 56 |
| Export; backup | 0.4; 1.5 and 0.6; 1.9 | 0.4; 1.5 and 0.5; 1.6 |
| Restore; start | 0.6; 1.6 and 2.0; 8.9 | 0.5; 1.3 and 1.6; 6.9 |

## Endpoints

Median milliseconds of one run each. The runs of `02bdd8e0` had attributes and 4 + 4 partitions. That of 0.4.0 reused the cluster of [release-comparison](release-comparison.md), with
10 cold partitions, no attributes and earlier writes, so only large differences count.

- The slowest request erases 1,000 merchants: 0.1 ms per merchant at both sizes, even without images. It was not profiled, because erasures are rare.
- `keep_unchanged` takes 7 times as long as a plain replacement of 1,000 images, and twice as long for one, because it looks up each image.
- At 8M images, `exact` with `tiers=all` had a recall of 0.997 in 32 searches, which is one hit. The proof treats scores within 1e-4 as equal, and the recall within 1e-5. That hit was not examined, but [rounding causes that rate](v-testing-recall-on-prints.md#proofs-through-a-gateway).

| Case | 100,000 images | 8M | 0.4.0, 8M |
|---|---|---|---|
| search hot, default | 0.84 | 0.89 | 0.76 |
| search all, default | 2.17 | 1.89 | 3.64 |
| search hot, limit 1 | 0.75 | 1.04 | 0.65 |
| search all, limit 1 | 2.23 | 1.89 | 3.71 |
| search hot, limit 100 | 1.78 | 1.64 | 1.17 |
| search all, limit 100 | 5 | 5.15 | 5.2 |
| search hot, group_by none | 0.71 | 0.83 | 0.61 |
| search all, group_by none | 1.72 | 1.67 | 3.53 |
| search hot, min_score 0.95 | 0.7 | 0.83 | 0.77 |
| search all, min_score 0.95 | 1.78 | 1.74 | 2.65 |
| search hot, 1,000 excluded products | 0.76 | 0.94 | 0.84 |
| search all, 1,000 excluded products | 2.15 | 2.95 | 5.47 |
| search hot, by image ID | 1.24 | 1.41 | 2.42 |
| search all, by image ID | 2.3 | 2.81 | 3.26 |
| search hot, last day | 0.45 | 1.43 | 5.15 |
| search all, last day | 0.47 | 1.39 | 5.36 |
| search hot, last 30 days | 0.78 | 1.08 | 3.23 |
| search all, last 30 days | 0.83 | 1.03 | 3.16 |
| search hot, one day a year ago | 0.16 | 0.17 | 0.15 |
| search all, one day a year ago | 1.46 | 2.17 | 2.44 |
| search hot, 30 days a year ago | 0.17 | 0.16 | 0.16 |
| search all, 30 days a year ago | 1.55 | 4.18 | 6.48 |
| search hot, buyer sees 50% | 0.74 | 1.02 | 1.98 |
| search all, buyer sees 50% | 2.26 | 2.4 | 4.9 |
| search hot, buyer sees 10% | 0.97 | 1.74 | 4.95 |
| search all, buyer sees 10% | 2.3 | 3.67 | 6.88 |
| search hot, buyer sees 1% | 0.54 | 2.44 | 3.75 |
| search all, buyer sees 1% | 2.17 | 6.1 | 8.06 |
| search hot, largest merchant | 0.42 | 1.03 | 1.72 |
| search all, largest merchant | 1.37 | 3.9 | 10.44 |
| search hot, smallest merchant | 0.4 | 0.45 | 0.43 |
| search all, smallest merchant | 0.54 | 1.24 | 1.33 |
| search hot, 10 merchants | 0.52 | 0.97 | 0.83 |
| search all, 10 merchants | 1.19 | 3.13 | 3.01 |
| search hot, 1,000 small merchants | 0.88 | 2.02 | 2.92 |
| search all, 1,000 small merchants | 1.41 | 5.31 | 4.39 |
| search hot, 1,000 largest merchants | 1.06 | 2.62 | 4.18 |
| search all, 1,000 largest merchants | 2.15 | 4.39 | 7.37 |
| read list, unknown merchant | 0.4 | 0.57 | 0.55 |
| read list 100, smallest merchant | 0.73 | 1.64 | 2.15 |
| read list 100, largest merchant | 2.1 | 4.31 | 8.14 |
| read list 1,000, largest merchant | 7.45 | 13.94 | 29.99 |
| read merchant rules | 0.15 | 0.16 | 0.14 |
| read count | 0.4 | 1.06 | 0.94 |
| read status | 1.56 | 2.02 | 1.64 |
| read keys | 1.1 | 1.72 | 1.24 |
| read metrics | 2.65 | 2.84 | 2.89 |
| read readiness | 0.13 | 0.15 | 0.14 |
| read image | 0.61 | 0.64 | 0.45 |
| write rule changes, 1 per request | 1.25 | 1.53 | 1.25 |
| write uploads, 1 per request | 1.16 | 1.53 | 1.21 |
| write replacements, 1 per request | 1.25 | 1.61 | 1.21 |
| write image deletes, 1 per request | 1.23 | 1.47 | 1.27 |
| write uploads of deleted IDs, 1 per request | 1.22 | 1.61 | 1.24 |
| write product deletes, 1 per request | 1.23 | 1.62 | 1.29 |
| write merchant deletes, 1 per request | 1.19 | 1.44 | 1.29 |
| write delistings, 1 per request | 1.17 | 1.5 | 1.29 |
| write relistings, 1 per request | 1.08 | 1.55 | 1.25 |
| write rule changes, 1000 per request | 6.48 | 7.45 | 5.92 |
| write uploads, 1000 per request | 11.77 | 11.31 | 10.34 |
| write replacements, 1000 per request | 11.09 | 11.2 | 10.14 |
| write image deletes, 1000 per request | 3.64 | 2.78 | 2.47 |
| write uploads of deleted IDs, 1000 per request | 13.66 | 10.24 | 8.39 |
| write product deletes, 1000 per request | 4.85 | 2.62 | 2.37 |
| write merchant deletes, 1000 per request | 2.52 | 2.54 | 2.15 |
| write delistings, 1000 per request | 4.22 | 5.31 | 6.41 |
| write relistings, 1000 per request | 3.98 | 4.76 | 6.41 |
| search hot, 1 per merchant | 1.36 | 1.07 | 0.68 |
| search all, 1 per merchant | 2.86 | 1.96 | 3.67 |
| search hot, an empty category | 0.35 | 0.36 | 0.31 |
| search all, an empty category | 0.49 | 0.46 | 0.5 |
| search hot, 1,000 categories | 1.44 | 0.85 | 0.8 |
| search all, 1,000 categories | 2.75 | 1.81 | 3.86 |
| replace merchant rules | 1.37 | 1.31 | 1.36 |
| replace 1 product images | 1.27 | 1.29 | 1.19 |
| list 1 product images | 0.31 | 0.3 | 0.29 |
| replace 1000 product images | 10.65 | 8.73 | 9.09 |
| list 1000 product images | 5.69 | 6.67 | 5.05 |
| search hot, exact_first_hit | 0.88 | 2.19 |  |
| search all, exact_first_hit | 2.08 | 4.22 |  |
| search hot, exact | 0.85 | 6.1 |  |
| search all, exact | 3.6 | 24.58 |  |
| search hot, profile | 0.57 | 0.83 |  |
| search all, profile | 2 | 1.76 |  |
| keep_unchanged, 1 images | 1.94 | 2.37 |  |
| keep_unchanged, 4 images | 3.36 | 2.65 |  |
| keep_unchanged, 1000 images | 53.41 | 59.58 |  |
| search hot, price passes 50% | 0.86 | 1 |  |
| search all, price passes 50% | 2.3 | 2.42 |  |
| search hot, price passes 5% | 0.67 | 1.69 |  |
| search all, price passes 5% | 1.98 | 3.75 |  |
| search hot, price passes 1% | 0.68 | 1.55 |  |
| search all, price passes 1% | 1.56 | 4.57 |  |
| search hot, price passes 0.1% | 0.46 | 1.43 |  |
| search all, price passes 0.1% | 1.5 | 3.1 |  |
| search hot, 3 attributes | 0.78 | 1.64 |  |
| search all, 3 attributes | 2 | 3.57 |  |
| declare attributes | 2.21 | 1.92 |  |
| write product attributes, 1 per request | 1.74 | 1.49 |  |
| write merchant attributes, 1 per request | 1.58 | 1.43 |  |
| write product attributes, 1000 per request | 4.57 | 5.64 |  |
| write merchant attributes, 1000 per request | 6.74 | 6.95 |  |
| read declared attributes | 0.68 | 0.78 |  |
| read merchant attributes | 0.15 | 0.15 |  |
| image erasures, 1 per request | 1.37 | 1.46 |  |
| product erasures, 1 per request | 1.41 | 1.4 |  |
| merchant erasures, 1 per request | 9.36 | 6.29 |  |
| image erasures, 1000 per request | 4.02 | 3.26 |  |
| product erasures, 1000 per request | 4.1 | 3.57 |  |
| merchant erasures, 1000 per request | 90.49 | 104.02 |  |
| read erasures | 2.86 | 3.36 |  |
