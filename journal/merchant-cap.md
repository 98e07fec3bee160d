# `max_per_merchant`

## Problem

The answer is defined greedily: go through the visible rows from the best, and take a row unless its
product is taken or its merchant is at the cap. Nodes see only their partitions, prune with the score
of their last hit, and the gateway merges their lists.

If every product has one merchant, the valid selections form a matroid. Adding a row then replaces at
most one hit, a node's bound never falls, and merging the nodes' lists is exact. Product IDs are
global, though, so a product can have several merchants. Then one row can displace two hits: that of
its product and the last of its merchant. The answer can need a row that its node has pruned.

## Options

None was timed. The figures are counts that follow from the algorithms.

| Option | Result |
|---|---|
| Fetch several times the limit and cap at the gateway | Wrong whenever one merchant owns the neighborhood, which is the case that the field is for |
| Group first, then cap the products' best images | Loses a product that another merchant could supply, and is not mergeable either |
| Repeat the search, excluding merchants that are full | Exact, but up to `limit / cap` searches |
| Always search with `2 * limit - 1` | Exact in one pass. Every capped search pays, and a filter on a few merchants can never fill it, so it scans them all |
| **Search with `limit`; repeat with `2 * limit - 1` only if the merged rows show a product with two merchants** | Exact in at most two passes. Chosen |

The factor comes from matchings: a maximal one has at least half the size of any other. So the greedy
answer is full above the last row of any valid selection of `2 * limit - 1` rows. The collector keeps
such a selection, without trying to make it the best one, and keeps each merchant's best rows beside
it. A merchant's row after `limit` of its own products is never needed.

`ImageMergeTest.MerchantCapEqualsAFullScanEvenIfProductsSpanMerchants` compares collector and merge
with a full scan on 20,000 random catalogs with ties.

## Full merchants

A result that the cap keeps short has no bound, so the search went through every row of a merchant that
was full already. Two merchants, one with 2M images and one with a single image, timed out on an idle cluster.

| Option | Result |
|---|---|
| Uncapped passes that exclude the full merchants | Not built: 100 merchants with a cluster each would take 100 passes of `limit` 150 |
| In each index, list the other merchants and then stop at the full ones' bounds | Built. Merchants 1 and 2 below took 2 ms in the hot tier, but three visible merchants still 199 ms, and most cold cases 40 to 250 ms: without a bound, the cold scan scores every row in reach |
| **Interrupt the search once a merchant has many rejected rows, search that merchant alone, and start again without it** | Chosen. One piece of code serves both tiers, and each part uses their filter plans |

The threshold is 256 rows, or as many as cost about the last separation, so many medium merchants do not
cause many restarts. Later requests carry the bounds of the merchants that the gateway's hits fill.

Measured once through real nodes on 4 shared cores: 1.2M images in 3 partitions, median of 25 searches, in
ms, with a cap of 2. Merchant 1 has 465,000 scattered images, 2 has one, and 5 has 200,000 around one vector.

| Search | Hot, before | After | Cold, before | After |
|---|---|---|---|---|
| Merchant 1 alone | 1.7 | 1.1 | 1.7 | 1.7 |
| Merchants 1 and 2 | 188 | 2.0 | 164 | 5.7 |
| Merchants 1, 2 and 5 | 164 | 21 | 337 | 27 |
| No list, three visible merchants | 154 | 2.9 | 130 | 8.1 |
| No list, inside merchant 5 | 49 | 17 | 38 | 5.7 |
| The same for a buyer whom merchant 5 blocks, without a cap | 19 | 16 | 2.1 | 2.0 |
| No list, at 30,000 copies of one merchant's photo | 8.8 | 6.5 | 61 | 6.4 |
| 20 merchants with a cluster of 15,000 each, cap 1 | 147 | 110 | 249 | 163 |
| No list, cap 1, `limit` 100 | 6.2 | 8.6 | 17 | 20 |

Recall in these rows was at least 0.976. The hot walk still passes through a separated merchant's nodes, as
it does through a hidden one's, and a short result still asks every partition.
