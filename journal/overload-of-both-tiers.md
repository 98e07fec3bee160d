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
