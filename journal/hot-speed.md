# The speed of a hot search

After [hot-recall.md](hot-recall.md), a search on one partition of 750M reference images took about
300 us for 9,000 distances, and a secondary partition cost nearly as much as the query's own. The
budget at 50,000 searches per second is about 120 us for all partitions of one search.

Figures are measured on 4 cores of a 32-vCPU AMD EPYC (Zen 5, 3 GHz) virtual machine at a load average
of 15 to 100. The same binary varies by 1.6 times from minute to minute, so variants alternated in one
process and counts decided wherever they could. The driver was a scratch program around
`search_indexes` and `Router`, with exhaustive search as the truth. "Dense" is 10.5M rows of the 750M
corpus, and "9 partitions" is 9M reference rows, searched home first with one collector.

## Roofline

| Access to a 1 GB array with huge pages | ns per cache line |
|---|---|
| Dependent | 315 |
| Random, prefetched 64 ahead | 5.3 to 7 |
| Runs of 2 to 64 lines, prefetched | 4.7 |

A random line costs what a sequential one does, so scanning cells cannot beat a graph here, and the
measure of a design is its lines per search. A hop reads about 22: 13.5 vectors, 3 of edges, 2 node
records, 2 of the visited bitmap and 1.2 of groups. That is 120 ns per hop, and 60 us for the 500 hops
of a dense search. Stalls fall on the prefetch instructions themselves, which suggests that the host
maps guest memory with small pages.

**A later run did not reproduce the second row**: it measured 18 to 32 ns in a 2 GB array. See
[hot-alternatives.md](hot-alternatives.md), which also builds the scan that this section dismisses.

## The walk

| Step | One photo, 2M rows, effort 1 | Kept |
|---|---|---|
| Rounds with a quickselect (before) | 140 us | |
| A bucket queue and a three-stage software pipeline, in scalar code | 142 us | As the basis of the next |
| Edges unpacked and filtered with SIMD; only near nodes enter the queue; an exact bitmap; prefetches paced by the scoring loop | 87 to 90 us, against 171 for the old code in that minute | Yes |

**Wrong guess.** I took the walk to be bound by exposed misses, and the pipeline alone gained nothing.
Repeating each query ten times, so that everything was cached, still took 210 ns per hop: the walk was
bound by instructions, on a core that it shares with another thread.

| Further change | Result | Kept |
|---|---|---|
| Four members per estimate, with one reduction | Estimates fell from 8% of the old profile to 3% of the new | Yes |
| A row is read only when the walk's front has passed its vector, and a group's members travel as one candidate | 77 to 33 row pipelines per search in 9 partitions | Yes |
| The hash chain of the query's own vector is prefetched one link per step | 2.5% of the profile to 0.3% | Yes |
| Members decoded per instruction set; node lists written without branches | About 8% on reference rows, within the noise elsewhere | Yes |
| All prefetches of a step issued together, so that their page walks overlap | 0 to 4% | No |
| Batches of 32; no pipeline with large rounds | Equal time, more distances | No |
| No rows before the 20th hop | 3%, within the noise | No |
| Upper beam of 1 | 4% fewer distances, equal time | No |

Estimated and not built: 8-bit queries save a quarter of the kernel's instructions with AVX-512 and none
with AVX2, and blur near duplicates. Scoring a neighbor only at its second sighting needs about 2.4 times
the hops for as many lines. Codes on edges do not fit the memory limit.

## Secondary partitions

9 partitions, 2.5 searched. Recall / distances for queries with a match:

| Variant | Result | Kept |
|---|---|---|
| Before | 0.986 / 5,100 | |
| New walk, with a bug: the weights were first updated at the previous search's hop count | 0.986 / 5,380 | |
| Fixed | 0.986 / 4,470 | Yes |
| A full collector's bound is not raised to the partition's nearest node | 0.984 / 3,960 | Yes |
| Half of the shared-bound margin, instead | 0.983 / 3,890 | No: clusters fell from 0.983 to 0.978 |
| Effort 0.9, instead | 0.979 / 3,650 | No |
| Beam of 6, instead | 0.985 / 4,450 | No |

Without the raised bound, random vectors fell from 0.982 to 0.970 on the narrow cone of `activations`.
Raising it for every far query took them from 155,000 to 577,000 distances in 9 partitions. It is now
raised for a far query's first 256 hops: 0.975 and 162,000.

## A stop rule from the hits' neighbors

The suite had one miss, 0.948 for queries at the centers of `brands` clusters. I could not reproduce that
value, but the class was at 0.974 to 0.978 in each of three builds, at the lowest margin. The calibration
has no sample at a cluster's center, where the hits surround the query and are not each other's neighbors.
More kinds of sample would raise the margin for every query, so I looked for a signal within the search.

