# Zones

## Problem

An independent model tester put nine search machines into three zones, which Kestrel could not be told about. A quarter of the
partitions had both replicas in one zone. After its loss, 64% of the hot searches and 85% of the others were partial for 91 s: the
controller waited for its 90 s timeout, and then paced the downloads.

## Decisions

| Question | Options | Choice |
|---|---|---|
| No other zone has room for a replica | Leave it missing; use the same zone | The same zone, on another machine. The replica moves once there is room, and the status reports the partition until then |
| Unequal zones | Limit the hot capacity to what the zones besides the largest hold | No limit. The first small node of a second zone would shrink the capacity to that node, and hand off the whole tier for good |
| The partition limit | Size partitions for the loss of a zone, as for that of a machine | Unchanged. Declaring zones would split every partition of a full cluster |
| The hot capacity during an outage | It fell after 15 minutes, and a third of the tier was handed off | It stays while a whole zone is missing, until a running node is full or the zone's nodes are drained |
| A partition without a replica | A flag that lifts the pacing; list the new node as a replica before it has loaded | The second, which needs no new field: nodes load their listed partitions first. The pacer now looks at each request, so a paced download that has begun speeds up too |
| Replica choice | Only the gateway's zone; a discount | Two thirds of the cost, which beats the jitter and loses to a queue. Reasoned, not measured. An extra attempt avoids the zone of the first |
| Nodes that are down, in `zone_imbalance` | Count only ready ones | Count all. The problem would otherwise appear with every restart |

## Result

Measured once with the tester's script and `node.zone`: nine search machines, five log replicas and three gateways in network namespaces, on six cores of a busy machine, at 200 searches/s.
Every partition spanned two zones. From 5 to 85 s after one was destroyed, 12 of 16,074 answers were partial, all within 0.4 s and for a cold timeout. In the first 1.1 s,
70 searches timed out at the client, which had a gateway in that zone. Both replicas were back after 91 s, and no acknowledged image was lost.

## Declaring zones in a running cluster

Simulated with the planner and 3B images on machines of 31 GiB. One machine got its zone every 40 s, one zone after another. Cells are the replicas that moved.

| Machines | 15 | 18 | 21 |
|---|---|---|---|
| Partitions with both replicas in one zone, which is the minimum | 25 | 21 | 13 |
| Moving as soon as possible | 41 | 26 | 14 |
| **Waiting until every node has a zone, or 90 s after the last one got it** | 31 | 22 | 13 |

Without the wait, replicas go to nodes that join their zone a minute later. The moves above the minimum restore the balance or make room.
Two further rules were built and removed: no moves for balance until the zones are spanned gained nothing, and waiting for the least loaded target saved one move of 66.

The further moves came from the order: the most loaded node gave away first, so a large partition could be the last to move, and unbalance two nodes.
Simulated with zones declared at once, and 1B, 2B and 3B images on each cluster:

| Replicas moved, in sum | 15, 18, 21 and 24 machines | 16 and 17, so unequal zones |
|---|---|---|
| The minimum | 152 | 79 |
| The most loaded node first | 168 | 101 |
| The move that improves the balance most first | 170 | 100 |
| The largest partition first | 162 | 96 |
| **The same, to the least loaded node, whatever the arrangement** | 156 | 96 |

Lifting the limit of two loads per node gained nothing more. The worst case of equal zones fell from 31 moves to 28, of 25. Unequal zones still need up to 43% more, all for the balance.

## What failed

The first version of the immediate repair copied most of the tier to the first node that came back from a pause of all. A target must now have sent
heartbeats throughout the replicas' silence. With `partition.replicas` of 1, a restart that takes over 3 s still starts copies, which end when the node is back.

## Tests

`ZoneTest`, `ZoneBalanceTest`, `ZoneSelectionTest` and `tests/integration/test_zones.py`. A fifth of the cluster simulation's seeds change zones and restart whole zones,
and must end with every partition in two.

## What a new controller does not know

An independent model tester restarted controllers on real processes, with 16 partitions. Both figures are measured.

- A restart forgot the wait for further zones, and 6 replicas moved at once to nodes without a zone (0 without the restart). The wait now also begins when a controller starts.
- A new log leader has no status of a node that stopped earlier, so a controller that started afterwards never heard of it. When the other replica stopped too, 8 partitions
  waited for the node timeout. One silent replica with a status now starts the repair. If none has one, the cluster may be starting, and the timeout still applies.
