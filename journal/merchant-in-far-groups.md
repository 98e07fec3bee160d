# A merchant whose rows lie only in far groups

## Problem

A search that named a merchant of another kind of garment than the photo's lacked the best match in up to 2.5% of the answers, in an index of
about 100,000 rows. Release 0.4.0 missed none. Indexes of 50,000 rows or less list such a merchant, and from 200,000 rows on no miss was seen.

## Cause

Every scan includes the 12 groups of cells that are nearest to the query. So the calibrator gave a probe in one of those the group factor 0. An index
of 100,000 rows has about 25 groups, and nearly every probe lay in the nearest 12: the factor became 0, or close to it. A filter that hides those groups
leaves hits in the others, which no probe had calibrated.

**Wrong guess:** the base distance belongs to a hidden cell, and makes every gap too large. The ball already raises it.

## Options

Measured on `make_garment_kind_dataset` with the seeds 1 to 6, as 5,400 searches per tier. Work is counted, in microseconds, for a merchant of the query's own kind in the hot tier.

| Probes in a near group count for | Best matches missing, hot; cold | Lowest recall | Work of an ordinary search |
|---|---|---|---|
| No factor (before) | 11; 54 | 0.952 | 63 to 79 |
| The near and the far factors | 0; 0 | 0.968 | 72 to 87 |
| The far factors, if the probe's own hit is far | 2; 9 | 0.966 | 63 to 79 |
| The far factors (in use) | 0; 0 | 0.968 | 64 to 80 |

The near factors are unchanged, so only a search whose hit is farther than those of 98% of the stored photos does more work. The seeds 7 and 8, which took no part
in the choice, had no miss either. Files keep the calibration of their build, and those of release 0.4.0 get the new one when they are converted.

In the cost check on rebuilt full partitions, counted work rose by at most 0.9% in the classes with and without a match, with a tenth visible and with named merchants, and in the hot tier's
planted and random classes. Recall changed by at most 0.001, and no answer lacked its best match.

## Tests

`FindsTheBestMatchOfAMerchantOfAnotherGarmentKind`, in both tiers. Their data had 9 and 21 misses before, and they allow 3.
