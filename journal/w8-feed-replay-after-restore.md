# W8: a feed replay after a restore undid repeated removals

## Symptom

Found by an independent model tester. After a restore, the operator repeated removals without versions
and then replayed the feed. The removed items were shown again.

## Cause

The two pages gave no order, so the writes arrived in the reverse of their original order.

## Verdict

Both pages now give the order: the feed first. The server cannot enforce it. A restored cluster that
receives a removal without a version, and then an event with a version above every stored one, sees
exactly the requests of a merchant who removes an item and then publishes it again. That event must
apply. What tells the two cases apart was only in the lost part of the log.

Two ways around that were considered. Refusing versioned writes of an item after such a removal would also refuse
that merchant, with no end, because the cluster cannot tell when a replay is complete. Refusing removals without a version after a
restore would leave the items shown.

Every removal can now [carry a version](w1-late-writes.md). One that is repeated with its version holds in either order.
The case without one remains: `tests/known_issues/test_restore.py`.
