# Log time stays ahead after a majority's clocks step forward and back

Known from the manual. **Verdict: open in 0.4.0, [fixed since](withheld-clock-step.md).**

**How it shows.** Images become cold early. Until the clocks reach the wrong time, uploads get it as `uploaded_at`, and
nothing ages.

**Cause.** Log time follows the majority's clocks forward, and never decreases.

**No rule fixes it once an image is uploaded during the step.** In run 1, the cluster is down for 400 days. In run 2, it
restarts at once, with clocks that are 400 days ahead. No monotonic clock spans a restart of the machines, so the replicas
read the same values in both runs. In run 1 an upload must get the new time, and old images must become cold. The same
therefore happens in run 2, and P18 forbids a lower time for any later upload.

**Failed attempt: bound the step by the monotonic clock.** Each replica ignored a forward step of 30 minutes or more
until it had lasted for 10 minutes. In the simulator, with all three clocks:

| Schedule | Result |
|---|---|
| 400 days ahead for one minute, without a restart | Right time |
| 400 days ahead across a restart, as in the test | Not fixed |
| A start with clocks that are behind, which the time service then corrects | Log time still stood 5 minutes later |

To a replica, a correction looks like the first schedule unless its clock was also behind the log's time, and so does the
resumption of suspended machines. The rule thus gives uploads a wrong time while every clock is right, in order to survive
a short fault that the deployment guide excludes. It was not kept.

**Rejected without a trial: let log time return if no image has the wrong time.** That covers only a cluster without
uploads. The record index, the archive's history check and earlier releases all rely on record times that never decrease,
and a write's deadline would become valid again.

**Test.** `test_upload_time_follows_corrected_clocks`, an expected failure.
