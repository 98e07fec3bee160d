# Filtered search in the cold tier

This entry describes format 1. [cold-codes.md](cold-codes.md) and
[cold-stop-rules.md](cold-stop-rules.md) continue it for format 2.

Figures are measured on the machine of [cold-index.md](cold-index.md), with 16M reference images
unless stated.

## Problem

A buyer may see 1% of the images, or ask for one merchant or one minute. A walk that reads only
passing pages loses its connections, and one that crosses the others multiplies its reads. Published
results for a plain filtered graph walk are a recall of 0.21 at 10% and 0.001 at 1% (Qdrant's
benchmark, not ours).

## Choice

Each code carries a tag with a 16-bit merchant class and one of 256 time buckets, so filters run
before any read, and only on rows near enough to matter. A filter makes the 10th hit more distant,
which widens the cell scan. Reads stay at 17 to 20 for every selectivity, and the cost is memory
traffic: 33,000 codes unfiltered, 121,000 at 10% and 420,000 at 1%.

When very few rows pass, a lookup table lists them instead:

| Filter | Plan |
|---|---|
| Merchants with at most 16,384 rows | The merchant table |
| A time range under half a bucket | The time table. The tag alone would send the search to many failing pages |
| Visibility | A scan, until it has rejected as many blocks as there are merchants. Then every merchant is evaluated once, and the table is used if few rows are visible |

Listing costs about 0.14 us per row, 2.3 ms at the limit. A scan near that selectivity costs 6 ms, so
the limit could be about twice as high for one segment. It is not, because scans of several segments
share one bound and lists do not.

## What was tried

| Option | Result |
|---|---|
| Scan width relative to the nearest centroid, widened by the observed pass rate | 0.975 on the reference data, but 0.912 on tight clusters at 1%: the hits lie in other clusters, all at nearly the same distance |
| Width from the gaps of the best candidates | 0.979 there, by scanning 670,000 of 2M codes |
| Every cell whose centroid is within 1.1 search radii | 0.988 there, with 20,600 codes |
| That absolute rule as the main one | Without the pass-rate term, 0.979 at 10% and 0.991 at 1% on a dense partition, with 40% fewer codes than with it. The term was removed |

## Identical photos

A repeated vector has one code and one graph row. Its older images follow newest first in copy pages,
with a resident tag each. A search reads the next passing copies only while they can still enter the
result, in growing batches. The unit test with 5,000 copies gets the exact result in under 40 reads
when the buyer sees 100%, 10% or 1%. Queries for resold designs of the 225M corpus are cheaper than
others: 16 reads against 22.

## A product with thousands of photos

The candidate pool holds 56 blocks for a limit of 10, and one product can fill it. The search then
notices that it dropped a candidate whose estimate beats the final bound, and repeats with 8 times the
capacity. The same happens with long exclusion lists.

## A delisted neighborhood: a partial miss

If the 200 products nearest to the query itself are delisted, the survivors form a shell whose scores
differ by about 0.0001. That is also the error of a 10-bit vector.

| Search | Recall | Reads |
|---|---|---|
| Usual margin | 0.898 | 122 |
| 1.6 times the margin once the pool sees near ties (in use) | 0.918 | 181 |
| 2.5 times the effort, close to the limit of the stored precision | 0.931 | 372 |

Letting the pool grow among near ties, instead of repeating the search, cut reads from 63 to 50 on the
clustered data set. The target of 0.95 is missed in this worst case. Reaching it needs more bits per
axis in both tiers, whose scores must agree for ties to rank newest first; two more would take over
half of a page's edges. With queries near the delisted center rather than at it, the unit test
passes 0.95 against exact search over the stored vectors.
