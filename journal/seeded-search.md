# The order of a search's requests

## Problem

Every node searched as if it were alone. A cold search read 32 pages to find about 7 hits, and that
grew with the number of nodes. The first round guessed its partitions, and sent each node a message.

## Design

1. One node gets the query's own hot partition. The request also names that node's other near
   partitions, each with the score above which it is needless, and the node prunes them by its real
   bound. A guess therefore only chooses the replica, and wastes no search.
2. The other partitions within the bound follow, with the hits so far as seeds.
3. The cold tier does the same once the hot one has finished, or after a tenth of the timeout.

| Question | Options | Choice |
|---|---|---|
| What is a seed? | `min_score` works with 0.1.0 nodes, but both indexes search wider for it, because no other hit replaces a missed one. Bare scores count a product twice if both tiers have it | Key and score, put into the node's collector. A 0.1.0 node ignores them and is only slower |
| Ties | Send upload times too | A seed loses every tie, and the gateway decides |
| A retry's seeds may include rows of its own partition | Freeze the seeds of a round | The key is the product or the position, so the row replaces its seed |
| `max_per_merchant` | One row can displace two seeds | Only the bound, as `min_score`, as second rounds already did |
| An almost empty hot tier | Ask every partition | Wait up to a tenth of the timeout for the cold bound. With `tiers=hot` it still asks all |

The design required that the needed partitions never depend on node health. They now depend on the merged bound,
which a failed hot node weakens. That can only add partitions to those of the complete answer.

`ExactSearchTest` compares 3,000 searches with a full scan: grouping, caps, ties, limits of 1 to 100,
`auto`, late replies, retries, both switches, and nodes that ignore seeds.

## Each change alone

Measured once each with `bench/local_peak.sh --search-rate 1500 --cold-share 0.5`: 6M images in 16 + 16
partitions on 4 + 4 nodes, on 4 cores of a 32-vCPU virtual machine at load average 70. Pairs are
`tiers=hot` / `all`. CPU time varied by 20% between runs there, so only the counts are reliable.

| Order | Messages | Reads | Distances | Recall | Cold CPU, us per search |
|---|---|---|---|---|---|
| Before | 2.17 / 4.32 | 32.2 | 4,245 / 62,300 | 0.992 / 0.995 | 839 |
| Both switches on: parallel | 2.16 / 4.28 | 31.5 | 4,162 / 57,400 | 0.992 / 0.993 | 752 |
| Hot tier first | 2.16 / 3.92 | 19.4 | 4,126 / 46,100 | 0.993 / 0.990 | 674 |
| Nearest node first | 1.63 / 3.32 | 23.8 | 3,883 / 49,400 | 0.990 / 0.992 | 724 |
| **Both** | 1.62 / 3.29 | 17.2 | 3,866 / 43,000 | 0.991 / 0.988 | 516 |

Simulated with `routing_benchmark` (see `routing.md`), parallel against seeded:

| Images | Messages, `hot` | Round trips | Messages, `all` | Round trips |
|---|---|---|---|---|
| 300M | 1.71, 1.61 | 1.16, 1.52 | 3.61, 3.26 | 1.35, 3.07 |
| 3B | 3.70, 3.35 | 1.49, 1.84 | 8.49, 7.25 | 1.76, 3.74 |

With five replicas of each hot partition on seven nodes, a hot search sent 1.09 messages. Weighting
each optional partition by the chance that it is needed, instead of by a half, made that 1.03.

## Seeded against parallel on the mixed peak

Measured with `--mixed --search-rate 1000` for 15 s, alternating, with 4M images, the newer cold index
and load average 85 to 110. Loopback has almost no round-trip time; each further round costs a real
cluster 2 to 5 ms.

| | Parallel | Seeded |
|---|---|---|
| p50 ms, `hot` | 8.7, 6.7, 5.9 | 5.5, 5.6, 5.3 |
| p50 ms, `all` | 14.1, 10.3, 8.5 | 10.8, 10.9, 9.7 |
| p99 ms, `hot` | 46, 20, 20 | 14, 16, 13 |
| p99 ms, `all` | 66, 31, 51 | 30, 29, 25 |
| Messages, `hot` / `all` | 2.06 / 3.88 | 1.51 / 2.87 |
| Reads | 21.6 | 13.9 |
| Cold CPU, us per search | 599, 557, 537 | 384, 397, 375 |
| Hot CPU | 927, 895, 879 | 816, 842, 797 |
| Recall, `all` | 0.984, 0.985, 0.983 | 0.979, 0.973, 0.975 |
| Recall, random vectors | 0.976, 0.980 (two runs) | 0.956, 0.960, 0.950 |

An earlier series at 2,000 searches/s overloaded the shared cores in both orders (p99 of 52 to 411 ms),
and does not separate them. Seeded is the default; `search.parallel_tiers` and
`search.parallel_partitions` restore the other order.

**Part of the gain is recall.** The cold index's widths were calibrated for a search that starts
without a bound. `search.effort=1.25` restored it (0.985, random vectors 0.975) at 15.8 reads and 48%
more distances. The gateway applies that factor only to far queries, whose recall then was 0.958 to
0.984 in four runs.

## Bugs

- The wait for a cold slot was half the time to the tier's next wakeup, which the first round's new
  deadline shortened. The overload simulation lost 30% of its goodput.
- With both replicas of the own partition paused, the tier sent no request and gave no hits. It now
  goes on with the probable partitions.

## The cost of planning

| Change | Result, measured |
|---|---|
| Hits as one packed array; reads from a pool | `malloc` and `free` were 14% of a gateway's profile before. Not measured afterwards |
| Resolve rules from one bitmap copy | 2.6, 3.2, 4.0 us became 2.4, 2.8, 3.3. The walk through a region's set was the real cost |
| Also a bitmap for each dense region | 3.1, 3.7, 3.2 us became 1.4, 1.8, 1.2. The first version counted every region's words, and `WriteCostTest` caught its 80 B more per region |
