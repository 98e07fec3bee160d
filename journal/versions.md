# Versions for change feeds

With 5% of a queue's events reordered and 10% redelivered, 28 of 300 products ended in the wrong state.
Idempotency keys stop repeats, but not an old event that follows a new one. Only the log's state machine
sees every write in order, so it decides. The budget was 1 GB per replica for 7 days of 5M writes: 28 B each.

## The table

| Option | Verdict |
|---|---|
| A hash table | Rejected by calculation: 25 to 57 B per slot in use, a rehash of 35M entries on the consensus thread, and no cheap snapshot |
| Generations, as for idempotency keys | Rejected by calculation: a new product is looked up in 170 generations, for each of 1,000 items, and a product that changes often is stored many times |
| Hash shards of sorted arrays | Rejected: clients choose the IDs, so one could fill a single shard |
| The persistent B+ tree of the delisted set, with entries of 18 B | Chosen. It existed, and a snapshot is one pointer |

Measured once with `log_memory_benchmark` on a 32-vCPU AMD EPYC virtual machine at a load average of 50.
It makes ten days of 5M writes, each for a new product, which leaves 35,416,666 versions:

| IDs | Bytes in use per version | Heap | CPU per write |
|---|---|---|---|
| Sequential | 19.2 | 740 MB | 3.2 us |
| Random | 19.0 | 715 MB | 10.9 us |

I had guessed 3 us for random IDs too, and did not profile the difference. It is 11 ms for the largest
write. A write without versions adds one clamped subtraction and two tests of an empty list.

## Expiry

Freeing an hour's 208,000 scattered entries at once would stall consensus. Each entry has its hour, and the
table counts entries by hour, so an entry is absent from the moment that it expires. Each write then frees the
expired ones among 64 entries. Replicas may differ in what they have freed, but never in an outcome.

The table's clock is the sum of the log's time steps, each capped at 30 minutes. A wrong clock or an outage
therefore forgets nothing early. A restore replays the times of the records in the same way.

## Decisions

| Question | Answer and reason |
|---|---|
| Where do backups get versions? | Records carry them. A separate copy of the table would need a position that matches the backup's |
| Do stale items reach the nodes? | No. The record omits them, so no consumer of the log changed |
| `log_position` if all are stale | The current one, so that a read with it sees the write that won |
| A retry with an idempotency key | Must return the first `stale_ids`: judged again, its applied items would be stale. Keys store them |
| A full table | Refuses uploads first. Otherwise the busiest kind of write would block versioned removals |
| Versions of imported rows | At first none; see below |

## Versions in exports

"A feed that starts before the snapshot delivers the newest event of everything that it touches" was wrong for a queue
that redelivers. If version 7 is delivered before the export and version 6 again after it, the new cluster applies 6 for good.
An integration test relisted 1,000 of 1,000 delisted products that way. Exports now hold the versions.

| Question | Answer and reason |
|---|---|
| The higher of the imported and the stored version? | The stored one. A write with version 3 has beaten the import's state, so storing 7 would refuse the event that repairs it. A feed that may never deliver 7 again must therefore wait for the commit |
| Send them after the commit? | No. The cluster commits without the command, which would leave a catalog without its versions |
| Apply them before it? | No. After an abort they would refuse events whose state was never imported. They are staged like delistings |
| Restart their 7 days? | No. 35M imported versions and the next two days of a feed would fill the table, so they keep their age |

Not measured: the time and memory for 35M versions. The 60 B per version in the manual are calculated.
