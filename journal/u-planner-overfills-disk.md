# U: The planner overfills a disk with some ID sequences

Suspected from a unit test of earlier work.

**Verdict.** The planner does stage a file that exceeds a disk's free space: with 1 of 48 ID shifts, by 0.12% of the
disk. Only the test's model downloaded it. A real node checks the free space first and refuses the file. The real
effect was that of [H1](h1-blocked-jobs.md): nothing told the controller, so a job that all replicas refused hung.
Nodes now report the refusal, and the planner unloads, commits or cancels.

**Tests.** `SharedMachineTest.JobsFinishAlthoughADiskRefusesAStagedFile` uses the failing shift with nodes that
refuse, and requires a refusal. `FullColdDiskTest` shows that a real node refuses and reports.
