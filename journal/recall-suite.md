# Recall suite

## Problem

Release 0.1.0 measured recall in one index, on the generator that it was tuned on. A review then
found 0.07 on reposts and 0.75 on clustered data. Nothing measured routing, filters and the life cycle
together.

## Design

`bench/recall` takes a corpus through real nodes. Shapes are numpy generators, so that someone who
does not know the indexes can add one, and the C++ benchmarks read the same directories. A dense
partition is generated by scanning the whole corpus with an early exit per product: 2.5 core-minutes
for 750M images and 8 for 2.25B.

## What it found

All measured on 8-vCPU virtual machines, at 500,000 rows, once each.

| Finding | Before | After |
|---|---|---|
| 0.1.0 routing with a hidden neighborhood ([routing.md](routing.md)), 100,000 rows | 0.742 | 0.994 |
| The new hot index, tuned in one partition, on isotropic data in four | 0.86 to 0.88 | At least 0.990 |
| The same index with random vectors on reference, one-photo and long-tail data | 0.85 to 0.90 | At least 0.969 |

The last two passed every single-index benchmark. A bound shared between partitions shortened the
walk, and far queries lay outside the calibration: see [hot-recall.md](hot-recall.md).

A model wrote three more shapes before it read any index or routing code. They first ran after both
indexes were final, and all 96 measurements met the target, the lowest at 0.969.

**Wrong guess.** Exact search used the decoded half-precision vectors as they were. Their length is
off by 3e-5, more than the tie tolerance, so an exact index scored 0.89 on reposts. They are now
normalized.

**A hang in the suite's test.** It waits until `unlinked_rows` is 0, and in one run 11 rows stayed.
Hot nodes woke a linking thread only for 32 rows of a partition, and scanned the rest for as long as no
upload followed. They now also link the remainder once a second.

## Open

- The fifth page of `drift` lacks its best match in 2% to 3% of hot answers, at a recall of 0.998. Under 1%
  would allow one lasting miss in 40,000 products. Nothing was tried beyond [crowded-groups.md](crowded-groups.md).
- Delisted neighborhoods are the weakest class in both tiers, at 0.964 to 0.975 on most corpora.
- The suite has not run with 250 partitions through real nodes; only the router's tests have.
- The CPU column includes the nodes' idle work, because one client sends one search at a time. A cold
  search there also asks every empty hot partition.
