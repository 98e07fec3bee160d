# Scale on separate machines

[release-0.1.0.md](release-0.1.0.md#clusters) describes the machines and has the results. Unless stated otherwise,
each figure here is one run. Host speed and network latency drift within minutes: 30M images passed a
lower rate than 300M did twenty minutes later.

## Sizing the 64 cores

Disk and memory set the shape before CPU did. 450M cold replica rows at 170 B need 77 GB, and a machine
has 24 GB, so the cold tier got six machines to survive the loss of one. We expected the hot tier to
need the most CPU, and gave it 24 cores against 18. That was wrong: at every size but 30M the cold tier
failed first, while hot nodes were half idle.

## Attempts

| Commit | Run | Result | Consequence |
|---|---|---|---|
| 131920c | First 300M import, 4 extra builders | 622 s. A build task spent 30 to 47 s computing and about 100 s on transfers | None needed |
| 131920c | 10,000 searches/s | 40 answers/s | The load generator opened a TLS connection per waiting request; see `endpoint-timing.md` |
| 131920c | 2,000 searches/s | Recall 0.955 hot and 0.953 for both tiers. Cold nodes had 39 to 40 B resident per image, and spent 4.3 ms per cold search at 5,000/s | Calibrated routing margin and scan width, two more bits per axis, a fixed mmap threshold. Together: 0.964 and 0.971, 32.4 B, 2.4 ms at the highest rate |
| 0363d69 | 100M, half against all machines | 1.19 times the rate | Mirrored replicas; see `placement.md` |
| f8c861a | Second 300M import, 3 and later 4 extra builders | 805 s, although a store machine was lost midway and the store also served two smaller imports | None needed |
| e2b7f60 | 10,000 searches/s for 20 minutes, with the history checker, a 5M handoff and a cold machine destroyed | **Failed**: with both tiers, 99.18% complete and p99 169 ms. Hot: 100% and 30 ms. No violation | See below |

## Queries unlike the corpus

In that last run the cold tier used 1,177 us per search, against 480 us without the checker. The
checker's vectors are uniform on the sphere. For such a query every cell is about equally near, so the
adaptive stop hardly stops: single queries scanned 14M to 173M codes, where the mean is 135,000, and 6%
of the checker's own searches were partial. A buyer's photo of something that is not clothing could do
the same, so this is a product defect and not a test artifact.

A cold node now ends its scan after 2M codes plus 20,000 per hit, provided that the result can be
filled. With four queries each, `limit` 100 went from 31M-173M codes to 17M-31M, and `limit` 10 from
14M-35M to 7M-30M. The limit is loose on purpose, because a buyer who sees 1% of the images needs about
13 times the usual scan. It applies per pass, and a search repeats its pass when the candidate pool
overflows. Such queries still cost 50 to 200 times the mean.

Not done: a tighter limit that grows with the rejected rows, and per-key cost accounting. The
20-minute run was repeated at 2,000 searches/s only, and filtered recall was not measured at 300M.

That repeat, at `346cccb` and with a hot machine destroyed, met every limit. Hot recall was 0.964, 0.959
and 0.953 in three successive runs on this cluster (standard error 0.003). The benchmark keeps removing
the neighbors of popular queries, which may explain the decline; we did not test that. Eight of the
checker's 91,694 searches took over 400 ms, at most 861 ms. Its slowest write took as long while the
benchmark's slowest request took 198 ms, which suggests a pause in the checker's own process.

## Faults

Four campaigns ran on 12 machines (3 log, 3 hot, 3 cold, 2 gateways, 1 builder), starting from 2M
images, at 2,000 searches/s and 1,500 uploads/s. Neither checker found a violation.

| Commit | Faults | Handoffs | Kinds |
|---|---|---|---|
| 0363d69 | 42 | 33 | Power loss of one node and of the whole log, erased log disk, pauses, two-way and one-way partitions |
| 0363d69 | 42 | 26 | Old and slow log disks, packet loss, erased cold disk, gateway clock steps, cold tier paused |
| e2b7f60 | 35 | 25 | Power loss of each tier and of every machine, log clock 200 days ahead, corrupt files, tiers cut off from the log |
| 346cccb | 26 | 19 | Full log disk, power loss, pauses, partitions |

In the second campaign the slowest benchmark answer took 463 ms, counted from its scheduled time, and
2 of the checker's answers were later than 400 ms. We did not find out during which fault.
