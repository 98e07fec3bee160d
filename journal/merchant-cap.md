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

## Known cost

A result that the cap keeps short, for example in a catalog with fewer than `limit / cap` merchants,
has no bound and reads every partition. With `merchant_ids` the gateway lowers the limit to what those
merchants can supply. Otherwise the work budget is the only protection.
