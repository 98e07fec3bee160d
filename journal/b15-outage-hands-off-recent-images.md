# B15: A transient drop of the hot capacity hands off recent images

Found by two independent model testers.

**Symptom.** After an outage of the hot tier, or a restore whose hot nodes started one after another, up to three
quarters of the recent images were cold for good. Uploads got 429 during the outage.

**Cause.** Nodes time out and start in turn, so some plan saw one or two. It lowered the capacity, and requested a
handoff of the whole excess.

**Fix.** `OutageDetector` keeps the capacity and the partition limits from falling while an expected hot node is
missing, and either a partition has no ready replica or a node started in the last 2 minutes. Expected nodes include
the configured ones. That ends 15 minutes after the last change. A handoff by memory also takes a bounded step, after
which the excess is measured again.

**Failed attempt.** A second tester paused half of the nodes. The repair served every partition at once, which ended
the outage. Several missing nodes, a quarter of all or more, now count as an outage too (`OutageOfHalfOfTheHotNodes...`).

**Third attempt.** A third tester paused one of two racks. Its nodes timed out in different steps, and the first one
alone lowered the capacity, as the reboot of one node did. Any missing node now keeps the capacity while the others
have memory, and the quarter counts silent nodes. A lack of memory that a job met during the outage no longer starts a
handoff after it (`RebootOfOneHotNode...`, `HotNodesThatTimeOutInTurn...`). If uploads do exhaust a survivor beside one
missing node, the handoff starts at once, because they would otherwise not be searchable.

**Fourth attempt.** A fourth independent model tester broke that exception in both directions, with one of three nodes silent. A
repair's copy that lacked memory for one heartbeat ended the outage, and 29% of the recent images became cold without any write.
And when uploads made both survivors stop indexing, their partitions had no ready replica, so the outage continued while every hot
search was empty. A partition that has stopped indexing now counts as loaded. A node that has stopped indexing or exceeds its limit
ends the outage however many are silent. A refusal ends it only after 12 s, and that of a pending replica never (`HotRepairTest`).

**Twin.** The same tester stopped the larger of two builders during a hot rebuild. The task exceeded the other's
memory, which passed for identical vectors, and half of the tier became cold. Such a job is now cancelled in favor of the
split that the lower partition limit asks for (`BuilderOutageTest`).

**Tests.** `BlockedJobTest.OutageOfTheHotTier...` and `GradualStartAfterARestore...`, which the planner of 0.3.0 fails;
`PermanentLossOfMostHotNodesEndsInAHandoff`.

**Cost.** After a permanent loss of hot nodes, the handoff that makes the rest fit starts 15 minutes later.
