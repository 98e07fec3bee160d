# Keeping search nodes up with the log

Figures are measured once each on a local cluster of 12 processes, pinned to 3 cores of a 32-vCPU
AMD EPYC virtual machine at load averages of 25 to 200 from other work.

## Batches

0.1.0 applied each record to each segment in turn, and a cold segment blocked on a read for each
false positive of its filter. Only records of 64 or more IDs ran in parallel, so one merchant delete
never did. A node now passes each fetch, up to 4,096 positions, to a segment as one batch. It wakes
one thread per 512 lookups, and every thread for a merchant delete. A write's repeated IDs are
dropped first. A joining segment makes one pass without the writer's lock, and one batch with it.

An ad hoc script measured the lag of cold nodes under a stream of writes, with 108 segments per cold node. The new figures include the cold
index's batched lookups, which were not measured separately.

| Offered requests per second | 0.1.0: lag in positions, partial answers | Now |
|---|---|---|
| 250 uploads, 100 delistings | 275, 0% | 173, 0% |
| 500 and 500, of which the client sent about three quarters | 25,207, 72% | 914, 0% |

The first row does not reproduce the fault on this disk. A run with 400 segments timed out with both
releases; [write floods](write-floods.md) explains why, and has the lag after a large handoff.

## Pacing

| Option | Verdict |
|---|---|
| Refuse while the reported lag exceeds a time | Not built. The log accepts ten times what nodes index, so one heartbeat interval overshoots by seconds |
| A fixed window of unapplied items | Not built. No size suits both a laptop and a production node |
| A window of what the node applied in the last 0.7 s | Chosen. It clocks itself, like TCP's |
| Wait for the slowest node | Rejected: one paused or loading node would stop uploads. A segment needs only one current replica |
| 429 at once | Rejected: a sequential client of 0.1.0 would start to fail. A write first waits 1.5 s |

Nodes send a heartbeat after every 1,000 positions, at most every 50 ms, to open the window.

Appending is much faster than linking, so applied positions alone hide a hot node's backlog. My first
rule stopped every paced write at 30,000 unlinked rows. That also delayed removals, and the window
could overshoot it. Now only uploads count it, and they count the unapplied window as unlinked too.

`python -m bench.expensive_writes --scale 10 --rows 100000`, 32 clients. Another client deletes an
image and searches until a complete answer lacks it.

| Burst | 0.1.0: seconds, incomplete searches, slowest removal | Now |
|---|---|---|
| 500,000 uploads | 8.1 s, 70 of 96, 5.4 s | 37.8 s, 0 of 234, 0.24 s |
| One image ID 80,000 times | 21.2 s, 324 of 353, 20.8 s | 7.9 s, 0 of 47, 0.41 s |
| 2M delistings | 4.5 s, 0 of 25, 0.35 s | 3.8 s, 0 of 20, 0.22 s |
| 2.4M blocks, then 10,000 single ones | | 13.8 s, 4 of 97, 2.3 s |
| A product of 100,000 images, delisted and relisted 200 times | | 17.1 s, 1 of 142, 1.1 s |
| 1,000 merchants deleted at once, 10 times | | 0.7 s, 0 of 6, 0.08 s |

The upload burst takes longer because it now runs at the speed of linking. With batches but without
pacing, a burst of 300,000 uploads had 1 incomplete search of 42 and a removal of 1.4 s; with the
first pacing rule it had none and 0.18 s. [Rule lists](visibility-rules.md) have their own table.

## What this left open

Single-ID toggles of a huge product were never delayed (590 MB of a hot node in the fifth burst),
large removals were admitted after 2.5 s whatever the backlog, and gateways did not pace the log.
[Write floods](write-floods.md) closes these.
