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

## The gateway's wakeups

Without the batch timer and the loop scaler, a search cost a gateway 189 us instead of 107 on real machines.
Measured here with `perf` at 3,750 hot searches per second and 4 loops, the kernel has 62% of the samples, and
37% are in switching to and waking threads. No user-space function has over 1.5%. Each search needs two
`recvfrom`, two `sendto` and one `epoll_pwait2` per wakeup. Instruction counters were not available.

Measured with `overload_client`, plain HTTP and 100,000 images, on 3 cores of a busy 32-vCPU virtual machine.
Cells are the range of three alternating runs of 2 s, per search. The times are noisy.

| Gateway | Context switches at 3,750/s | CPU us | Hot node's switches | Context switches at 6,250/s | CPU us |
|---|---|---|---|---|---|
| 4 loops | 1.72 to 1.79 | 115 to 129 | 0.97 to 1.06 | 1.28 to 1.44 | 69 to 92 |
| 4 loops, `SCHED_BATCH` | 1.45 to 1.80 | 83 to 127 | 0.66 to 0.82 | 1.03 to 1.39 | 54 to 87 |
| **2 loops** | 1.46 to 1.50 | 97 to 102 | 0.85 to 0.91 | 0.83 to 1.06 | 51 to 81 |
| 1 loop | 0.99 to 1.02 | 83 to 85 | 0.50 to 0.51 | 0.62 to 0.80 | 47 to 63 |

A gateway on a hot node's machine now has 2 loops for 8 cores. One is cheaper still, but leaves little reserve for a
machine's loss, and a large body would delay every search. `SCHED_BATCH` saves the gateway nothing reliable.

Not measured: a node's loop receives what one gateway loop sends, so with local replicas two of its eight loops
receive most reads and must move many (`reads_moved_total`). Several connections to a local node would avoid the
moves, at the price of more wakeups.
