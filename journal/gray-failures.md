# Draining, and nodes that are alive but useless

## Problem

An independent model tester degraded one machine at a time under 300 searches and 25 writes per second, behind a round-robin balancer
that polls `/readyz` each second. Release 0.4.0 reported `healthy` through most of these faults.

| Fault, for 14 s | Release 0.4.0 | Now |
|---|---|---|
| A gateway cannot send to search nodes | 50% of searches partial, throughout | The last failure after 1.2 to 1.8 s |
| A gateway runs 20 ms of each 500 | 31% partial or timed out | The last failure after 1.4 to 1.8 s |
| A gateway cannot receive from the log | Searches refused from 4 s until the balancer's next poll | None refused; the last failed write after 2.3 s |
| The leader runs 20 ms of each 500 | Median write 248 ms; it stayed leader | It resigns; median write 12 to 14 ms |
| The leader's link sends 2 Mbit/s | 3% to 16% of searches refused or partial | It resigns; none refused, and at most 1 of 4,100 partial |
| No gateway reaches a search machine, with a node timeout of 10 s | Not repaired | Repaired after 13.8 s; a dead one after 10.2 s |
| Ten restarts of gateways, at 600 searches/s | About 60 requests reset | None of 60,600 and 61,300 in two runs. In the second, on a saturated machine, 74 answers lacked the cold tier |

The figures are measured with 400,000 images, five log replicas and two gateways, on 6 cores of a busy shared machine.

## The rule that all detectors share

A node cannot tell from its own latency whether it or the cluster is slow. So it yields only to a peer that reports being better, and the two
sides use thresholds far apart: a node finds itself slow after a long and uninterrupted symptom, but reports itself steady only after 3 s without
even a short one. Nodes that are slow alike then all lie between the thresholds, and nobody yields. The same gap is the hysteresis.

| Detector | Slow | Steady |
|---|---|---|
| A gateway's reach of a partition | No replica has answered for 1.2 s | A replica has had no silence of 0.7 s |
| A gateway's contact with the log | No confirmation for 1.6 s | One within 0.4 s, and every partition steady |
| The leader's link | 150 ms to a majority, for 0.9 s | At most 50 ms |
| Stalls of either process | Half of 2.5 s, with each stall counted up to 0.5 s | Under 0.25 s of 2.5 s |

The probes run on threads that do nothing else. The kernel prefers such a thread to busy ones, so a queue of requests does not look like a stall.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| What does a gateway compare? | The lists of unreachable nodes that heartbeats already had. An idle gateway lists a dead node a second later than a busy one, and would look better meanwhile | Positive evidence: each gateway probes every search node five times a second, and reports a count |
| How does it get the peers' counts? | The whole cluster status, which is large, from every gateway while any partition is down | The gateways' heartbeats alone, and only while it misses a partition |
| How does the leader know that it is the slow one? | Its commit latency, which is as high when the followers are slow, or under overload | Pings among all voters, which show whether a majority is fast without it |
| What if leading itself fills the link? | A delay between resignations, which only slows the flapping | Only a leader that has been steady for 3 s of its term resigns for its link. Stalls do not depend on the role, and always count |
| When is an unreachable search node dead? | Always: a firewall rule on the only gateway would then make every node dead | Unless more than half of its tier is unreachable |

These options were weighed, and not built. Gateways also probe search nodes without replicas. Otherwise a repaired node would
look reachable again, and get its share back.

## What failed

The first stall detector used the probes' tick of 200 ms, and called a tick late after 400 ms. It passed the tester's fault, pauses of 480 ms, but could not
see a process that runs for 20 ms of every 200. The tick is now 50 ms, and a stall begins at 110 ms, just above what a cgroup's CPU quota causes.

A gateway that is cut off from the log gets no heartbeats of its peers, so the first version left it ready until it refused searches. Its own silence is no reason to
yield, because an election silences all gateways. Now each probe tells the search node whether its gateway is steady, and each response whether any was.

**K90.** A gateway took every report later than 1.1 s after its last confirmation for another gateway's. A stalled search node reads an old probe late, so two
such nodes made every gateway yield to itself. These rules were compared on paper, and the last was built:

| Rule | Verdict |
|---|---|
| Ignore a node whose contact is unsteady | One pause of 0.7 s hides all reports for 3 s, so a cut-off gateway stays ready, or becomes so again |
| Ignore a node for 0.5 s after a slow response | A gateway whose link is slow, and that loses the log, never yields |
| Count a report only if its probe was sent 0.5 s after the node's first response that follows the last steady probe | No such report can be the gateway's own, whatever the delay. A pause postpones the isolation only by its length |

