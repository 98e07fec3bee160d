# Visibility rules: linear writes and a bitmap per search

Figures are measured once each with `visibility_benchmark`, as CPU time on 3 cores of a 32-vCPU AMD
EPYC virtual machine at load averages of 25 to 75. Two runs differed by up to a factor of two.

## The problem

0.1.0 copied and rebuilt a merchant's rule for each change, on the Raft loop. 200 changes of 1,000
regions took 5 s per process. A buyer list was a vector of shared leaves, so one approval on a list
of 3M copied 190 KB (calculated), and gateways and search nodes kept every version for seconds. A
state page exported a whole shard and trimmed it. A search paid a virtual call and a hash lookup for
each row that it had already scored.

## Storing the lists

A write's changes are folded per merchant and applied once to a persistent B+ tree, which also holds
the merchants and gives state pages a cursor by rank. A single approval takes 1 us on a short list
and 5 to 8 us on a list of 10M.

| 1M items onto 10M stored ones, ms | Log | Gateway | Search node |
|---|---|---|---|
| Approvals | 110 to 216 | 196 to 276 | 372 to 514 |
| Regions as `std::string`, differences from flattened leaves | 984 | 2,142 | 1,982 |
| Regions as four integers, differences by cursors | 550 | 532 | 835 |

The last two changes were measured together. Each edit copies a leaf, so the cost per item grows
with the list until every item has a leaf of its own. The leader therefore rejects a write that
would copy more than 25M buyers or 5M regions. A plain limit on regions per write was rejected:
1,000 merchants that each exclude 200 countries is a reasonable request.

## Keeping history

| Option | Verdict |
|---|---|
| Keep every version of the trees | My first plan. A write of 900 approvals for each of 1,000 merchants touches nearly every leaf, so each version retains all the lists: 22 GB for 50 such writes with an inverted index (calculated) |
| An immutable inverted index, rebuilt in the background, plus a list of changed merchants | Not built: the rebuild costs the whole state every few seconds |
| Candidates from an add-only index, each verified in the lists | Not built: 12 ms for a buyer whom 40,000 merchants approve (estimated) |
| The newest state, and each record's difference as XOR words | Chosen: 16 bytes per changed item |

A search node keeps sets of merchants: by mode, by region, and by approved and blocked buyer, as
32-bit words in one B-tree. A read copies five sets and undoes the differences after its position. A
large write releases the lock every 256 words, and readers undo the prefix that it has applied.

| Merchants | Random buyer | Buyer whom all approve | Inverted sets | Load |
|---|---|---|---|---|
| 40,000, with 1.1M approvals | 3.2 to 4.1 us | 5.8 to 7.3 us | 25 MB | 0.3 s |
| 1M, with 28M approvals | 45 to 64 us | 103 to 158 us | 600 MB | 7 to 8 s |

Regions are keyed by a 64-bit hash with a random seed. Interning them would be exact, but would keep
every name that was ever sent.

## Leaving the Raft loop

I expected 100 ms per write to be harmless. With 12 processes on 3 cores it was not.
`python -m bench.expensive_writes --scale 6 --rows 100000`, elections and slowest removal:

| Step | 12 writes of 800,000 approvals | 6 writes of 800,000 regions |
|---|---|---|
| Linear application | 2, 5.9 s | 3, 10.9 s |
| With [pacing](write-pacing.md) | 1, 3.2 s | 4, 3.5 s |
| Lists applied on another thread | 0, 1.3 s | 2, 7.7 s |
| Integer regions, and no copy into the queue | | 0, 5.1 s |

A command's outcome depends only on which merchants have a mode, so the state machine keeps that set
and queues the changes. It still has no thread: whoever needs the rules applies the queue. Parsing
the command and serializing its record remain on the loop. In the last row nine processes each spend
up to a second of CPU per write on 3 cores, which is most of the 5 s.

## Delisted products and idempotency keys

`log_memory_benchmark`, 4M items. Delisted IDs use the same tree with varint differences: 1.9 bytes
each if one in 50 sequential IDs is delisted, and 7.2 if IDs are random, against 10 to 20 in hash
shards (calculated). An insertion takes 3 to 5 us, which is slower than a hash table and harmless
at 60 per second.

A finished generation of keys is packed at 29 bytes per key, from 38. Truncating the hash would give
about 16, but a replica of 0.1.0 that installs such a snapshot would miss keys and decide differently.
