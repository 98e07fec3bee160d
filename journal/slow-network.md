# The tail on a slow network

## Problem

[At 3B images](time-at-3b-cells.md) no rate met the hot p99 of 50 ms: it was 66 to 84 ms at 2,000 searches/s. A search waits for the slowest
of 9 messages in 2.2 rounds, so its p99 is about a message's 99.9th percentile. Hedges left at the 99.7th, too late to shorten it, and used
a fifteenth of their budget.

## The model

`slow_network_test.cc` runs one event loop at 100 searches/s against 60 machines. It has the trace's 1, 3.8 and 4.5 messages per round, lognormal transit times
and machines that stall for a median of 2 ms and at most 50. Their stolen shares have a mean of 10%, and reach 50%. The gateway stalls for 4%, which no hedge can hide.
With the old rule its median is 14.7 ms and its p99 61 ms. The real clients, 4 to 6 ms from their gateways, saw 17 and 66 to 84. Its round trips have the measured median, but a p99 of 25 ms instead of 18:
the model has no slow periods, and needs that heavier tail to match the searches.

## Options

All figures are **simulated**, with 30,000 searches and temporary edits. Each row changes only what it names.

| Option | p99, ms | With equally stolen machines | Messages per search | Extra attempts; on a fast network |
|---|---|---|---|---|
| Before | 61 | 63 | 9.26 | 0.5%; 0.6% |
| Every hedge at the 98th percentile | 49 | 52 | 9.49 | 3.2%; 3.6% |
| At the 95th, which exhausts the budget | 46 | 48 | 9.81 | 6.6%; 6.6% |
| At the 90th, with a budget of 40% | 40 | 41 | 10.48 | 13.8%; 12.5% |
| An early hedge at the 97th | 46 | 48 | 9.62 | 4.6%; 4.9% |
| **The same, once the read is 20 ms old** | **46** | **49** | 9.61 | 4.0%; 0.6% |
| At the 93rd and from 15 ms, so that the budget decides | 53 | 54 | 9.85 | 6.1%; 0.6% |
| Avoiding a silent node from the 90th percentile | 61 | 62 | 9.35 | 0.5%; 0.5% |
| A node's mean latency over more samples | 59 | 62 | 9.20 | 0.6%; 0.5% |
| A node's cost grows with its share of late attempts | 57 | 62 | 9.48 | 0.5%; 0.6% |
| One round instead of two for further hits and the match, at the match round's cost | 51 | 53 | 7.85 | 0.5%; 0.5% |

The age works better than a later percentile, because it spends the budget on reads that are already slow. With round trips of 4 ms, the chosen rule lowers the p99 from 69 to 57 ms.
The limit of one extra attempt costs nothing with two replicas.

An early hedge needs spare capacity, so that it adds no work at saturation:

- Three quarters of the tier's attempts must start within 1 ms of arriving. A node's CPU share would not do, because the 3B cluster was saturated with hot nodes at 40%.
- A loop sends at most 150 per second, since a saturated gateway causes no queues on the nodes.
- They stop while 50 attempts of the budget remain for the hedges that replace a dead node.

## What failed

**Selection by the tail** first gave 51 ms, in a model with constant CPU shares. Once nodes reported their load, the cost of a busier node sent the traffic back.
Beside early hedges it gained 1 to 3 ms for 2% to 6% more messages, and kept a resumed node without its share. It was removed.

**Merging the rounds** was not built. Its row is an upper bound, and with early hedges it is 36 ms. The match round would start from the first round's best score.
That is lower than the final one whenever the match lies in another partition, so such searches would cost more at every load: the rule may not depend on load.
