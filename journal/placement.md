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

## Co-access against balance

The runs above follow a one-dimensional order, and each node overlaps only two others. Two goals pull
apart: partitions that searches visit together should share a node, and a lost node's load should
reach many others.

`placement_benchmark` trains the real routing on the reference corpus and replays 40,000 Zipf
searches. Its gateway is a model: it takes the replica that covers the most partitions per unit of
load, and a message costs half a partition search. All figures are **simulated**, one seed each, with
`--load-exponent 8` (gateways near saturation). Cells give messages per search, then the busiest
machine over the mean: healthy / mean over losses / worst loss.

| Arrangement | 18 partitions, 7 machines | 99, 42 | 148, 64 | 176, 64 |
|---|---|---|---|---|
| Runs, as before (a model of them) | 1.84; 1.01 / 1.54 / 1.71 | 3.98; 1.12 / 1.35 / 1.86 | 4.65; 1.23 / 1.43 / 2.16 | 4.93; 1.20 / 1.37 / 2.02 |
| Least overlap only | 1.78; 1.00 / 1.00 / 1.00 | 4.87; 1.00 / 1.01 / 1.08 | 5.94; 1.00 / 1.01 / 1.09 | 6.49; 1.00 / 1.01 / 1.09 |
| Co-access only | 1.46; 1.00 / 1.04 / 1.11 | 3.43; 1.13 / 1.17 / 1.47 | 4.13; 1.09 / 1.12 / 1.37 | 4.29; 1.14 / 1.18 / 1.39 |
| **Both, overlap weight 0.25** | 1.49; 1.00 / 1.01 / 1.02 | 3.43; 1.12 / 1.16 / 1.33 | 4.10; 1.13 / 1.16 / 1.55 | 4.25; 1.14 / 1.16 / 1.27 |
| Both, weight 1 | 1.51; 1.00 / 1.03 / 1.05 | 3.48; 1.09 / 1.12 / 1.30 | 4.09; 1.16 / 1.17 / 1.52 | 4.38; 1.14 / 1.16 / 1.30 |

- The runs lose on both counts: 12% to 19% fewer messages and a far lower load after a loss come
  together.
- The real trade-off is against ignoring co-access. On 7 machines co-access is free. On 42 to 64 it
  saves 30% to 35% of the messages and costs 12% to 14% on the busiest machine, or about 35% with
  gateways that avoid load weakly (exponent 2). In the model's own units the two nearly cancel at
  saturation: 148 partitions cost (6.93 + 2.05) x 1.13 = 10.1 against 9.9. We chose co-access because
  messages cost gateway and network CPU too, which the model leaves out, because the saving applies at
  every rate, and because the imbalance can be measured and corrected while messages cannot.
- **Wrong guess:** that co-access would mirror nodes unless overlap were penalized. Counting a pair of
  partitions once, however many nodes they share, already prevents that. The overlap weight matters
  only on few machines; elsewhere its effect is within the noise of one seed.

Co-access is estimated from centroid distances (16 neighbors, weighted by rank). Measuring it in the
gateways was not tried. The full optimization runs only for an import, whose partitions are not yet
loaded. Later, co-access only breaks ties between moves that balance needs anyway.

### Balance by load

Nodes minimize one sum of squares, of bytes per memory and of searches per thread, and a move must
lower it by a margin. That is why rebalancing ends. Search shares are stored in the manifest and
written only while a machine uses a third of its cores. Otherwise every night and every controller
change would move the replicas back.

| Attempt, in the planner's tests (simulated) | Result |
|---|---|
| Dividing a partition's searches by its target replica count | Wrong when extra replicas do not fit: the busiest node stayed at 2.0 times the mean |
| Searches weighted 2 against bytes | Stopped at 1.5. Weight 6 gets below 1.35 |
| Any move that lowers the sum, 32 machines | 1.51 to 1.18; 5.4% of the bytes moved, 8 downloads at once |
| **Only from nodes above 1.25, one per 16 nodes at a time** | 1.51 to 1.18; 3.3%, 3 at once |

No arrangement helps 6 hot partitions on 7 machines: 12 replicas leave 1.29 to 1.36 after the worst
loss. More partitions would cost every search more graphs (1.8 of 6, 2.7 of 18). Memory is plentiful
at that size, so a busy tier instead gains replicas until a node's mean load consists of four. In the
test that gives under 1.25 after any loss, with equal division among replicas. The price is that each
replica applies every upload of its partition, and that the copies are made under load. Measured once
on 4 loopback hosts with 2 hot partitions: both had 4 replicas within a minute of load, and a hot
search then sent 1.00 messages instead of 1.36.

**Wrong guess:** that copying under load is cheap. On 8 real machines with 100M images (2 hot and 6
cold partitions), every machine fetched several 2.7 GB cold segments at once, and throughput fell from
50,000 to 22,000 searches/s for minutes. The cold tier now aims at two replicas per node instead of
four, and a node that answers searches downloads at 32 MB/s in requests of 1 MB. Neither change has
been measured on real machines.

A planning step with 150 search nodes and 523 partitions takes 3.6 ms of CPU when nothing changes,
9 ms for a lost machine, 47 ms for 10 new machines, and 280 ms once for an import (measured in the test
fixture, on a shared Zen 5 virtual machine at a load average of 45).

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

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Placement

| Rule | Detail |
|---|---|
| Fit | A node gets a replica only if its real memory and disk size fit beside a reserve for the largest partition, of at most a sixteenth of its memory and a quarter of its disk. Repair may use half of the disk's reserve. A node that grows into the reserve gives one up, if another has room |
| Zones | Replicas span as many zones as have room. Only an overfull node's replica leaves its zone for one that has another |
| Balance | Bytes follow the nodes' memory. Once a machine uses a third of its cores, the measured searches also follow `node.threads`, and count more. A node with over 1.25 times its share gives replicas away, one at a time per 16 nodes. A replica is loaded on its new node before it leaves the old one |
| Arrangement | Among equally loaded nodes, partitions with near centroids go together, which saves messages, and two nodes share few partitions, which spreads a failure |
| Hot tier on every machine | A hot tier of over 10 million rows gets a replica on every machine if it and the cold partitions take at most 62% of each one's index memory, and keeps them up to 75% |
| Extra replicas | A partition gains replicas while each gets over 500 searches per second and either twice the tier's mean or, on busy machines, a quarter (hot) or half (cold) of a node's mean load. If a node has 1.5 times its tier's mean searches and CPU time for 5 s, as with a viral product, 20 searches per second suffice, at twice the mean and a quarter of a node's load. They use only nodes that stay under 80% full, and remain for 30 minutes after the load ends |
| Downloads | A node that answers over 50 searches per second downloads new replicas and rewritten segments at 32 MB/s. That includes repair. Segments that it should already serve, as after a restart, are not limited |

### Search load

These figures are **simulated** by `placement_benchmark --partitions P --machines M --load-exponent 8`,
with Zipf-distributed searches whose last hit scores 0.85. They leave out the search for the best match, which doubled the messages at 3B images. Load is that of the busiest machine over
the mean, before the controller moves or adds replicas. Ranges cover the benchmark's placements.

| Partitions, machines | Messages per search | Load | Load after the worst loss |
|---|---|---|---|
| 6, 7 | 1.5 | 1.03 | 1.36 |
| 49, 16 | 2.1 | 1.00 to 1.04 | 1.10 to 1.16 |
| 151, 64 | 4.1 | 1.11 to 1.16 | 1.28 to 1.40 |
