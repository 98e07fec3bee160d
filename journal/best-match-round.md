# One round for the best match

## Problem

Release 0.4.0 failed 2,000 searches/s at 48M images on 32 cores, where 0.3.0 passed 16,000/s. Since
[W5](w5-match-on-another-background.md), every partition searched for the best match from the best hit that its own node knew. That
search is wide unless the hit is near. A match lies in one partition of one tier, so all others searched as for a query without one.
The exact route for the first hit added more such partitions.

## Design

The hit rounds search as 0.3.0 did. One last round searches for the best match, from the best score of both tiers.
`round_planner.h` holds the decisions as pure functions, and `TierRead` executes them.

| Question | Options | Choice |
|---|---|---|
| Must every search pay a further message and a second walk? | Always; let a node that holds all partitions run both steps; skip the round where it adds nothing | Each index reports the best score from which its finished search suffices. The second option would make the work depend on the replica, and cannot use the other tier's score |
| The other tier is late | Wait for it; never share; go on, and repeat | Waiting lets a cold outage cost the hot range its match. After half of its remaining time a tier starts a provisional round. That counts if the late tier has no better hit, or fails. Otherwise it is repeated, and only a partial answer has its hits |
| Keep a provisional round's hits, since it was wider | | No: an approximate search from a lower score can find a row that the narrower one misses, so a complete answer would depend on timing |
| `tiers=auto` | Share both ways | The hot tier uses its own score. Its match drops the cold tier from a complete answer, which would then depend on whether that tier was late |
| A tier that waits | Keep its concurrency slot | It releases the slot. Searches that wait for a paused cold tier would otherwise fill the hot limit |
| A tie with the best hit ([W11](w11-own-image-beyond-boundary.md)) | Seeds, as in the hit rounds | No seeds, and the next lower float as the best score. The newer of two equal rows ranks first |
| Nodes of 0.4.0 | A feature level | None is needed. Such a node ignores the goal, does both steps and reports no sufficient score, which means that its partitions need no match round. A request without a goal asks for both steps |

## The route

Training plants 1,024 rows of its sample. Each query moves along the difference between two regions' means until another product is as
near. That point has a closed form, so one pass over the sample finds it. The node's `match_ratio` is a high quantile of the boundary's distance
per distance to the row: it may lose 0.125% of them per bisection, and at most 0.375%.

| Partitions of `reference` | 2 | 4 | 8 | 49 | 192 |
|---|---|---|---|---|---|
| Ratio for the last hit | 0.30 | 0.33 | 0.31 | 0.38 | 0.40 |
| Ratio for the best match | 0.79 | 0.76 | 0.77 | 0.79 | 0.77 |

The ratio is cautious, because the sample is sparser than the tier and every query has the longest offset. A lower ratio for near hits was not
tried. With twice that lost share, 8 partitions and six backgrounds of weight 0.35, 0.5 and 0.65, the route missed 0, 0 and 4 of 1,000 best
matches, and had 24% to 29% fewer partitions than the exact one. Up to 4M rows a tier keeps the exact route, which covers W5's corpora. Routing
nodes are immutable, so those of earlier releases keep it too.

## Each change

Measured with `IMAGES=48000000 PARTITIONS=4 bench/local_peak.sh --duration-s 10` at 2,000 searches/s, on 32 vCPUs of an AMD EPYC. Cells are three
runs. The first three rows alternated on one machine and one cluster, and the fourth ran on another. Pairs are `tiers=hot` / `all`.

| Version | CPU us per search | Partitions | Messages | Distances, median run | Passed |
|---|---|---|---|---|---|
| Before | 7,889; 9,563; 9,143 | 2.71 / 5.59 | 1.00 / 2.04 | 111,000 / 1,137,000 | 0 of 3 |
| The match round, with the exact route | 6,490; 7,832; 7,618 | 2.72 / 5.07 | 1.76 / 3.57 | 122,000 / 712,000 | 1 of 3 |
| And the calibrated route | 6,243; 8,405; 7,735 | 2.33 / 4.36 | 1.65 / 3.43 | 124,000 / 664,000 | 1 of 3 |
| And the indexes' calibrated radius | 3,058; 3,148; 3,158 | 2.32 / 4.37 | 1.56 / 2.99 | 43,500 / 211,000 | 3 of 3 |
| Release 0.3.0, alternating with the last row | 1,697; 1,746; 1,653 | 1.76 / 3.46 | 1.00 / 2.00 | 4,950 / 29,200 | 3 of 3 |

