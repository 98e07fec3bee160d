# Placement, repair and control traffic

## Problem

A search reads a few partitions with similar centroids, and costs one message per node. Similar
partitions should therefore share nodes, while load follows memory and replicas use different
machines. Repair must tell a 60 s pause from a dead machine.

## Options

Only the last was built; the others were rejected on paper.

| Option | Result |
|---|---|
| Rendezvous hashing | Balanced and stateless, but scatters neighbors |
| Recomputing ideal ranges after each change | One new node shifts every boundary, and moves a large share of all data |
| Greedy, all replicas of one partition at a time | With 3 nodes and 2 replicas, two nodes fill up first, and the last partitions have only one node left |
| **Greedy, one replica of every partition per pass** | Chosen. A node extends its run of adjacent partitions up to its share, and the next pass continues where the last ended |

Rebalancing moves one replica at a time from the most to the least utilized node, preferring the
ends of runs. A move must gain a quarter of the partition's size, which prevents oscillation.
Adjacency is one-dimensional (the order that training gives a node's children), so it captures only
part of the similarity. Its effect on messages per search was not measured separately.

## Wrong guess: equal row counts balance the load

On real machines with 100M images, 3 hot, 3 cold and 1 gateway machines passed 11,773 searches/s, and
twice as many passed only 14,050, with half of the cold tier's CPU unused. `kestrel status` showed
why: the second pass had reproduced the first one's runs, so nodes formed mirrored pairs. Zipf traffic
and uneven machines saturated one pair, and no other node could take its work.

Draining half the nodes and adding them back left an overlapping layout, which passed 20,000 on the
same machines and data (21,000 failed), with the six cold nodes 70% to 87% busy. These are single
runs, minutes apart, on hosts whose speed varies. Each pass now starts half a run later, which gives
that overlap from the start.

The doubling factor is still 1.7, not 1.8. With three nodes per tier, one node holds most of a
search's partitions and prunes them with one bound. With six, a search of both tiers sends 3.7
messages instead of 2.6 and reads 32 pages instead of 26.

## Failure detection

There are two timeouts. After 3 s a node gets no new work and no commit waits for it, which is cheap
to get wrong. Only after 90 s are its partitions copied, and it stays in the replica list until the
copies are ready. Repair never fills a survivor past its memory: one replica is better than none.

Heartbeat ages from the log leader are not enough. A new leader's table is empty, and after a log
outage or a controller pause every node would look dead at once. The planner's clock therefore
advances by at most 1 s between two observations.

## 100 processes

Measured once on a 32-vCPU AMD EPYC (Zen 5) virtual machine with 125 GB, shared with other load (load
average about 170, so durations and CPU shares are inflated). 1.5M images in 50 hot and 150 cold
partitions give the partition count of 3 billion images.

```sh
kestrel local --data-dir DIR --nodes log=5 hot=40 cold=38 gateway=10 builder=5 --no-restart \
  --set partition.max_rows=10000 --set controller.node_timeout_s=10 \
  --set node.threads=1 --set node.memory_mb=4000
kestrel import --config DIR/cluster.toml --synthetic 0:1500000
```

Traffic is from `ss -tin` on the log replicas' listening ports, and the rest from `/proc`.

| Idle process | CPU, % of a core | Resident MB | Sent, received (kB/s) |
|---|---|---|---|
| Log leader | 29 | 75 | 389, 337 |
| Log follower | 11 | 79 | 41, 64 |
| Gateway | 1.9 | 90 | |
| Controller | 1.2 | 44 | |
| Search node | 0.9 | 82 | |
| Builder | 0.5 | 49 | |

The leader's profile is led by context switches and allocation.

Cold nodes held 7 to 9 partitions in 1.13 runs on average, and hot nodes 2 or 3 in 1.52 runs. After
one hot and one cold node were killed, 3 manifest updates restored every replica with the same
balance (1.38 and 1.62 runs).

**Wrong guess.** Updates first carried the whole manifest except routing nodes, which looked small
beside a week of uploads. But a handoff makes one or two updates per partition and every node reads
each, so traffic grows with the square of the partition count. Updates now refer to unchanged
partitions and tasks.

| One handoff with eviction | Whole manifests | References |
|---|---|---|
| Updates | 373 | 270 |
| Sent by all log replicas, including the builds' replays | 8.9 GB | 1.4 GB |
| Leader's resident memory afterwards | 302 MB | 75 MB |
| One replica's disk, including the import | 97 MB | 25 MB |

A byte-level difference would be smaller still, but would make the stored log depend on protobuf
serializing identically in every release.
