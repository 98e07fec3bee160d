# One scheduler per core

Measured figures are from 4 cores of a 32-vCPU AMD EPYC virtual machine at load averages of 45 to 55,
where compilers also ran on those cores. They show large effects only. Simulated figures are from
`ReadQueueTest`.

## Problem

A search could not yield on a loop, so release 0.2.0 ran it inline, in a foreground pool or in a
background pool, and restarted it in between. Three further rules kept keys apart. Its idle capacity came
from `/proc/stat`, which knows nothing of a CPU quota, and its cold node relied on niceness, which has no
effect between systemd units. In the mixed peak, 98% of the random vectors ended partial after taking 40%
of the busy cores.

## Structure

`ReadQueue` orders one thread's reads and `CpuBudget` meters its time; neither has a clock.
`ReadWorker` runs the fibers, and `ReadScheduler` holds the reads that wait for a log position.

| Question | Options | Choice |
|---|---|---|
| One queue or one per core? | A shared queue is exactly fair, but under load most replies would cross threads | One per core. A loop with a backlog passes unstarted reads to a loop with under half its load. That also replaces the loop scaler |
| Can a started read move? | Its page reads belong to one ring, and its buffers to one thread's pool | No |
| Order within a key | FIFO makes a search wait behind a list. Least attained service leaves every read half done under overload | Arrival time plus four times the read's CPU time |
| Memory | A limit per key needs the number of keys | A key holds at most as many slots as are free: half for one key, a third each for two |
| Wait for a log position | On a fiber, it would hold a slot | Before it starts |
| Without `io_uring` | A pool of `pread` threads is a second mechanism | Four loops per core. Its speed is not measured |
| Shedding | Refusing every read that has waited for half of its timeout needs no state, but shed 20 reads after a stall of 200 ms at half load (simulated) | The same, once the key's queue has been long for 250 ms |

## Which searches go on beyond their allowance

