# U: A split on small hot nodes hands off recent images

A lead of an independent model tester: with three hot nodes of 80 MB and 6,000 uploads/s, two cancelled splits made 34% of 145,000 images cold, while one
node stayed empty. One node reached 82 MB once.

**Verdict.** The early handoff was real, and is fixed for partitions with several replicas. No image is lost, and every answer stays correct.

**Cause.** A split's children are staged on the replicas of their parent, and move only after the commit. A partition is split at half of a node's index limit, but grows during the
build. What happens then depends on its size. In the planner's model, with nodes of 31 GB:

| Size, relative to the index limit | Result |
|---|---|
| 0.6, 0.9, 0.999 | One replica unloads the parent, and loads the children |
| 1.002, 1.007, 1.011: within the three margins | The replicas serve the parent, but may not stage all children. The split is cancelled, and an eighth of the tier is handed off |
| 1.02, 1.1 | The replicas have stopped indexing, so the split commits unloaded, and placement spreads the children |

On a node of 80 MB, the memory besides indexes grows from 28 to 40 MB under uploads. That lowers the index limit to 29 MB, the three margins add 29% to it, and the 145,000 rows take 30 MB.
With starved builders, I saw the same handoff at 1,500 uploads/s. On a node of 31 GB, the partition must double during its split, and stop within 1.4% of the limit.

**Options.**

| Option | In the planner's model, at 1.002 times the limit | Verdict |
|---|---|---|
| Cancel the split (release 0.4.0) | An eighth of the hot tier becomes cold for good, so `tiers=hot` searches lose it | Rejected: irreversible |
| Commit the split unloaded if another hot node has room for the refused child | No handoff. One child has no ready replica for 5 simulated seconds, so answers that need it are partial. Real nodes need the time to load that child | **Chosen**: 15 lines |
| Place each child by itself before the commit | No handoff and no partial answer | Not built: about 200 lines in placement, unloading and the commit, for a partition that doubles during its split |

The first version also applied to a partition with one replica, and failed `OnlyReplicaGetsAHandoffInstead`. A sole replica cannot unload the parent, so every large split
would have interrupted searches. Such a partition still gets the handoff.

**The 82 MB** did not repeat: three runs peaked at 75, 75 and 76 MB. Each peak came when a replica loaded two children just after it had unloaded their parent.

**Test.** `OversizedSplitTest.PartitionWithinTheMarginsSpreadsToEmptyNodes`.
