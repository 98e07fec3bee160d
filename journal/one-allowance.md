# One allowance per search and tier

Measurements are single runs on 4 cores of a shared 32-vCPU virtual machine.

## Problem

To keep random vectors cheap, the gateway classified queries by their hits, and had a trial request, an
outlier limit, budget multipliers, a cold queue and a higher effort for far queries. A partition could get
four requests, a `missing` range could have hits, and a search's effort depended on other searches.

All five are deleted. Two further cases of the same faults turned up. A request that named a partition as
optional did not count as its attempt, which allowed three. And a failed partition's hits could prune the
others, which then counted as a result for the hits but not for the status.

## The effort of far queries

Measured with `IMAGES=6000000 PARTITIONS=8 bench/local_peak.sh --mixed` and one replica. Random vectors:

| Version | Recall | Distances | Reads |
|---|---|---|---|
| Effort 1.25, chosen by the gateway | 0.981 | 346,000 | 32 |
| Effort 1 | 0.966 | 320,000 | 27 |
| 1.25 times the rows' margin | 0.963 | 328,000 | 35 |
| 1.25 times the nodes' margin | 0.971 | 322,000 | 28 |
| 1.25 times the scan width | 0.984 | 404,000 | 27 |
| **1.25 times the calibrated far width, under a shared bound** | 0.983 | 392,000 | 27 |

Calibrating with seeds was not built: a segment's far probes would have about 200 hits to judge by, and
stored segments would keep their old width. `bench.recall` cannot show this loss, because its cold stage has
no hot hits.

## The size of the allowance

Work in that run, in 20th percentiles of all searches without named merchants:

| Class | Hot | Cold |
|---|---|---|
| Named merchants: median, 99.9% | 1.8, 35 | 1.7, 9 |
| `limit` 100: median, 99.9% | 5.2, 62 | 7.5, 13 |
| All others: median, and 99%, which is a random vector | 1.5, 57 | 1.2, 8 |

At 300M images, named merchants cost 9 ordinary searches on average. No single number separates them from
random vectors, so the factor of 32 favors completeness. `SearchLoadTest` simulates the mixed peak with the real
coordinator and the nodes' `ReadQueue`. It assumes that a random vector costs 40 ordinary searches in the hot
tier and 100 in the cold one. Simulated with 8 one-core nodes per tier, and 20% or 100% `tiers=all`:

| Version | Capacity per second | Random vectors' share of the CPU at 70% of it |
|---|---|---|
| Factor 32 | 5,700; 3,100 | 48%; 34% |
| Also no cold allowance after a hot `work_limit` | 5,700; 3,300 | 46%; 34%. Dropped, for so small a gain |
| The same with factor 16 | 5,600; 3,600 | 38%; 28%, but named merchants end partial |
| **Factor 32, and half for the first node of a wide search** | 6,100; 3,700 | 46%; 27% |

**Random vectors are therefore still expensive.** A lower factor needs cheaper searches of named merchants.
Giving each round the whole allowance was worse: on 4 nodes, 55% against 46%.

## Without the cold queue

A search beyond its key's cold limit now answers without that tier at once. Simulated on 4 nodes per tier,
bursts of random vectors then cost up to 1% of the ordinary searches their cold range, in four of five seeds.

| Attempt | Result |
|---|---|
| Cold congestion from a quarter of the timeout, instead of a tenth | Another key's searches fall to 85% complete under overload |
| Poll for a slot, with a growing interval | Searches with long timeouts take the slots |
| Start a limit after 500 ms instead of 200 | Four of six seeds still fail |
| A node postpones a read by 16 or 64 times its CPU time, instead of 4 | Up to 4% are lost |
| Half the allowance for the first node of a wide search | 3 of 12 seeds fail |
| **The same, and a limit after 400 ms** | None of 12 fails |

One loss remained. When a closed-loop flood of expensive searches uses the same key, 10% of the ordinary cold
searches were complete in `bench.overload`, against 65% in 0.2.0: a refused flood repeats at once, and wins half
of the slots.

## Waiting for a slot after all

At 300M images on real machines, only 62% of the mixed peak's `tiers=all` searches were complete, with 36 of
64 cores busy. The simulation above had one loop for the whole cluster. A real loop sends about 150 cold
searches per second, so its limit is probably 2 to 4, which random arrivals often exceed. Delays on one
node in eight were enough to start the limit.

Two changes were made together, and not measured apart. A limit now needs delays in most replies, or refusals in
a tenth. And a search waits for a slot for half of its remaining time, newest first: a closed-loop flood then
sits in the queue instead of competing for every slot.

| Complete ordinary searches | Before | After |
|---|---|---|
| `StallingNodeTest`, 3 and 8 of 8 nodes, simulated | 66%, 29% | 100%, 100% |
| `SearchLoadTest`, a flood of the same key, 20% and 100% `tiers=all`, simulated | 69%, 40% | 92%, 70% |
| The cold scenario of `bench.overload`, a flood of the same key, one run on 3 cores | 10% to 14% (4 cores) | 77% |

The price: under cold overload, an answer without that tier arrives about 150 ms later.
