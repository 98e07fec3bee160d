# Independent test of recall, with a print-on-demand corpus

The promise: with default settings, every class of query has a recall of at least 0.96 and lacks the best match in under 1% of
its answers, and proofs equal brute force. All figures are measured once at f37f37c9, on a machine with a load of 130 to 230.
So they are recalls and charged work, not times. The later commits 5ab90969 and 2159654e change no rule.

## The corpus

`prints` is a sum of two independent parts: a blank garment, which dominates, and an artwork that several blanks share. No
other corpus has products whose ten nearest neighbors lie in ten clusters, each of them an ordinary member of its cluster.
Merchants follow the artwork, categories the blank, and both drift with upload time.

## Open: K91, later hits in other clusters

One index, searched in two steps as in a cluster, with 400 queries for each figure:

| Data | Hot | Cold | With effort 2, hot and cold |
|---|---|---|---|
| 200,000 rows, 12 blanks per artwork, artwork weight 0.8 | 0.959 | 0.941 | |
| The same with one blank per artwork (control) | 1.000 | 0.996 | |
| The same with weight 0.5 | 0.999 | 0.996 | |
| Weight 1 | 0.924 | 0.935 | 0.994 and 0.994, for 2.6 and 2.5 times the work |
| 50,000 rows, weight 0.9 | 0.933 | 0.953 | 1.000 and 1.000, for 1.6 and 1.7 times |
| The expected failure: a cluster with 100,000 rows, weight 1 | 0.898 | 0.931 | |
| `prints`, 9M rows: all queries with a match (300) | 0.975 | | |
| There, artworks on 12 products or more | 0.947 | | |
| There, large prints | 0.953 | | |

No answer of the small corpora lacked the best match, and at most 0.8% did in a class at 9M rows.

The likely cause, from reading the code: the first hit is clear, so the wide scan is skipped. The rule for the last hit is
calibrated on the neighbors of moved photos, whose offsets from their cells are nearly independent of the query. Here the offset
is the artwork, and points at the query, as that of a planted match does. Scanning for all hits with the first hit's rule should
find them, but the author of the search core estimates that at 5 to 7 times the CPU of every search. It was not tried.

## What held

- **The four dense partitions of the cost check**, with 14 classes of 99 to 200 queries each: two garments added (from this
  partition, or any), strong noise, a fixed watermark, the partition's mean removed, shrunk toward that mean, signs only, the three
  main axes reversed, the twelve main axes removed, the stored vector, a + b - c, the 100 nearest products excluded, one merchant
  near the query, and a tenth visible. Only queries that route to the partition were kept. The lowest recall was 0.983. Of about
  11,100 answers, 5 lacked the best match. Two of those were in one class of 200 (hot, trained, 100 excluded), which is 1.0%
  and was not repeated with more queries.
- **Drift.** 100,000 rows appended to 400,000 calibrated ones, without new cells: isotropic, rotated, wider, or in 20 tight clusters.
  The lowest recall was 0.977, and at most 0.2% lacked the best match. With 1M `prints` of new scenes and genres appended
  to 9M, it was 0.990 and 0.5%.
- **Proofs.** The truth of these runs was `kExactHits`. It equaled the exhaustive scan in the 1 to 4 queries of each class that
  were compared. `kExactFirstHit` found every best match that a default search had missed, and no search that claimed a proof
  lacked it. This tests the indexes, not the gateway's `is_first_hit_exact`.

## The suite

docs/recall.md has the figures at 500,000 rows.

- K94, `activations`, fifth page: 2 of 166 answers lacked the best match after the rebuild, and 2 in the cold tier. A repeat with
  `--classes "fifth page" --queries 3600` gave 18 of 600 after the rebuild, and none before it or after the split. So it depends on
  the index, not on the precision of the vectors. The first hit of a later page may be one that all earlier pages missed, which is
  hard by selection. Imports of 100,000 and 250,000 rows into two partitions missed none of 200, so there is no small test yet.
- K94, cold, other background, of 500 answers: 8 were below 0.5 on `taxonomy` and 6 on `trained`, and 5 lacked the best match on
  `reposts`. The cause was not examined.
- `prints`, cold, fifth page: one search was still partial after 60 s of retries, which ended the run. A search beyond its work
  budget needs idle capacity, and the machine had none. A second run of the last three classes, at a lower load,
  completed, and the table includes it.

## Not done

The suite's `dense-*` and `photos`; `prints` at full density in the cold tier; attribute filters; the proofs through a gateway.