The ratio of the bound to the edge length did not separate these queries. The mean number of a hit's
neighbors that were expanded did, on every data set. Recall by that number, over several margins:

| Expanded neighbors | 3 | 4 | 5 | 6 | 7 |
|---|---|---|---|---|---|
| Reference, no match | 0.937 | 0.968 | 0.985 | 0.995 | 0.996 |
| One photo, no match | 0.879 | 0.952 | 0.980 | 0.987 | 0.996 |
| Dense, no match | 0.820 | 0.912 | 0.952 | 0.983 | 0.984 |
| Dense, delisted neighborhood | 0.822 | 0.910 | 0.956 | 0.978 | 0.977 |
| Brands, cluster centers | 0.929 | 0.974 | 0.991 | 0.997 | 0.999 |
| Dense, random vectors | 0.583 | 0.787 | 0.853 | 0.925 | 0.938 |

I expected it to beat the margin as the only rule. It did not: 0.975 at 8,300 distances on dense data,
against 0.981 at 7,900. It stays as a floor of 4.75 under the margin, which takes the cluster centers
from 0.978 to 0.982 and costs 3% elsewhere. With a margin of 0.03, the floor of 5 alone gave them 0.988.

## Graph and calibration

| One photo, 500,000 rows | Recall / distances |
|---|---|
| 48 candidates from 16 leaves, 18 forward edges, alpha 1.2 | 0.974 / 1,783 |
| 64 candidates; 22 forward edges; alpha 1.4 | Each within 0.001 and 10 |
| 12 forward edges; alpha 1.05 | 0.970 / 1,695; 0.971 / 1,738 |
| 40 leaves | 0.976 / 1,784 |

On dense data 36 leaves gave 0.972 instead of 0.967 at 5,800 distances, so layers of a million nodes now
use 25. Grouping photos within 2 neighbor distances instead of 1.2 saved no memory: the extra nodes of a
partition come from products that its boundary cuts.

No kind of sample predicts real queries. At the margin where those without a match miss 2.1% on dense
data, stored photos miss 1.4% and means of two photos 3.0%; with one photo per product the means are
about right. The targets are now 1.8% and 2.4% instead of 2% for both, from 320 samples in a large build.
Random vectors at 2% reached only 0.962 through four partitions that uploads had built, so their target is 1.2%.

## Filters, far queries and memory

| Change | Before | After |
|---|---|---|
| The margin falls faster with the nodes inside the bound (dense, a tenth visible) | 0.986 / 20,300 | 0.983 / 18,400 |
| Faster still | | 0.973 / 15,700, but 0.966 at limit 100: not kept |
| Visible merchants are counted only after 192 hidden rows | 13% of a tenth-visible search | Not triggered |
| Listed rows share their node's score, and are estimated before decoding (dense, 1 to 20 large merchants) | 2.0 ms | 1.1 ms |
| An unread edge counts as 1.15 mean edges, not as the bound (dense, random vectors) | 134,000 nodes read, 8.7 ms | 56,000, 4.4 ms |
| The edges of nodes inside the bound still count in full, for a hidden tight cluster among them | 4.0M work units | 4.5M |
| Merchant lists skip the filters until a row is near, and prefetch a batch together | 2.0 to 2.5 ms in that minute | 1.6 ms |
| Instead of the mean, the longest edge seen | | 124,000 nodes: not kept |
| A group's base moves on a few axes where that saves a member one bit per axis | 143.9 B, and 149.5 dense | 141.8 and 147.7 |

A tenth-visible search must walk as far as one for 100 products. It takes 2.1 to 2.3 times the distances
on dense data, but 2.9 times in 9 partitions of 1M rows and 3.2 times in one of 2M, where an ordinary search
is short. A merchant in each node would skip the groups and rows of hidden products, an estimated 30% of
the time, for 2 B per node. It was not built.

## Result

On one dense snapshot with one margin, alternately, twice each at a load average of 46:

| | Before | After |
|---|---|---|
| Unfiltered | 318 and 395 us, recall 0.992 | 207 and 210 us, 0.990 |
| A tenth visible | 831 and 927 us, 0.994 | 519 and 546 us, 0.989 |

That is about 280 ns per hop against a roofline of 120. A cached search still takes half of its time, and
callgrind counts about 1,500 instructions per hop with AVX2, of which the distances are a third.

## Two misses that the suite found

**Isotropic data in 12 partitions fell to 0.886.** My own runs used four. A secondary partition holds
under one hit, and its walk ended with the beam of 12 before it came near any node within the shared
bound. The planner had hidden that weakness by scanning, until the cheaper walk converged within its
trial. With the graph forced:

