# Handoffs that cost what they move

## Problem

At a billion images, a handoff of 5 million was still in its first task after 7 minutes. One builder
opened every import file for every hot partition. After it, every hot partition would have been
rewritten, and each cold partition's second segment rebuilt.

## Changes

The figures are calculated for 5 million of 750 million hot rows, with 62 hot and 188 cold partitions.

| Change | Before | After |
|---|---|---|
| A hot partition has its own row files in position order, even after an import, and the reader stops at the first one that is too new | 355,000 or more requests | About 500 requests, and 2.9 GB |
| Hot partitions are divided among shuffle tasks. The watermark is the lowest of theirs | One builder | Up to 10 |
| An eviction waits until it frees 1/32 of its partition, or the headroom is in use | About 700 GB of store traffic | None |
| A handoff merges a cold segment only if it has at most 16 times the newer rows | Up to 280 million rows built | Amortized; none merged in most small handoffs |

The deferred eviction is a trade, not a faster eviction: the handed-off rows, at most 3% of the
positions, stay in memory until the next snapshot. Eviction in place and incremental snapshots were
not built, so a weekly handoff still rewrites the hot tier. Each build also still replays the log's
IDs by itself.

[eviction.md](eviction.md) replaces that trade.

Only a single shuffle task can replace a damaged row file from the log, because the log has the rows
of all partitions. A divided shuffle that fails twice is therefore repeated as one task.

Measured once with `kestrel local` on 4 cores of a shared AMD EPYC (Zen 5) virtual machine, at a load
average of 78: 8,000 of 1.2 million hot rows in 5 partitions, until no build was pending. The new
figures have no eviction, and the hot index changed between the versions too. Each partition is one
row file at this size, so the shuffle still reads all of it.

| | 0.1.0 | Now |
|---|---|---|
| Time | 14.1 s | 0.75 s |
| Builder CPU | 17.0 s | 0.65 s |
| Builder reads, writes | 946 MB, 698 MB | 217 MB, 6 MB |

## Rewrites that fall due together

All partitions age at one rate, so all cold rewrites became due at once, and a handoff waited for
every one. Thresholds are now scaled by 0.5 to 1.5, by a hash of the partition ID. A requested
handoff also removes the queued cold rewrites. It keeps the oldest, splits and repairs, or continuous
handoffs would starve them. In the planner's test, a handoff after a rebuild request waits for one
cold partition instead of all.

## Identical vectors

Routing cannot divide identical vectors, and a partition with more of them than a builder could hold
stopped snapshots and handoffs. A cold build now divides such rows by position into several segments.
A hot partition must be one snapshot, so a build that fails for memory requests a handoff of half the
hot positions, until the rest fits. An import with such a hot partition still cannot commit.

## A test failure

`test_handoffs_rebuilds_and_splits_keep_every_promise` failed once, at a load average above 100, with
3 partial answers of 1,969 against a bound of 0.1%, and no other violation. All three were cold
timeouts within 40 ms of each other, while every write in flight also took 0.5 s. That points to a
stall of the shared disk. The test was not changed.