Without a [prediction](#predicted-work), whatever a node grants a mildly expensive search it also grants a
huge one. These options were rejected by calculation, not built:

| Option | Fault |
|---|---|
| Use all idle CPU time | At the mixed peak's rate the machines are two thirds idle, so random vectors would raise the CPU time 2.7-fold |
| Admit the first few on each node | A search needs all of its nodes. Each admits other ones, which is how the 98% came about |
| A multiple of the allowance, by load | One 50 ms search would be partial on a cluster that is 95% idle |
| A penalty for each stopped search | A sequential client on an idle cluster would never recover |
| Count every ordinary read as load | One sequential client would make its own expensive searches partial |

Chosen: a token bucket per thread. Its rate falls from the whole thread to 2% as concurrent ordinary reads
and run-queue delay reach a tenth of the time. A search stops once the bucket could not double its work by
its deadline. Simulated at 70% load, a 100 ms search with an allowance of 4 ms costs under 5.5 ms. At 30%
load, a 50 ms search every few seconds completes.

Measured with `kestrel bench --mixed` on 4M images, one thread per node, for 20 s:

| Searches/s | Server CPU, mixed against evening | Partial: restricted, `limit` 100, merchants, no match | Partial random vectors |
|---|---|---|---|
| 3,500 | 1.23 | 0 of 3,348; 0 of 685; 0 of 1,364; 0 of 6,326 | 18% |
| 3,500 | 1.11 | 0 of 3,185; 1 of 659; 0 of 1,420; 0 of 6,342 | 4% |

The hot thread was about half busy. At 6,000/s it got too little of its core from the machine, and the
gateway refused 14%. In a separate run, none of about 5,400 searches with `limit` 100 exceeded its
allowance. A random vector is only a few allowances large at this size, so the saving at 300M images is
**not measured**.

Known limit: below a tenth of ordinary load, expensive searches that need more than the idle capacity
are stopped by each node separately, and part of their work is wasted.

## Predicted work

At 300M images, each random vector still spent its allowance and then ended partial. It also drained the bucket that
searches of named merchants need. An index now declares the work of a far query, and a busy thread stops it at once.

A prediction from the bound alone would also stop filtered searches, whose early bound is loose. So the index first requires
that the query is far from all rows, visible or not, on its calibrated scale from near queries (0) to random vectors (1).

| Measured, on the reference corpus | Hot | Cold |
|---|---|---|
| Threshold on that scale | 0.7 | 0.5 |
| Highest ordinary query, also with `limit` 100 or a tenth visible, in one partition of 12M rows | 0.57 of 1,000 | -0.18 of 200 |
| Random vectors there: 5th percentile, median | 0.73, 1.04 | 0.61, 1.32 |
| Ordinary searches beyond the threshold, with 5M images in 9 partitions per tier | 4 of about 50,000 | 3 of about 10,000 |
| Work of a random vector in the 12M partition, in units; work before the prediction | 6.4M; about 0.4M | 3.0M; 0.1M |
| Prediction | An eighth of a scan | Sampled cells within the bound: 0.28 to 1.2 times the work (5% to 95%) |

The hot figures used a calibrated distance of random vectors, 0.996 in the 12M partition. The code derives it from the node count
instead, as 0.972, and uses 0.75, which is the same threshold there. Ordinary searches beyond the threshold stop only if their prediction also exceeds twice the allowance. The hot fraction comes
from one corpus. The saving at 300M images is **not measured** here.

## CPU quotas and shared machines

Run-queue delay (`/proc/thread-self/schedstat`, read at most every 5 ms) shows competitors in any cgroup.
Wall time minus CPU time would miss the delay after a wakeup, which is most of a cold node's.

| Version | Throttled periods, with a quota of 1.5 cores on 2 threads |
|---|---|
| Only work beyond the allowance stays within the quota | 127 of 141: the expensive searches were within their allowance |
| All reads are paced to 90% of the quota | 0 and 3 of 141 |

One of those two runs had a p95 of 333 ms for ordinary searches. The probable cause is a time slice that
the kernel preempted: 6 ms of debt take 300 ms to repay at 2%. The debt is now limited to 0.5 ms. The cause
was not confirmed.

Beside a busy process in another session, a saturated cold node took 0.49 of a core, and now takes 0.21.
Writing `/proc/self/autogroup` would not work where systemd enables the CPU controller. The price is that
the cold node also yields to gateways and builders.

At first it yielded whenever it waited for a core. That was wrong: threads at niceness 10 also wait on a machine
that is 60% busy, and the pauses capped them at a fifth of a core. At 300M images on 8 machines, the mixed peak then
completed 62% of its cold searches at 56% CPU (measured). Simulated, a thread with a load of 25% that waits as long as it
runs shed 17% of its reads, with a p99 of 152 ms. It now yields only while `/proc/stat` shows under 5% idle time on its cores.

## Isolation of keys

`python -m bench.overload --roles hot cold --factors`, in runs of 5 s. Cells are the shares of ordinary
searches that complete at half of capacity, beside 64 connections that send random vectors with `limit` 100.

| Version | Cold, other key | Hot, other key | Cold, same key | Hot, same key |
|---|---|---|---|---|
| Release 0.2.0 | 1.00 | 1.00, 0.99 | 0.65 | 0.92, 0.98 |
| Equal shares of CPU time, with the gateway of 0.2.0 | 0.28 | 0.94 | 0.80 | 0.46 |
| The same with one allowance and no cold queue | 0.38 | | 0.09 | |
| CPU time after a read's first 1 ms counts fourfold | 0.52, 0.75 | | 0.06, 0.10 | |
| Instead, heavier keys start one read while a lighter one waits for the disk | 0.98, 0.99 | 0.96, 1.00 | 0.13, 0.12 | 0.54, 0.53 |
| **Both** | 1.00, 1.00 | 1.00, 1.00 | 0.12, 0.10 | 0.53, 0.64 |

I expected equal CPU time to be enough. But the flood kept 16 searches of 220 pages in the disk's queue,
so an ordinary search took 16 ms instead of 9, and its key ran out of slots with a quarter of the CPU time.

**The new design loses when both come from one key.** In the hot tier, 0.2.0 held each expensive search
until its timeout of 3 s, which slowed the closed-loop flood to 50 searches/s. Stopping early lets it send
over 300, each at the cost of an allowance. The offered rate was also 1.5 times higher, because capacity
was. In the cold tier the flood now retries refusals at once, and wins half of the gateway's slots.
Delaying those replies would restore the backpressure, at the price of another mechanism and of late
partial answers. Keys are the unit of fairness, so I left it.

## Overload

Shares of capacity at 3 and 10 times, from `python -m bench.overload --roles hot cold --no-isolation`:

| Version | Hot | Cold |
|---|---|---|
| With the gateway of 0.2.0, 10 s | 1.16, 1.04 | 1.02, 1.01 |
| Final, 8 s | 1.06, 1.01 | 0.97, 1.02 |

## Timeouts in the order of a key's reads

A node cannot tell an expensive search from an ordinary one before it starts, but it knows their timeouts. A foreground read is
now postponed by a third of its timeout, so a closed-loop flood with long timeouts waits in the queue, as it did in 0.2.0.
Hot searches beside such a flood of the same key went from 0.72 to 1.00 complete (measured). A flood with default timeouts gains
nothing from this.

| Version | Fault |
|---|---|
| The timeout also orders background reads | One with a short timeout took the thread until its deadline, instead of stopping early |
| Every difference of timeouts counts | Random vectors reach the cold tier with the least time left, and so went first. Ordinary classes fell to 99.8% complete in `SearchLoadTest` (simulated) |
| **Timeouts up to 500 ms rank equally** | Chosen. Default searches keep their order |
