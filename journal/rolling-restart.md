# Cold timeouts in a rolling restart

## Problem

A tester's script restarts four search machines in turn under 600 searches/s, and sometimes got answers without the cold tier. Its machines are processes on the same six cores.

## Cause

The timeouts begin when a machine starts, not when it stops, and are on the cold nodes of the *other* machines. Those run at niceness 10, to leave a shared machine to the hot node.
In the script they also yield to the starting nodes' loads, to the log replicas that serve their replay, and to any compiler. Real machines do not share cores with each other.

Incomplete `tiers=all` answers, **measured** at load averages of 80 to 250 on 32 vCPUs:

| Layout or change | Restarts | Incomplete, of 3,500 to 4,800 |
|---|---|---|
| Shared cores, alternating with the next row | 12 | 164, 485, 46 |
| A core for each search machine | 12 | 3, 6, 0 |
| Shared cores, and hot loads at niceness 15; at 5, as built | 16 | 40; 4 |
| Shared cores: as built; cold nodes never pause; also at niceness 0 | 16 | 0; 6; 0, with a p99 of 142, 145 and 66 ms |

In a longer run with a core for each machine, two answers failed. Replies of all nodes then arrived together, 100 ms late: the gateways shared two cores with five log replicas and the client.
We did not trace the 3 and the 6. The whole script passed once as it is, on a quieter machine, and once with a core for each search machine.

## Decision

No change. The lower priority is what [protects the hot tier](shared-machines.md), and a lower one for loads gained nothing. A busy process beside a cold node can make its reads time out, with or without a restart.
