# B2: a corrupt archive chunk was reported late, and for too long

Found by independent model testers. The status stayed healthy after reads had failed on a chunk, a
backup waited silently for 30 minutes, and `corruption` outlasted the repair after a leader change.

**Cause.** Only the leader's scrubber set and cleared the damage, and a read returned it as an outage.

**Fix.** The archiver of any replica verifies the chunks that its reads rejected in its next step, and
the damaged ones in each scrub interval. A read of a trimmed record without an intact chunk returns
`kDataLoss`. The client then gives the other replicas 10 s, and fails with the chunk's key. `export`
uses the same client.

A restarted replica reports the damage again at the next read or scrub of the chunk.

**Test.** `ArchiverStepTest.FollowerReportsADamagedChunkFromItsFirstReadUntilItsRepair`.

The tester's script for the leader change no longer sees `corruption` at all: the leader still has the chunk in
its read cache, and rewrites it byte for byte. `ScrubberRewritesATrimmedChunkThatAReadHasCached` shows that, and
`FormerLeaderStopsReportingAChunkThatIsCopiedBack` runs the script's steps without a cached copy.
