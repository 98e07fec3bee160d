# 3 billion images, with the hot tier on large machines

## Question

The [last run](time-at-3b-cells.md) met the hot p99 of 50 ms at no rate. A hot search waited for the slowest of 9 messages to 151 partitions on 64 machines of 2 cores.
The target has machines of 8 cores, whose disks here cannot hold the cold tier. **Does 3B pass if only the hot tier is on machines of 8 cores?** One machine of 32 cores holds a sixth of that tier, and has no network.

## Prediction

These are **simulated**, with the planner's fixture and `placement_benchmark`.

| Layout | Partitions, hot / cold | Hot partitions and messages for the hits | The same for a last hit of 0.78 |
|---|---|---|---|
| 64 x 2 cores, as in the last run | 151 / 140 | 7.0 in 4.0 | 13.2 in 6.6 |
| 16 x 8, the target | 49 / 192 | 4.0 in 2.1 | 6.5 in 2.9 |
| 10 x 8 hot and 60 x 1 cold | 39 / 175 | 3.8 in 1.8 | 6.0 in 2.3 |

The cold tier did not fit 48 or 54 machines of 4 GiB, so the layout has 140 cores and 560 GiB, 9% over the target's.
With the match round, we expect 3.5 to 4 messages per hot search instead of 9, and two thirds of the hot CPU time. If round trips are as in the last run (2.7 ms at the median, 18 ms at p99),
the hot p99 at 2,000/s falls from 66 ms to between 45 and 58 ms (extrapolated). The cold tier keeps its messages, on machines of one core, with 30 ms to spare.

So the result depends on the round trips and stolen time of machines with 8 cores and with 1. A cluster of a few machines measures these first.
