# Preferring the replica on the gateway's machine

## Problem

At 300M images, each of 8 machines ran a gateway, a hot node and a cold node. A remote message took 2 to 15 ms
and CPU time in both kernels. A replica's cost was `(1 + outstanding) * (latency + p98 / 2)`, so the lower
latency of the local node hardly counted: one outstanding attempt doubled its cost.

## Options

Simulated with `LocalReplicaCluster` in `tail_latency_test.cc`: 8 nodes with every partition, 0.8 ms to the local
one and 4 ms to the others. Cells are the local share and the p99 in ms. Loads are in one node's capacity.

| Cost of the local node | All at 0.6 | All at 0.9 | Local at half speed, 0.7 | One gateway, 6 | Local 20 ms slower, load 0.02 |
|---|---|---|---|---|---|
| As any other | 0.40, 10.8 | 0.49, 16.0 | 0.34, 11.0 | 0.17, 11.3 | 0.01 |
| `(1/2 + outstanding/8) * (latency + p98/2)` | 0.97, 5.3 | 0.92, 9.2 | 0.69, 9.5 | 0.17, 17.2 | 0.16 |
| `(1/4 + outstanding/8) * (latency + p98/2)` | 0.99, 4.1 | 0.94, 8.4 | 0.71, 9.7 | 0.17, 17.6 | 0.67 |
| `(1 + outstanding/16) * (latency + p98/16)` | 0.99, 3.9 | 0.97, 7.4 | 0.70, 11.2 | 0.17, 36.3 | 0.10 |
| **`(1 + outstanding/8) * (latency + p98/16)`** | 0.99, 4.3 | 0.96, 8.0 | 0.70, 10.3 | 0.17, 21.5 | 0.10 |

A discount on the whole cost keeps a slow local node in use. The chosen cost leaves the latency undiscounted.

The price is paid by a single gateway that shares a machine with one of many busy nodes: that node runs
saturated, and its queue doubles the p99.

The local node is preferred only if no other one serves more of the round's partitions. Otherwise, with two
replicas, a local request would often be added to the remote one instead of replacing it. This rule is reasoned,
not measured. A cost of zero, with no fixed part, makes the set cover loop forever.
