# The cost of a cold scan

Figures are measured unless marked otherwise, on one thread of a 32-vCPU Zen 5 virtual machine at load
averages of 50 to 70, with a variant of `cold_benchmark` that caches its queries and switches constants
at run time. "Dense" is a 12.5M-row partition of the 225M corpus, and the other shapes have 1M rows.
There were 1,000 queries, the same for tuning and for these figures. Counts and recall are exact. One
binary's CPU time varied by a factor of 1.5 between runs, so the binaries of a comparison ran at the same
time on one core.

## Problem

At 300M images a cold search cost 1,500 us, which is 25 ns per code. The target was 600 us. A prototype
scans codes in fixed blocks at 3 ns each ([hot-alternatives.md](hot-alternatives.md)), so the guess was
that the first stage loses its time in bookkeeping.

**The guess was wrong.** The first stage took 11% of a seeded dense search, or 2 ns per code. Dividing a
whole search by its codes had charged it with everything else:

| Part | Count | Share before | Cache lines (calculated) |
|---|---|---|---|
| Choosing cells | 3,700 centroids | 5% | 4,800 in runs |
| Signs | 34,000 codes in 224 cells | 11% | 4,800 in runs, 900 scattered |
| Magnitudes | 2,500 nodes | 24% | 3,300 scattered |
| Members and filters | 300 nodes | 14% | 1,700 scattered |
| Edges | 600 blocks | 6% | 2,600 scattered |
| Kernel | 13.2 reads in 1.6 rounds | 25% | |

At 6 ns per line in a run and 20 ns per scattered line, the roofline of these accesses is 230 us. With
the kernel's 70 to 130 us, this algorithm cannot be much more than 1.5 times as fast. Halving needs
fewer accesses or reads, and the section on margins shows that those cost recall.

## Changes to the scanner

| Cumulative, CPU us per search | Dense, seeded | Dense | Long tail |
|---|---|---|---|
| Before | 445 | 689 | 1,148 |
| A pipeline, AVX-512 batches and a bitmap of scanned rows (not measured apart) | 372 | | |
| All sections in one mapping | 330 | | |
| The node table prefetched when a node is deferred; for the long tail, also the variances below | 337 | 566 | 948 |
| Surplus nodes in growing steps | | 564 | 689 |

Recall went from 0.9843 to 0.9852 and from 0.9850 to 0.9848, with equal reads.

- The third stage made four dependent cache misses for batches of one or two nodes. Its steps now hand
  their batches on through queues. The later bound costs 1% more codes.
- Tags and masks were prefetched for all 300 nodes, but only 80 rows need them.
- 60% of the edges lead into scanned cells, and finding that out took two cache misses each.
- A mapping gets huge pages only where it covers an aligned 2 MB. The cells, centroids, norms and node
  table have 1 to 4 MB each, and take a third of the scattered accesses.
- Selecting the best 16 nodes again and again was quadratic next to a product with thousands of photos.
- No gain: prefetching 1, 2 or 3 cells ahead. Allocation is 1% of the benchmark's time, and stays. In a
  lightly loaded node it is 5%, requests included.

**The pipeline biased the calibration.** A secondary probe starts without a bound, so a late bound gave it
free cells that a seeded search does not get. With that, and 24 cells per step instead of 16, `listings` in 7
partitions got secondary widths of up to 9 instead of 12, and its seeded recall fell from 0.979 to 0.972.
Steps are 16 cells again, and calibration drains the pipeline after each: 0.978. The times above are with 24.

A buyer who sees a tenth gained only 4% from the pipeline. That search tests the tags of 8,900 nodes at
about 26 ns each, as much as their magnitudes would cost, so the order of the two does not matter.

## Margins

Each row alone, on the seeded dense search. Savings are calculated from the counts.

| Change | Recall | Saves | us per 0.001 of recall |
|---|---|---|---|
| 0.9 of the scan width | -0.0067 | 8,500 codes, 830 centroids | 5 |
| Sign margin 1.7, not 2.1 | -0.0019 | 500 nodes in stage 2 | 8 |
| No allowance for a query that copies a member | -0.0030 | 400 in stage 2, 160 in stage 3 | 13 |
| Half that allowance, and a member width of 4.5, not 3.5 | -0.0004 | 40 in stage 3; costs 2,200 on `turntables` | |
| Edge sources within 1.1 radii, not 1.25 | -0.0006 | 125 edges | 15 |

