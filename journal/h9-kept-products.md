# H9: late deletions of a large merchant exhaust memory

Found by an independent model tester, on real processes. It needs hundreds of [late deletions](w21-late-deletion.md) that each keep
100,000 products, or ten times as many under the earlier limit of 10,000.

**Symptom.** After 1,100 of them, a log replica aborted at its next snapshot, and again after a restart. After 500, hot and cold nodes
held 479 and 435 MB with `node.memory_mb=256`.

**Cause.** The log's index keeps each list of kept products, and a snapshot block held 1,000 index blocks, which exceeded a frame's 1 GiB.
A search node retains the records of its last 32,768 positions, and such a deletion is one position.

**Fix.** A snapshot block holds 16 index blocks, which readers of every release accept. Test: `SnapshotBlocksStaySmall`.

**Open, not attempted.** The lists take 0.8 MB each: for good on a log replica (`KnownIssueKeptProductsStayInMemory`), and until later
writes displace them on a search node (`KnownIssueLateDeletionsAreRetainedBeyondTheMemoryLimit`).
