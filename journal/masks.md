# Masks and listing state

## Problem

A search reads both tiers at one log position R, but each node has applied some later position. If a
node used its current masks, a cold image that is replaced just after R would be in neither tier: the
cold node has masked it, and the hot node ignores the new copy because it follows R. So each row's
deleted and delisted flags must be readable as of any position of the last few seconds.

The cold tier has a budget of 36 bytes per row, of which the index takes about 34.

## Options

These were compared by arithmetic. Only the last was built.

| Option | Bytes per row | Cost |
|---|---|---|
| Mask position in each row | 8 | Exceeds the budget, and cannot hold a delisting followed by a relisting |
| Copy-on-write bitmap for each record | 0.25 | Each change copies a block and a page table, and each read pins a version |
| Make every node wait at R | 0.25 | Gateways read at different positions, and a slow read would stall the log |
| Current flags, plus an undo history | 0.5 | A lock for rows that changed recently |

A row has 4 bits: masked, delisted, and "has history" (one is spare). A reader locks only if the row
has history and the segment has some change after R. The second condition matters after a
100,000-product delisting, when 400,000 rows have history for 10 s: once R passes the last change,
none of them needs the lock.

History expires without waiting for readers. The node publishes the oldest readable position first,
and a read compares its position with that value again when it ends. A read that lost the race is
discarded. This needs no reader registration, and a stuck read cannot hold memory.

## Checkpoints

The first version had none: a loading segment replayed the log from the position of its build. That
is instant in every test and benchmark, because their segments are minutes old. The gap showed only
in reading the build planner, which lets a cold segment fall 128 million positions behind before it
rebuilds it. A restarted node would have read that much log once for each of its segments.

| Option | Verdict |
|---|---|
| Rebuild more often | Rewrites 2.7 GB per 16M-row segment to save 4 MB of flags |
| One shared replay for all of a node's segments | Divides the log reads by about 10; still unbounded in time |
| Local checkpoint only | Does not help a replacement node, which is when a replica is missing |
| Local and object store checkpoints | Chosen. Replay is about 250,000 positions at most |

Measured on a saturated 32-vCPU virtual machine, with four 750,000-row segments loading at once:
replaying about 840,000 positions took 15 to 18 s, and a restart with checkpoints took 1 to 3 s.

A checkpoint is an optimization and never the only copy, so any doubt about one means a full replay.
One hazard was found while designing it. After a forced log recovery, positions are reused for other
records, and a checkpoint from the lost suffix would make a node skip real deletes. So a checkpoint
stores its last record's time, and the node compares that with the log before using it.

Hot segments have no checkpoint. They must replay uploads anyway, and builders snapshot them often.

## Merchants and large products

Masking a merchant row by row took 0.28 s and 48 MB per 900,000 rows (measured in the design review),
and delisting and relisting a product of 100,000 images cost its row count each time.

| Option | Verdict |
|---|---|
| Set the row flags in bulk, with one history entry | Still reads the merchant's lookup pages, and a reader needs a way from a row to that entry |
| A map from the rows of recently changed large products | 4 to 8 B per such row, beyond the memory budget |
| Give each row an owner, and keep a second `RowStates` by owner | Built |

An owner is a merchant, or a product with at least 64 rows of one merchant. Its index replaces the
merchant class in the tag, so it costs at most 3 more bits. A change to an owner is constant work and
needs no read. Counts stay exact through the number of unmasked rows of each owner. A checkpoint folds
the owners' flags into the rows, so its format is unchanged and both releases read it.

A batch reads each lookup table once. A product whose rows belong to many merchants is still changed
row by row.

## Read errors

After a failed `io_uring_enter`, reads may still be in flight, and unsubmitted entries stay in the
ring. Destroying the ring would leave the kernel writing to freed buffers, and abandoning the buffers
would leak on every error. So the reader turns unsubmitted entries into no-ops, uses `pread` with a
second buffer set, and collects the pending completions before the ring's next use. Only device
errors, short reads and checksums mean corruption. A change retries any other failure, because it
cannot be skipped.
