# Starting and idling with 154 nodes

## Problem

With 1,200 partitions, each of 2,400 replicas read the log for itself at a cold start. The reads starved consensus, and each election delayed them further.
An idle controller planned every 50 ms for as long as it was evening out replicas, and fetched every node's status for each plan.

## Changes

- `ReplayCache` keeps a node's recent reads of the log, in spans of 16,384 positions, within a 32nd of its memory. Its records are serialized, and lack
  manifests and rules. Decoded ones would take several times the memory, and replaying all segments in lockstep would make each wait for the slowest download.
- Without a job, the controller pauses after a plan for 25 times its CPU time, and at most 0.8 s.

**Measured** once each, with 2.4M images and 16,000 log entries. All 154 processes shared eight cores of a busy virtual machine, and the five log replicas had two of them.

| | Before | After | Goal |
|---|---|---|---|
| Cold start until a complete count | 71 s | **55 s** | 30 s |
| Elections | 9 | 1 | 3 |
| Traffic | 9.7 GB | **2.2 GB** | 2 GB |
| CPU seconds: log; hot; cold | 137; 144; 180 | 69; 126; 133 | |
| Idle controller | 0.44 cores | 0.05 | 0.1 |
| Idle log leader | 0.33 cores | **0.15** | 0.1 |

The first four rows belong to the cache, and the last two to the pause. The bold figures miss their goals. The start is bound by the eight cores: it takes 350 core-seconds.

Not tried: omitting manifests from the log's replies to a replay, and the nodes' metrics from the status that controllers fetch. Before the change, the leader's
profile was mostly allocation for copies of such statuses.
