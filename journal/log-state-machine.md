# The log's state machine

Figures are measured on a 32-vCPU AMD EPYC (Zen 5) virtual machine with 125 GB, shared with other
load, unless they are marked as estimates. Options without figures were rejected by reasoning and
never built.

## Commands are stored, and readers want records

Raft stores commands. Whether a command becomes a record, at which positions, and which of its
images are flagged as delisted, depends on the state that it met. A builder that reads last month's
range cannot replay the log from the start to find out.

| Option | Why not, or at what cost |
|---|---|
| A second file of finished records on each replica | Doubles disk use and write traffic. Trimming the Raft log instead would leave a replaced replica without old records, and would need a second replication protocol. |
| A sidecar file of outcomes | Small, but it needs its own ordering against snapshots, torn-write handling and repair from peers. |
| The leader decides outcomes before proposing | Needs a speculative copy of the state, rolled back on each loss of leadership. |
| **A sparse index in the replicated state** | Chosen. It stays in memory: an estimated 150 bytes per MiB of log, plus 8 bytes per exception. |

Almost every command is accepted, and almost no image is delisted at upload. So the index keeps the
header state once per block and lists only the exceptions. Snapshots carry it, so checksums,
transfer and repair come from the replica library. The cost is that any read decodes a whole block,
and that a block is the unit of trimming. The first two trimming tests failed for that reason: they
wrote 420 KB and waited for a trim that needs 1 MiB.

Replaying 3.6M images in writes of 1,000, mostly from disk, ran at 2.5M positions/s with vectors and
5.9M without.

## Idempotency

Keeping every append for 24 hours would take an estimated 1.2 GB after one peak evening of
single-image uploads, although most appends only need protection from the client's own retries. So
there are two tables.

- A random request ID is remembered until the append's deadline, after which the log rejects the
  append anyway. Logged rejections are remembered too. Otherwise a delayed attempt could succeed
  after its caller was told that nothing changed.
- A user's key is kept in generations of at most an hour or 229,000 keys. Old generations are
  immutable, so a snapshot copies only the newest, and expiry frees a whole table at once.

A deadline on the gateway's wall clock would let one wrong clock reject all of that gateway's writes
or disable the deadline. The client instead adds a monotonic duration to the log time of its latest
response. Two cases remain:

- The log's clock jumps forward, and the append expires. The client renews the deadline only if that
  was the sole attempt. After a failover it reports an unknown outcome, because the first attempt
  may have been applied and forgotten.
- The log's clock stands still, after a majority of clocks jumped back. Then nothing expires by
  time, so a deadline also names an entry index, 1,000,000 ahead.

## Refusing uploads: a wrong first design

A repeat of an acknowledged key must get its first response, even while uploads are refused. The
first version achieved this by replicating a refused upload as a small command without its images.
Its test passed. Arithmetic during review showed the flaw: at an estimated 80 bytes each, 1,500
refusals a second would use up the 256 MB kept for deletes in about 35 minutes. Now the leader
confirms its leadership, looks the identity up and writes nothing. The test counts entries after 100
refusals. Since such a refusal is not remembered, the client reports an unknown outcome if it
follows an earlier attempt.

## Backup

A backup could hold a snapshot of the state and only the recent records. That is smaller, but the
restored replicas would lack the old log, and a second path would have to rebuild the state.
Replicating all records again derives the rules, the delisted set and the manifest with the ordinary
code. The price is restore time: 490 MB of log took 9.0 s with three replicas on one disk, since one
1 MiB batch is in flight at a time. Pipelining the batches was not tried.

Review also found that a forced recovery of replicas with empty disks would have opened a new log
over the old cluster's objects. Initialization now refuses a store that holds chunks or builds.
