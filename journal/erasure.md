# Erasure

**How it was known.** In release 0.4.0, a deleted merchant's vectors stayed in the log's segments, the archive and every new backup, also after a rebuild.

## The log

Rebuilds and garbage collection already removed rows from everything but the log. These options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Expire every record before the erasure | Rejected. Without `log.trim`, the store would become the only copy of all other uploads, and imports and restores would lose the history |
| A key for each merchant, and destroy it | Rejected. Images and products are erased too, and existing files are not encrypted |
| Remove the items from their commands | Rejected. A new replica replays commands, and would reach other positions |
| Empty the fields, and pad the command | Rejected. The state has tables that evict by size, so a replay could judge a later write differently |
| Never replay a redacted entry: install a snapshot | Rejected. It changes consensus, and a sole replica with a corrupt snapshot could not start |
| **Placeholders of the same encoded size** | Chosen. Outcomes and offsets stay, so a redacted and an original copy repair each other, and replicas need no agreement on who has redacted what |

The price is that the size of a value remains, and a rule for all later code: no outcome may depend on a vector or a value. One exception exists.
Which imported buyers a write overrides depends on their IDs, but that changes no position, and the erasure replaces those rules.

Overwriting frames in place would write less. A power loss of all replicas could then tear the same entry everywhere, so a segment is copied and renamed.
A replica stores no progress, because a marker would have to be invalidated by each repair, and an old disk brings back an old marker anyway.
Each start therefore takes a snapshot and reads the log once, as the scrubber does.

A restored log holds its checkpoint in commands. Parts used to end anywhere, and now end between blocks, so that each can be redacted alone.

## Knowing when it is done

The first draft asked nodes and the store at the same time, and required their answers to hold for 3 s. A paused builder or a deposed leader can write after any such wait.
The manifest now orders the two: the store is examined again after every node has reported, and a log node reports only once each thread that writes to the store has begun a new step.
That reads the archive twice. The first reading is not needed for `done`, but without it one dead node would keep the data in the archive.

## Batches

Finding the partitions of an ID would save rebuilds for a single image. But a partition can hold a replaced or deleted copy that no lookup finds, and a merchant is in all of them.
So every batch rebuilds everything, through the rule that retention uses. An interval in proportion to the rows keeps a steady stream of requests from rebuilding without a pause.

Measured with `python -m bench.lifecycle.erasure` on 6 cores of an AMD EPYC virtual machine at a load average of 70: 750,000 imported and 250,000 uploaded images,
8 partitions, a directory store, and 135,640 images erased.

| Run | Rebuilds | Done | Builder CPU | CPU of three log replicas |
|---|---|---|---|---|
| 1 | 13.7 s | 21.4 s | 19.4 s | 4.3 s |
| 2 | 14.2 s | 21.8 s | 18.6 s | 4.1 s |
| 3 | 12.4 s | 19.3 s | 21.1 s | 3.8 s |

Builders read 608 MB and wrote 458 MB. Search nodes keep a replaced segment for 5 s, which is most of the time after the rebuilds.

## What the tests found

`simulate erasure` gives every vector, value and buyer unique bytes, and searches all disks and the store whenever an erasure becomes done.
Four of its first 1,000 seeds never finished: a tail object whose put had timed out arrived after the writer's only listing, and was never deleted. The writer now lists again at each scrub interval.
A review found that a leader sent a new replica the original entries from its memory, after `done`. The simulation now searches messages too.
No seed lost or kept data wrongly. Three tests of merchant scans failed because their uploads had vectors of zeros, which no gateway accepts.

Three more bugs appeared on real processes, where a command overlapped the erasure.

| Trigger | Result | Fix |
|---|---|---|
| A backup pinned a position before the erasure, and read the log after the rebuilds | It succeeded with placeholders and without the erasure. Restored, the merchant was public and had lost its blocked buyers | A pin delays the redaction too, and not only `done`. Pins have no position, so every pin does. A backup or export whose pin expired fails |
| The restore of a lost site copied older records after the erasure was `done` | The new store held the data again. The erasure could be one that the old site had begun, so the runbook's step did not help | The leader reports the missing records as remaining |
| That restore was repeated after the new cluster had erased and expired those records | Their chunks returned, until the leader's next listing | The restore skips what the new store's checkpoint has expired |

Redacting in the restore was rejected: it cannot know of an erasure that begins while it copies.

## Not solved

A change of a product's attributes names no merchant, so a merchant's erasure does not find it.

| Source of the merchant's products | Why not |
|---|---|
| The uploads in the log | Lacks imported products |
| A scan by the gateway, before the deletion | Lacks deleted products, and the request would wait for the cold tier |
| The rows that the rebuilds drop | Lacks what earlier rebuilds dropped, and puts unbounded lists in the manifest |

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Mechanism

The controller records each step in the manifest's `ErasureProgress`. Every step can be repeated, so a crash costs only time.

| Step | Condition | What follows |
|---|---|---|
| Batch | As above | Builders replace each segment that does not reflect the deletions |
| Rebuilt | No segment, row file, job or import predates them, no backup or export is running, the store has their records, and 5 s have passed | Search nodes and garbage collection delete the earlier builds. The log redacts its records, and replaces its snapshots and its checkpoint |
| Purged | Every log replica, search node and builder has reported that | The leader and the controller examine the store again, since a node may have written to it until then |
| Done | Both have found no data, and no backup or export is running | |

*Redaction* replaces a vector by zeros, and a value or buyer ID by the lowest one of the same size. Records keep their positions, and each replica keeps the other uploads,
so the store never becomes their only copy. A replica replaces a segment, and the leader a chunk, only after reading its copy back. Every start of a replica repeats
the redaction, because its disk may be an old one.

An erasure cannot see a write that the store completes after the last check, long after reporting a timeout. Garbage collection or the next erasure removes such an object.

### Cost

An ID does not tell which partitions have held its images, so each *batch* of erasures rebuilds every partition. A batch takes all waiting requests.
It starts once the rebuilds of the last one have ended, and no sooner than 1 s for each 35,000 images after that one's start: a day at 3B images.
Rebuilds start only while fewer than 4 jobs run. Each log replica then reads its log at 50 MB/s, and the leader reads the archive twice.

`python -m bench.lifecycle.erasure` erases 100 merchants with 136,000 of 1M images, of which a quarter were uploaded. It is done after 19 to 22 s
(measured, three runs on 6 shared cores of an AMD EPYC virtual machine, with a directory store). At 3B images a batch takes about 16 core-hours of builders, who read and write
about 3 TB, and every search node downloads its indexes again. That is 2 hours with two builders of 4 cores (extrapolated). Replicas read a year's untrimmed log in about 2 hours more.
Search latency during a batch has not been measured.