In the simulated tests, a cut-off gateway is still isolated within 2 s, and within 2.5 s if all search nodes pause for 0.8 s meanwhile.

With 18 busy loops on the 6 cores of three test clusters, 51 tests with handoffs, overload and restarts logged no isolation or resignation other than the injected ones.

## Draining

The gateway keeps its port open for `gateway.drain_s` and closes no idle connection meanwhile, because a request may be on its way over any of them.
`Connection: close` retires the busy ones without that race. `kestrel node drain` leaves the heartbeat ready, so that `kestrel node wait` still works for a
drained gateway, whereas SIGTERM does not, so that it cannot mistake the old process for the new one.

## Repair without the store

A node that has a store error asks all replicas of a segment at once, and copies from the first that has the file: the index, the attributes, deltas and the mask checkpoint.
While the store works it comes first, because a peer may be the last replica, and only a read from the store finds a damaged object. A checksum mismatch in a peer's file
selects the next source, and never counts against the stored object. A store that hangs, and that the node has not yet reported, delays a load by 60 s.

| Seconds to restore a machine's 394 MB, after its timeout (measured, alternating, saturated cores) | From MinIO | From peers |
|---|---|---|
| Idle | 3.0, 2.0, 3.3 | 3.5, 4.0, 4.4 |
| At 400 searches/s, so paced | 5.8, 6.0, 5.4 | 10.0, 7.7, 7.9 |

The medians are 1.3 and 1.4 times as long. With the default timeout of 90 s, the whole repair differs by under 5% (computed).

## Tests

`IsolationDetectorTest`, `SlowLeaderDetectorTest`, `UnreachableNodeTest`, `HttpDrainTest`, `PeerFileTest`, `tests/integration/test_peer_repair.py`, `tests/integration/test_drain.py` and `tests/faults/test_gray_failures.py`.

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Failures

| Failure | Response |
|---|---|
| The active controller is silent for 3 s | A standby takes over and continues every job |
| A builder restarts, or is silent for 10 s | Its unfinished tasks are assigned again. Finished partitions are kept. A restart counts as a failure of those tasks |
| A builder has a store error, and another one has none | Each task is assigned again once the error has lasted as long as the task had run, from 10 s to 30 minutes. Each such move doubles the task's timeout |
| A node's disk, standard error output, segment loader or planning thread is blocked for 20 s | The node counts as silent |
| A gateway reaches fewer partitions than another ready one, misses the log while another reaches it, or is repeatedly stalled for half of 2.5 s while another is not | It is isolated: within 2 s it fails `/readyz` and counts as not ready, but still answers. That ends 3 s after the cause, or when no better gateway remains |
| The log leader stalls in that way, or needs 150 ms to reach a majority for 1 s | It resigns if a majority has been fast for 3 s. A leader whose link was slow from the start of its term stays, because leading may be the cause |
| No ready gateway reaches a search node for 3 s | The node counts as silent, and is repaired like a dead one. If that holds for most of a tier, its nodes are only not ready |
| A replica lacks the memory or disk space for its partition for 12 s | The partition is copied to a node that has room. If no node can hold a hot partition, a split or a handoff shrinks it |
| A task fails | It is retried on the next builder after a delay that doubles up to 16 s |
| A search node is silent for `controller.node_timeout_s` (90) | Its partitions are copied to other nodes that have room. When it returns, it is given a share again |
| Every replica of a partition is silent for 3 s | A node that has room, and was not silent too, loads it at full speed. That node is not ready meanwhile. If all of them stopped before both the log leader and the controller started, as in a start of the cluster, this waits for `controller.node_timeout_s` |
| A search node finishes none of its loads for 15 minutes | Those partitions are placed on other nodes |
| An index file in the store is corrupt or missing | It is rebuilt from row files |
| A row file is corrupt or missing | Its rows are read from the log. Bulk-imported rows are not in the log: they are recovered from the index file, with its precision: exact in the cold tier, 12 bits per axis in the hot tier, and 10 in files of 0.1.0. If that is damaged too, jobs that read them fail until either file is copied from a backup. Before an import commits, abort and repeat it |
| The store is unavailable | Jobs wait. A new replica copies its files from another one, and verifies their checksums. It waits if no replica has cached them, or if `log.trim` has removed records that it must replay |

The controller verifies every committed segment's files at 20 MB/s, with
`controller.scrub_interval_s` between passes. It deletes objects under `builds/` that nothing has
needed for `controller.gc_delay_s`, but keeps those that a lagging or dead log replica knows, or that the store's checkpoint needs. It deletes nothing new while the log cannot write to the store. Each cluster needs its own store.