The round alone saves a sixth of the CPU here, all of it with `tiers=all`. With four partitions on one node, a hot search already shared
its best hit, and now walks twice. The calibrated route saves 0.4 / 0.7 partitions, and no CPU time that these runs can resolve. Both should gain more
with many partitions, which was not measured. The radius gains the most.

Two later corrections of the indexes cost some of that again. On a third machine, keeping the later hits gave 3,514, 3,687 and 3,254 us. Planting matches
across gaps, together with the larger allowance below, gave 3,828, 3,812 and 3,797 us, and lowered the saturated rate to between 5,800 and 6,200.

## What failed

- **Only rows above the best score, under a merchant cap.** [W4](w4-small-limit-misses-match.md)'s test failed: a capped search keeps a limit below 10, and its
  later hits had relied on the wide search. Such a search asks for both goals in its match round.
- **An allowance of 8 times what the hit rounds had left.** The mixed peak had 0.6% to 0.7% of partial answers, and 4.5% to 7.4% for restricted buyers. Its random
  vectors use the idle capacity, so every ordinary round must fit its allowance. The factor is now 64. To keep random vectors out, it is 0 if either tier's hit
  rounds used up theirs. That lowered the partial hot answers from between 0.6% and 0.9% to between 0.2% and 0.3%, which still fails the limit of 0.1%.
- **16,000 searches/s.** With the fourth row, the cores saturated at 9,400 to 10,000, at four times the CPU of 0.3.0. Over 60% of a hot node's profile is the graph walk, which takes nine times the
  distances of 0.3.0, and no function of the rounds exceeds 1.2% of a gateway's. A cheaper wide search in the indexes is what remains.

## Tests

`MatchRoundTest`, `RouterTest.MatchRouteReachesTheGarmentOnAnotherBackground` and `BothTiersTest.SearchesForTheGoalOfTheRequest`.
`ExactSearchTest.FailuresCauseNoThirdRequestAndNoHitFromAMissingRange` now counts the requests of the hit rounds and of each match round separately.

## The match round's allowance after expensive hit rounds

Hit rounds that slightly exceeded their allowance left the match round none. With a full allowance up to four times that work, the mixed peak at 48M images passed
one of three runs. The others failed only the completeness of small classes: 0.9947 for restricted buyers, and in the worse run four classes, down to 0.974 for `limit` 100.
Before the change, about 2% of restricted buyers' answers were partial. It was measured together with the wider cheap walks, not alone.

## With the cell scan

A traced run at 3B images showed a match round in over 90% of the searches, because a partition that the hit rounds had not searched reported no sufficient
score. In a tier of over 4M rows, the own partition's score now stands for those too, if the best hit is within 0.8 of the last one's distance. A copy of the query's photo
no longer counts as the best hit.

The rule was switched on and off on one cluster of 600,000 rows in 12 hot partitions, with the size limit removed. Measured once, with 1,200 queries with a match
and 600 on another background, which are the pairs:

| Corpus | Partitions without the rule | With it | Best match missing with it; without it, none was |
|---|---|---|---|
| `backgrounds` | 8.0; 7.0 | 7.1; 5.8 | None |
| `brands` | 2.4; 3.8 | 2.4; 3.7 | None |
| `listings` | 7.3; 7.4 | 7.0; 6.8 | None |
| `one-photo` | 3.3; 6.3 | 3.3; 5.6 | None |
| `reposts` | 2.9; 6.3 | 2.9; 6.1 | None; **0.5%** |

The next table has the peaks at 48M images and 16,000 searches/s, with `--duration-s 8`. Each row ran on another machine of the same type, except that the first and the
last alternated. Only those two have three runs. The rows also include other changes of the indexes, so none is the gain of one change.

| Version | Messages | Evening, CPU us | Mixed, CPU us | Mixed, complete per second |
|---|---|---|---|---|
| Commit `97d5939`, before the cell scan | 1.58 / 3.0 | 3,445 to 3,928 | 4,757 to 5,433 | 4,200 to 5,300 |
| Those indexes without any match round | 1.00 / 2.0 | 917 | 2,173 | 13,700 |
| The cell scan in both tiers | 1.61 / 3.3 | 1,514 | 1,959 | 14,900 |
| And the indexes' calibrated clear match | 1.50 / 2.9 | 1,435 | 1,820 | 15,400 |
| And this rule, a narrower walk, and narrower scans | 1.38 / 2.6 | 1,304 to 1,379 | 1,515 to 1,623 | 15,700 |

A gateway takes about 0.2 ms per search, of which the match round's messages are at most 0.05. So running that round within the first request, where one node holds all
partitions, was not built. In the fourth row's profile, the tile kernels of the scan had 18% of the busy time, and no function of the gateway had 0.4%.