| Variant | Recall / distances |
|---|---|
| Beam of 12 | 0.888 / 78,000 |
| The bound raised to the nearest node again | 0.960 / 181,000 |
| A beam of 1/128 of the calibrated distance count | 0.975 / 97,000 |
| Both | 0.983 / 195,000 |

The beam is now 1/100 of that count, from 12 to 128.

**`brands` after the split: 0.953 for a buyer who sees a tenth.** I suspected the limit on edge lengths.
It was routing: three times the margin gave 0.955 in the same partitions. A change to the router then
raised it to 0.989.

## Filters, at the end of this work

One partition of 750M reference images holds 10.3M, in 148 B each, and builds in 25 core-us per image.
These searches ran on a loaded Zen 5 machine, where times vary by half, at a margin of 0.189. That is
slightly above the calibrated one. Their driver is not in the repository, and takes an
exhaustive search as the truth. `hot_benchmark` has similar cases: `--visible-share`, `--merchant-id`,
`--time-share`, `--limit` and `--delisted-neighbors`.

| Search | Recall | Distances | CPU us |
|---|---|---|---|
| Unfiltered | 0.990 | 11,200 | 210 |
| 10% of merchants visible | 0.989 | 23,800 | 520 to 550 |
| 1 to 20 merchants, large ones more often | 0.996 | 30,200 | 1,570 |
| Limit 100 | 0.987 | 21,400 | 890 |
| The query's own 100 nearest products excluded | 0.995 | 43,800 | 1,290 |
| A random vector | 0.977 | 141,000 | 5,200 |

## A graph far larger than the cache

The target was half the time per search. **It was missed: the measured gain is about 20%.**

A scratch driver alternated variants in one process, on 30M reference rows with 75% of the merchants
visible, on a loaded Zen 5 virtual machine. The old code took 115 to 310 us for 4,360 distances, depending
on the load, and 48% to 61% of that for a repeated query. So removing every miss would barely halve it.
Every resident array of more than 2 MB that was identified had huge pages.

In a 2 GB array a dependent miss costs 306 ns, an independent load 20 and a prefetch 8. With 7 ns of
arithmetic per line, runs of 8, 32 and 128 prefetches cost 32, 20 and 18 ns per line. The likely cause is that
a prefetch does not retire before its page walk ends. About 6,000 lines then cost an estimated 50 us.

| Change | Time at 30M | At 2M | Kept |
|---|---|---|---|
| All prefetches of a step in one run | 0.94 to 0.98 | 1.03 to 1.07 | Except for vectors, which use runs of 32 |
| A hash set instead of the visited bitmap | 0.95 to 0.98 | 1.02 to 1.14 | No |
| A lossy table of 16-bit tags, and an exact set of selected nodes | About 0.93 | Up to 1.3, on reposts | No |
| The bitmap's words are prefetched before they are tested | 0.89 | 0.93 to 0.95 | Yes |
| An unread radius counts as 1.1 weighted means, not as the maximum: 390 nodes read instead of 570, at equal recall | 0.91 | 0.90 to 0.98 | Yes |
| No rows during the first hops of a wide beam | 0.97 | Noise | Yes |
| Larger steps, fewer edge prefetches, and loops without branches | 0.96 | 0.95 to 1.03 | Yes |
| A gain allowance of 0.1 | 0.92, with 0.0015 less recall | | No |

Each ratio is to the code before that change, mostly from one run with about 3% of noise. Together the kept
changes took 112 us against 140 at 30M, 50.5 against 54.2 on 2M reference rows, and 71 against 78 with one photo
per product, at no lower recall. By mistake, those totals and the lossy table ran with AVX2 against older code
with AVX-512, which is about 9% faster. The bisection in `extend_walk` was not timed, and
interleaving searches was not tried.

**Wrong guess:** that page walks dominate. Sampling at 15 kHz nearly doubles a search's time in a virtual machine.

Before these changes, at `e3092d5`, two rounds on a Zen 3 machine gave these CPU microseconds at 2M rows:

| Data | Kestrel at recall 0.95 | SVS | Kestrel at 0.98 | SVS |
|---|---|---|---|---|
| Reference | 41.5; 40.5 | 55.2; 48.2 | 58.1; 57.5 | 78.1; 76.2 |
| One photo | 53.3; 50.1 | 83.4; 75.9 | 78.9; 69.8 | 149.8; 144.3 |
| Reposts | 122.4; 109.5 | 128.9; 127.6 | 173.9; 140.1 | 347.4; 369.9 |
