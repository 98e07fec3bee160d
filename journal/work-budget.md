# The work budget of a search

The node's pools and its quota were later replaced: see [read-scheduler.md](read-scheduler.md).

Measurements are single runs on 4 cores of a 32-vCPU virtual machine at load average 80 to 160, with
the version 1 indexes. They show large effects only.

[one-allowance.md](one-allowance.md) replaces the gateway's rules that this entry describes.

## Problem

A random vector costs 10 to 1,000 times an ordinary search. Release 0.1.0 guessed from the request's
fields whether a search was expensive, and capped the cold scan at a constant while still claiming
full coverage. One key with 64 connections could make the cold tier missing for everyone.

## Design

An index charges work to `index::WorkBudget`, and the node decides in the checkpoint. The budget only
sets a priority: work beyond it goes on while a thread is idle. A budget that is too low therefore
costs nothing on a cluster with spare capacity, which is what lets it be approximate.

| Question | Options | Choice |
|---|---|---|
| How large? | A constant fits one data set. A median rises once expensive searches are the majority. Calibrating on stored vectors needs a protocol of its own | 8 times the 20th percentile of recent searches, with keys sampled alternately. It holds until 80% of the samples are expensive, and then they are the ordinary case |
| How does a search yield? | Restarting wastes the allowance. Fibers break the indexes' thread-local buffers. `SCHED_IDLE` cannot be undone without a privilege | It blocks on its own thread, and another takes its foreground slot. It restarts only if it ran inline, or its key has too many threads |
| In what order? | Least attained service needs no budget, but under a uniform overload every search is half done at its deadline | Least-served key first; within a key, by powers of 4 of the work done, then by age |
| Split among nodes? | Evenly gives the nearest partition's node too little | That node gets half; a later round gets what is left |

## What failed

An ad hoc script flooded the cold tier with expensive searches, and reported the share of ordinary
searches that were partial. The limit was 0.1.

| Version | Share |
|---|---|
| Budget, with one concurrency limit per tier at the gateway | 0.17 |
| Also an expiry of its slots after 100 ms, checked only when the read had another event | 0.21 |
| Limits per key, slots that expire on time, an extra node thread for a key that has none, factor 8 instead of 16 | 0.00 |

The first version's own overload control was the leak: the expensive key caused the queueing, the
shared limit shrank, and that key's searches held the few slots for seconds. The last row's four
changes were not measured separately. In simulation (`LongSearchesDoNotHoldTheLimitedSlots`), 0 of 100
ordinary searches complete without the expiry.

The budget's floor was first 2M units, meant as 2 ms. Under contention the indexes took 5 to 8 times
their charged units, so a 10 ms search stayed under the floor and counted as ordinary. With one key for
both, 324 of 1,471 ordinary hot searches per second completed. The floor is now 250,000 units, so the
ratio to ordinary searches decides and the calibration matters little.

## Outliers

On eight real machines with 100M images, the mixed peak collapsed at 14,000 searches/s: its 2% of
random vectors took about 110 ms of cold CPU each, on cores that only looked idle to their node. Nodes
now give such work far less (`overload.md`), so a search that must complete has to fit its allowance,
and seeding had lowered the 20th percentile. The gateway therefore tells the two apart. Distances at
75M reference rows (simulated):

| Signal | Ordinary queries: median, 90%, 99% | Random vectors | Verdict |
|---|---|---|---|
| To the nearest of 9 centroids | 0.84, 0.94, 1.02 | 0.95 to 1.05 (1% to median) | Free, but overlaps. Dropped |
| To the best hit | 0.45, 0.61, 0.71 | Over 0.90 among 262,000 rows | **Chosen.** Known after the first round |

An outlier's best hit is 1.27 times as far as the 90th percentile of the last hit. That percentile is
kept per key, so that no key can make another's searches outliers, and per tier at the same point of
the search, so that a sparse hot tier does not make every cold search one.

| Version | Result |
|---|---|
| Limit outliers to a tenth of a key's other work, once that exceeds a tenth of a core on one loop | Real machines: at 16,000 searches/s random vectors still took half of all CPU. Per loop and tier, the cold work probably stayed under the threshold. The first hot request, which has no hits to judge by, ran to its end. At 28,000/s, 14% to 18% of the merchant searches were partial |
| A twentieth, whenever the loop has four other reads. The first request stops at the budget, and is repeated unless it shows an outlier | Locally, 1 ordinary search in 30,000 was taken for an outlier at a factor of 1.2 |
| **The same with 1.27** | None in two runs of 30,000. 29% to 33% of the random vectors were cut short; in 3M rows they are barely farther than other queries |

In `OutlierTest`, where an outlier costs 50 times as much per node, their work falls from over 3 times
the ordinary work to under 0.2 times. The last two versions were not measured on real machines here.

A search whose best hit is near, or that names at most 64 merchants, gets eight budgets, so that it
does not depend on idle capacity. The budget also grows with `limit`, to at most 20 in all.

## Limits

- Each expensive search still uses its allowance in the foreground, so a key's own flood slows that
  key's ordinary searches.
- A hedge duplicates an expensive search if its node is otherwise idle, or after half of its timeout,
  until one replica answers and the other is cancelled.

## Idle means the machine

On a real cluster the mixed peak collapsed at 14,000 searches/s (74% complete): work beyond the budget
saw idle threads in its own node, and starved the other processes of the machine.

| Option | Verdict |
|---|---|
| Threads under `SCHED_IDLE` | Not built. A search would have to restart to get there, could be preempted while it holds a lock, would not yield across cgroups, and would starve beside any busy process |
| A fixed number of threads | Not built. One per node is a quarter of an 8-core machine with both tiers, yet wastes an idle one |
| A quota from `/proc/stat` | Chosen: the idle time less 15%, at least a quarter of a core, with a burst of 2 s of quota |

Simulated in `IdleQuotaTest`, background work on 8 cores settles within 10% of 6.8, 1.8 and 0.25 cores
while other processes want 0, 5 and 8. The quota alone did not make the mixed peak pass: at 28,000/s, 14 to
18% of searches with named merchants were still partial, because they exceeded their allowance.
