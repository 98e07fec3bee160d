# W13: The best match was missing too often in some classes

The project's own recall suite showed it: up to 10% of fifth pages, and about 2% of the answers on `listings`. Its test
averaged all classes, and only on two corpora.

**Cause.** As in [W5](w5-match-on-another-background.md), no rule protected a best match that is far from the query.

**Fix.** W5's rules took `listings` from 1.8% to 0.0% in a hot index and 0.4% in a cold one (300,000 rows, 1,800 queries).
The suite has new classes with a small limit, a time range and another background, and the corpus `backgrounds`. It fails
on 1% of missing best matches in any row.

The new classes found one more cause. Beside a tight cluster, the walk's mean edge length is that of the cluster, while
the match is a sparse node with long edges. The length now counts as at least the distance of the nearest node.

| Edge length of the rule | Missed on `brands`, `listings`, `taxonomy` | Distances on `dense-225m`, with and without a match |
|---|---|---|
| The walk's mean | 2.0%, 2.1%, 1.1% | 13,114; 109,234 |
| Each layer's own mean | 2.0%, 1.6%, 0.9% | 14,476; 134,219 |
| At least that of the index's sparsest nodes | 0.0%, 0.0%, 0.3% | 73,243; 957,775 |
| **At least the nearest node's distance** | 0.0%, 0.0%, 0.0% | 28,048; 249,328 |

**Test.** `test_recall_holds_in_every_class_and_stage` checks each class by itself over the snapshot, split and cold stages. It
allows one query more than 1%, because a class has as few as 33.

**Not shown to be fixed.** In graphs that uploads built, single runs at 40,000 rows still missed 1 of 100 on `activations`, and
before the last change 3 of 33 fifth pages on `drift`; two runs after it missed none. I did not find the cause, and have no deterministic
test. The suite was not run again at 500,000 rows, nor on `dense-2250m`, whose recall was 0.959.
