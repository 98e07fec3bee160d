# A viral product

## Problem

With half of 900 searches/s on one product, the busiest of 16 machines used 2.5 times the mean CPU time in release 0.4.0. The goal is under 1.5 within 20 s.

## Steps

**Measured** on eight cores of a busy virtual machine, with 2.4M images in 48 partitions per tier. Cells are the busiest machine over the mean, in consecutive
intervals of 10 s. Uniform searches gave 1.08 to 1.09.

| Step | From 0 s | From 10 s | From 20 s |
|---|---|---|---|
| Extra replicas after 5 s of skew in searches and CPU time | 1.83 | 1.76 | 1.75 |
| Also a replica's cost grows with the square of its node's CPU share | 1.45 | 1.32 | 1.35 |
| A second run of that | 1.57 | 1.35 | 1.43 |

The host was saturated in the last two rows, and up to 15% of the searches were incomplete. Saturation evens out CPU time by itself:
in the second run, gateways without the new cost gave 1.41 and 1.42 afterwards, against 1.31. So the gain of that step is not settled.

Three runs of the final code on an idle 32-vCPU machine had no incomplete answer. They gave 1.67 to 1.80 from 0 s, **1.44 to 1.50** from 10 s, and 1.46 to 1.49 from 20 s.
That is at the goal, without a margin.

I expected replicas to be the whole answer. But a search of these small partitions reads 17 of them, so the product's own partition had
only about 2.5 times the mean count and gained one replica. The set cover then chose the same few nodes for every search of the product. Latency did not
correct that, because nothing queues at a quarter of a core. Nodes now report their CPU share, which also moves other searches away from a busy node.
With uniform searches, that cost 1% to 3% more messages per hot search: 7.55 to 7.81 against 7.48 to 7.58.

The trigger requires both counts and CPU time. CPU time alone would react to a segment load, and counts alone to a client that repeats one cheap search.
At full size, a serving node copies a partition at 32 MB/s, so a new replica takes minutes, and only the selection acts within 20 s (calculated).
