# An uncommitted cancellation delayed a handoff by 15 minutes

**Found by** `simulate cluster`, seed 440, after a change of the gateway's hedging had reshuffled the simulation's random draws. The cluster did not recover within
300 s: three handoff requests were queued, no job ran, and the controller reported a blocked handoff although every cold node had room again.

**Cause.** The planner cancels a handoff that no node can load, and retries after 2 s, 4 s and so on. It counted a cancellation each time that it *planned* one.
While the log did not commit the plan, the job stayed in the manifest, and each further plan counted again. Ten plans reached the longest backoff, 900 s, and halved the next
handoff's range ten times. No data was lost, but a hot tier that is nearly full would have refused uploads meanwhile.

**Fix.** The backoff remembers the ID of the last cancelled job, and counts each job once. `BlockedJobTest.UncommittedCancellationDoesNotLengthenTheBackoff` fails without it, and seed 440 passes with it.

**Not chosen.** Counting a cancellation only once the job has left the manifest also works, but the plan that cancels a job must already back off, or it starts the same job again.
