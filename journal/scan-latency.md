# Cache misses in the scan of cells

A profile of a local cluster showed that the scan waited for lines that it had prefetched. With the caches and the TLB flushed before each search,
prefetching into the L1 cache instead of the L2 cache, and larger batches, save 18% to 30% of a scan's CPU time (measured, on Zen 5).

## All changes together

**At 48M images the gain is 3%, and the target of 1.25 times release 0.3.0 stays missed.** Measured on 32 vCPUs of an AMD EPYC of family 25 (Zen 3 or 4), with
`IMAGES=48000000 bench/local_peak.sh --search-rate 16000 --duration-s 7 --warmup-s 1 [--mixed]`. Two commits that differ only in these changes alternated three times on one data directory.

| CPU us per search, by run | Before | After |
|---|---|---|
| Evening peak | 1,358; 1,370; 1,404 | 1,293; 1,335; 1,354 |
| Its hot; cold nodes | 735 to 776; 396 to 409 | 701 to 738; 384 to 391 |
| Mixed peak | 1,584; 1,656; 1,651 | 1,511; **1,605**; 1,636 |

The bold run failed: 99.88% of the hot answers with `limit` 100 were complete, and 99.56% of those by ID with `tiers=all`. The others passed. No sampled answer lacked its best match.
The hint was not compared by itself on this processor, so the L2 cache may still be the better target there.

| Full partitions on Zen 5 | Hot | Cold |
|---|---|---|
| Flushed, without the last four rows of the table above: a match; none | 0.97; 0.82 | 0.88; 0.82 |
| Likewise, foreign: further hits; the match round | 0.96; 0.70 | 0.87; 0.80 |
| The cost check, which is warm, without a match, ms: before; after | 1.30 to 1.60; 1.30 to 1.42 | 2.9 to 4.7; 2.5 to 3.8 |
| Likewise, named merchants | 1.49 to 1.73; 1.59 to 1.78 | 4.1 to 5.3; 3.9 to 5.0 |
| Loading, s: before; after | 14 to 15; 6 to 11 | |

The cost check ran three times, as separate processes at load averages of 85 to 210, and resolves no gain of hot searches.

## The cold search without a match

[filter-speed](filter-speed.md) saw it rise from between 3.5 and 4.0 ms to between 4.2 and 4.9. That did not reproduce. The parent of `cc7c9ff8` took 3.8, 3.5 and 3.2 ms, and `0364ae9e`
took 3.7, 2.9 and 4.7 in alternation. Counted work, reads and recall were identical. The earlier runs overlapped different parts of a hot benchmark, which remains the likely cause.