Rebalancing them would gain about 4%, and the lowest class of the suite has no recall to spare. They stay.

## Reposts

On `reposts`, two thirds of the queries scanned 8,000 codes. The others, whose tenth hit is an unrelated
item, scanned 150,000. The first plan was a width for each bin of the search's bound, as in the hot tier.
But the calibrated width was already at its minimum, and the fault was in the cells' description.

A cell's cosine variance was measured between its own rows. In a cell of a few much-copied photos it is
0.17, as if the rows had 6 dimensions, and the estimate then assumes that a query lies within those.
Measured against the rows of the group's other cells, it is 0.023. Data that really has few dimensions
keeps a high value, because the neighbors share them. The build takes the lower of the old value and 1.3
times the new one, so a group without clumps is unchanged. Existing segments gain when they are rebuilt.

| Shape | Ratio of the variances | Codes before | After | Recall before | After |
|---|---|---|---|---|---|
| `reposts` | 0.18 | 56,200 | 13,500 | 0.9978 | 0.9974 |
| `long-tail` | 0.58 | 37,500 | 19,700 | 0.9865 | 0.9854 |
| `one-photo`, with a factor of 1 | 1.03 | 25,200 | 25,100 | 0.9884 | 0.9883 |
| `seasons` in 4 partitions, seeded, likewise | | 33,800 | 6,800 | 0.9981 | 0.9981 |
| `taxonomy`, likewise | | 13,700 | 4,200 | 0.9984 | 0.9978 |

With a factor of 1, `reposts` queries without a match had 0.972 through real nodes, and with 1.3, 0.981.

## Partitions of 20M rows

Measured on a 20.4M-row partition of the 225M corpus at load averages near 15, as the mean of each query's
fastest run. A seeded search takes 386 us and 13.1 reads, and a neighboring partition under a typical bound
129 us and 5.4 reads. **The target of halving these was missed**: the roofline above still applies. Two other
prefetch hints and forced unrolling showed no gain.

Searches of 1 to 20 merchants, drawn by size, lost time in data-dependent branches and short prefetch runs.
Step 1 tests tags against a bitmap, and queues listed rows through the pipeline of the edges, without those
branches. Step 2 adds a table for the matches of the AVX2 sign scan, a branch-free search for a copy's graph
row, and a longer limit for short lists. Recall and reads are unchanged. The binaries ran at the same time
on one core, on each of three cores.

| CPU us | Before | Step 1 | Step 2 |
|---|---|---|---|
| Named merchants | 2,011-2,145 | 1,659-1,807 | 1,841-1,901 |
| The same, another partition | 677-736 | 444-492 | 577-652 |
| Seeded | 415-449 | 409-443 | 415-443 |
| Seeded, AVX2 |  | 539-553 | 489-507 |
| Random vector, AVX2 |  | 6,221-6,412 | 5,096-5,451 |

Step 2 helps AVX2 scans but costs named merchants part of the first gain. The search for graph rows and the
longer limit were not measured apart.

Later pages now multiply the effort by `compute_page_widening`. With 500,000 rows, a fifth page lacks its best
match in 2% of answers instead of 6% on `originals`, and in 8% instead of 12% on `drift`. The target is 1%.

A reported 1% of hidden neighborhoods below recall 0.5 on `originals` did not recur in 3,800 searches at
100,000 to 500,000 rows. Its cause is unknown.

## Open

- The CPU time on `reposts` fell only from 589 to 442 us, because a search still reads 52 pages: copies
  are nearer to each other than their codes resolve.
- Secondary partitions scan at a width of 8.6 against 7.2. If edges find two thirds of what the own
  partition's scan misses, equal marginal yields need 7.2 + ln 3 = 8.3, so there is little to gain on
  dense data (calculated). Fewer, larger partitions are the remedy.
- In a node at 600 searches/s with 3M images, the kernel is 40% of the time, and the index under half.
- Registered buffers and files would save about 2% (estimated from the profile).
