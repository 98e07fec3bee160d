# Overload of machines that hold both tiers

## Problem

Beyond capacity, `tiers=all`, which is the API's default, fell to about a third of its rate at capacity. A gateway
admitted searches by the hot tier's limit alone. The hot node has priority over the cold node of its machine, so admission
rose until the hot node used every core. Most of that work then went into partial answers.

## Options

| Option | Result |
|---|---|
| A larger fixed share for the cold node | Rejected by calculation. Cold reads need 35% of the time at the evening peak and about 70% if every search has `tiers=all`. No share keeps 80% of both classes in both mixes |
| Refuse a search without a cold slot while the hot tier is limited | Rejected by calculation. The hot node stays at the edge of its limit, and so keeps its cores |
| Count cold delays against the hot tier's limit | Rejected by reading. A hot node with priority has no queue, so the smallest limit, two reads per loop, can already fill it |
| Always admit by both limits | Rejected: a slow disk or a paused cold node would refuse hot searches |
| **Admit by both limits while the tiers contend for cores** | Each finished cold read admits the next searches in their order, so the mix is kept without classifying a body |

`TierContention` needs evidence that refusals would help: the cold node yields, the hot nodes use at least 15% of their cores,
and both together at least half. The last condition leaves hot searches alone when another process is what starves the cold node.

The cold node also paused for a builder, which then took the freed time. With the new rule that would have refused hot searches
during a handoff. It no longer yields while other processes of lowered priority get a quarter of the cores.

## Results

**Measured** once each with `kestrel bench` on three machines of one core, 2M images and the evening peak's mix. The cores belonged to a
shared virtual machine that also compiled. Both builds passed 3,375 searches/s and failed 5,062. Cells are complete answers per second.

| Offered | Before, `hot` / `all` | After | Partial `all` answers, before; after |
|---|---|---|---|
| 3,375/s | 2,711 / 680 | 2,682 / 692 | 0; 0 |
| 6,750/s | 5,314 / 743 | 4,178 / 1,008 | 8,701; 499 |
| 16,875/s | 6,739 / **194** | 4,891 / **1,217** | 22,707; 85 |

The price is the `tiers=hot` answers beyond that class's rate at capacity. Limits belong to a key, so one key's flood of hot searches
still leaves another key's cold reads only the cold node's guaranteed share.

## On five machines

**Measured** three times at commit `d31ee0b7` with `kestrel bench`, on an idle 32-vCPU AMD EPYC virtual machine. Each search machine
was one pinned core with a hot and a cold node, and they held 3M images. Capacity is the highest rate that passed the latency limits for 3 s,
in steps of at least 10%. That is below the rate at saturation, hence shares above 1. Overload lasted 8 s.

| Load | Capacity per second | Share at 2 times, `hot` / `all` | At 5 times |
|---|---|---|---|
| Evening peak | 5,000 to 5,500 | 1.21 to 1.47 / 1.19 to 1.49 | 1.41 to 1.67 / 1.38 to 1.66 |
| Only `tiers=all` | 1,952 | 0.98 to 1.11 | 1.04 to 1.12 |
| 20,000 images on three machines, behind a gateway of one core | 6,000 to 6,600 | 1.32 to 1.41 / 1.34 to 1.42 | 1.32 to 1.57 / 1.32 to 1.57 |

In the last row the gateway used 0.7 to 0.8 cores. The miss with [6,000 connections](overload.md) was not measured again.

## A machine lost at 80% of capacity

Four of five machines then run at their own capacity, with 80% to 95% of their cores busy. Three of six such runs had partial answers, in bursts. One
saturated interval of 200 ms made the cold node pause for four times its waiting, so its reads timed out while the core idled. Its share now falls
by at most 0.8 per second, and recovers at that rate.

**Measured** alternately on the same machine, for 14 s during which one machine was stopped. Cells are the incomplete answers of three runs.

| Load | Before | With the gradual share |
|---|---|---|
| Only `all`, 1,560/s | 3.9%, 1.5%, 10.9%; p99 235 to 301 ms | **None**; p99 37 to 87 ms |
| Evening peak, 4,400/s: `all` | 1.4%, 2.8%, 2.3% | 2.9%, 0.9%, 2.4% |
| The same: `hot` | 0, 0, 0.5% | 1.6%, 0.1%, 0.1% |
| Evening peak, 4,800/s: `all` | 6.4%, 6.9%, 3.4% | 7.6%, 2.6%, 5.6% |

**The evening peak misses the goal of 99.9%.** The survivors used 3.7 to 3.8 of their 4 cores, so there is little left to schedule. The host also
stole time in the first run of the last column. One earlier run at 4,000/s had no incomplete answer. Sixteen machines would be at 85% after such a loss,
which was not measured.
