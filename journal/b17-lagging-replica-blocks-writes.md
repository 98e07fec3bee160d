# B17: one lagging replica stopped all writes after a snapshot

Found by an independent model tester.

**How it showed.** While one hot replica caught up, uploads and one-product delistings got 429 for 6 to 13 s, although
the other replica was current.

**Cause.** The pacer waits if every replica of some segment lags. The lagging node still reported a segment that a snapshot
had replaced, and was its only replica.

**Fix.** The pacer sees only the segments of the leader's manifest. That covers rule changes and toggles too.

**Test.** `WritePacerTest.LaggingReplicaOfAReplacedSegmentDelaysNothing`. **Cost.** One pass over a tier's segments per heartbeat.
