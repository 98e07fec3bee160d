# A projection fitted on pairs of photos

The example taught principal components. On rendered buyer photos those found 48% of the items, and a fit on pairs 80%, at the same 64 dimensions.
`Projection.fit_pairs` whitens the differences within pairs, and keeps the directions in which items then vary most.

Cells are the percentage of 2,000 distorted photos that find their own item first among 10,000, by exact search. They are measured once, on the example's
ResNet-18 features, with pairs of other items. The standard error is about 1 point. Principal components give 33.8.

| Fit | 200 pairs | 600 | 2,000 | 5,000 |
|---|---|---|---|---|
| Shrinkage 0.001 of the mean noise | 42.7 | 36.9 | 48.2 | 53.8 |
| The same on unit-length features | 42.9 | 36.9 | 48.1 | 53.8 |
| Shrinkage `sqrt(features / pairs) / 3` | 45.7 | 51.1 | 54.6 | 56.7 |
| The same, with the covariance between the two photos instead of the catalog's | 46.2 | 51.1 | 54.6 | 57.6 |
| **That, with the shrinkage chosen on a held-out fifth** | 46.6 | 51.1 | 54.4 | 57.6 |

A fixed small shrinkage is worst where the pairs are about as many as the 512 features.

**Wrong guess:** the formula of the third row would suit any encoder. On a synthetic set whose noisy half has 17 times the deviation of the other, it found 0.7% with
1,000 pairs: the catalog's covariance includes that noise, and shrinkage then favors it. The fourth row repaired that case, but found 2.8% with 300 pairs. The last
finds over 90% in both, and takes 0.7 s.

Training pairs and queries share one kind of distortion, so real photos will gain less. None were available.

## `match_score`

| Absent items that reach the score | Score | Stored items found first with it |
|---|---|---|
| 20% | 0.894 | 20% |
| 5% | 0.933 | 6% |
| 1% | 0.951 | 2% |

So on this catalog a threshold separates nearly nothing, and `tiers=auto` would rarely save a cold search. The manual therefore gives a procedure instead of a number.
