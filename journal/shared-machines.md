# Both tiers on one machine, at their real size

## Problem

3B images need 225 GB of hot and 149 GB of cold memory in two replicas, and the target is 512 GiB. The
planner assumed 236 B per hot row where the reference data takes 150, reserved a quarter of each node
for swaps, and let every node assume the whole machine. Hot machines wasted their disks, and cold
machines their memory.

## Who divides the memory

| Option | Result |
|---|---|
| Fixed shares per role in the configuration | Rejected. The right hot share is 60% at 3B and 25% at 10B, and depends on the data |
| The controller computes one share per tier | Rejected on paper. Two partly filled bins per machine waste up to a partition each, and each needs a reserve |
| **One pool per host, divided only by what is placed in it** | Chosen. One reserve serves both tiers, because a pool swaps one partition at a time |

Cold memory changes only through the manifest, but hot nodes grow by themselves. The manifest
therefore gives each hot node what the cold partitions leave, and that holds while no controller runs.
Hosts are identified by the text of their address. `machine` may name a rack, and the kernel's boot ID
may be equal in cloned virtual machines.

## Real sizes

Each partition counts with the bytes that its replicas report, or its file size before that.

Future uploads can have another shape. Counting them at 236 B would have left 80M rows free after a
loss on 42 machines (calculated), close to the 65M at which a handoff starts. They now count like the
present rows, but only as far as rows of 236 B would take half of the swap reserve.

An import must divide the tiers before anything is built.

| Option | Result |
|---|---|
| Assume 236 B | About 580M of 750M rows stay hot (calculated) |
| Count equal products in the uniform sample | Rejected on paper: a few huge products would hide many single photos |
| **Build an index of all rows of a sample of products** | 146 B, where the built partitions took 150 (measured once, 6M reference images) |

If the estimate is too low, second replicas wait, and a handoff by memory follows. The test of that
case, 230 B against an estimate of 150, found one machine 0.2% over its index memory. We first blamed
a replica that inherited a staged split, and a handoff staged during a swap, and closed both gaps. The
figures did not change. The cause was that a handoff adds cold rows before it frees hot ones, so a pool
now accepts partitions only up to 1/32 below the level at which it must give one up. A larger handoff
in a full pool can still take from the reserve. The hot node then replaces a swapped partition in
place, as it always has when memory is short.

## Disk

**Wrong guess:** the sizing started from 171 B of disk per cold image, which was release 0.1.0's figure.
Format 2 takes 212, so 41 machines would need 23.4 of their 24 GB, and 64 smaller ones are needed.

Hot snapshots, 225 GB in all, are only a cache. Planning their space was rejected, because a hot node
can simply delete loaded files while less than twice the largest index file is free. The price is a
download at the next restart. The deletion is tested with a file size that exceeds the disk, not on a
disk that really fills.

## Cores

Measured with 4 hot and 4 cold nodes, a gateway and a log on 2 cores of a shared Zen 5 virtual
machine, at a load average of about 95. 6M images, half of the searches with `tiers=all`, two rounds of
7 s. Only the comparison means anything.

| Cold niceness | Hot p50 ms at 2,000/s | Hot p99 ms | Hot p50 ms at 3,500/s (overload) | Complete cold answers then |
|---|---|---|---|---|
| 0 | 13, 36 | 108, 290 | 112, 69 | 10,240, 11,843 |
| 5 | 8, 11 | 58, 135 | 40, 26 | 6,882, 9,446 |
| **10** | 8, 8 | 35, 76 | 22, 22 | 5,515, 4,541 |

Hot searches have the tighter limit and cold answers may be partial, so cold yields. Dividing the cores
would idle half of them whenever one tier is busier. Niceness does not protect caches or memory
bandwidth, and has no effect between cgroups or autogroups.

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Machines with several nodes

A hot node needs memory and a cold node mostly disk, so one of each fills a machine best. Nodes share
a machine if their addresses have the same host. They need no settings.

| Resource | Division |
|---|---|
| Memory | The machine's search nodes share one pool. The controller places partitions in it by their real size, and limits the hot node to what the cold partitions leave |
| Memory of other roles | Left out of the pool: an eighth of the machine for a log replica (at most 4 GB), an eighth for gateways, a quarter for builders and 1/64 for a controller (at most 256 MB). The `node.memory_mb` of gateways and of builders defaults to a quarter of the machine; restart them after adding the first search node to it |
| `node.memory_mb` | A node that sets it has that much to itself, outside the pool. Set it if each node has its own cgroup limit, or if one machine has several host names |
| Disk | Cold segments come first. A hot node keeps its snapshots for restarts only while twice the largest index file of the disk's tiers stays free, and otherwise loads them straight from the object store |
| Cores | Every node may use all of them. The cold node runs at niceness 10 and pauses while all cores are busy, so hot searches go first |
| Failures | Two replicas of a partition never have the same `machine` |

### Other machines

These figures are **simulated**: `planner_test --gtest_filter='Shapes*'` runs the controller's planner
on nodes with the sizes above that download at 200 MB/s per machine. It imports the images, a quarter
of them hot, and destroys a machine during one day's handoff. Repair includes the 90 s timeout.
Nodes that answer searches download at 32 MB/s each, which extends it to about 4, 6 and 4 minutes
(extrapolated).

| Images | Machines | Partitions | Fullest machine after the loss: index memory, cold disk | Hot capacity, before and after | Repair |
|---|---|---|---|---|---|
| 300M | 8 of 32 GiB and 24 GB with gateways, and builders of 32 GiB | 1, on every machine / 13 | 13.5 of 26.8 GB, 15 GB | 412M, 360M | 110 s, 12 GB |
| 3B | 16 of 32 GiB and 1 TB, for all roles | 49 / 192 | 26.8 of 30.6 GB, 70 GB | 880M, 880M | 127 s, 73 GB |
| 3B | 64 of 8 GiB and 24 GB, and builders of 32 GiB | 117 / 166 | 6.6 of 7.6 GB, 18 GB | 942M, 926M | 105 s, 19 GB |

### What saturates first

1. **Memory** sets the machine count, and the hot tier takes 60% of it at 3B images.
2. **Reads of every partition.** A count, a lookup of an absent image and a search limited to small
   merchants contact every partition, so their cost grows linearly with the corpus.
3. **Builds.** Building both tiers of 3B images took 26 core-hours and 2.5 TB of store traffic, with the
   downloads of both replicas (measured). Jobs lists when
   a partition is rewritten, and Background work has the measured costs.
4. **The object store's bandwidth** after a failure. Many machines repair at once, and each downloads
   from the store. So does a restarted hot node whose disk had no room for its snapshots.

Every node applies every write, so the upload rate does not scale with machines.
