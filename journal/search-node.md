# The search node

Figures are measured on a 32-vCPU AMD EPYC virtual machine with a load average of 80 to 170 from
other work, on a local cluster of 4M images with 4 partitions per tier.

## Joining a segment to the live stream

A loaded segment is behind the log, and the node's other segments must stay current while it
catches up.

| Option | Verdict |
|---|---|
| Rewind the node's follower | Stalls every served segment |
| One follower per segment | Multiplies the log's fan-out, and a read must wait on each segment separately |
| Buffer live records for each loading segment | Unbounded during a slow replay |
| Replay from the log, then from a shared window of recent records | Chosen |

The window holds 32,768 positions. A segment takes the writer's lock only for its last 1,000.
[Batches](write-pacing.md) later replaced that rule.

## Threads

A prototype measured 3.5 us per saturated call with the handler on the I/O thread, and 10.5 us with
a worker thread. So a hot search runs on its connection's thread. Two cases need more:

- Few connections. A thread that has run searches for 2 ms without a 200 us gap passes the next ones
  to a pool. At 2,000 searches/s, 97 of 12,006 reads were queued.
- Expensive reads. Counts, listings and filtered searches have their own pool. A buyer who sees few
  merchants cannot be recognized from the request, so an inline search that exceeds 4 ms restarts in
  that pool. Preemption triggers this too: 25 of those 12,006 reads restarted.

In a profile at that rate, `execute_read` was the largest function of the node itself, at 0.4% of a
hot node's CPU. The non-index costs were the kernel (20% hot, 39% cold), TLS (5 to 6%) and
visibility lookups (7% hot, 16% cold). Nothing in the node's own read path was worth tuning.

## Overload

The first version had bounded FIFO queues and dropped reads whose deadline had passed. That seemed
sufficient, and was not. With both cold nodes confined to one CPU and 4,000 searches/s offered, the
queue delay rose to the timeout. Each read started with a few milliseconds left, read pages, and
timed out.

| Version | Complete answers of about 24,000 in 6 s |
|---|---|
| Drop expired reads only | 85 (one run) |
| Also shed | 6,571 and 2,829 |

The node now sheds a read that has waited a quarter of its timeout, but only after the queue has
been slow for 250 ms. Shedding at once would turn a 200 ms disk stall, which the timeout absorbs,
into partial answers.

## Bulk listing changes

A cold segment finds a product's rows with one disk read. The log accepts 1,000 delistings in 8 ms,
and a cold node needed about 21 ms to apply them. Beside 2,000 searches/s, delisting and relisting
100,000 products put both replicas over 2 s behind, and cold answers were partial for at least 8 s.

Merging consecutive records does not help, because uploads lie between them. Records of 64 or more
items are now applied to all segments in parallel. In six runs each, not alternated, the lag after
the last acknowledgement was 1.1 to 3.4 s before and 0.2 to 2.5 s after. But the total time was 2.3
to 5.3 s against 2.8 to 5.4 s, so the gain is within this machine's noise.

The disk reads remain. The complete fix is not built: keep unresolved product IDs in memory, filter
hits by them, and resolve them to rows in the background.

## Full memory

A full hot node stops appending, keeps masking, and reports later positions as not covered. The
handoff that relieves it must load a new snapshot, which needs memory. So a snapshot that does not
fit displaces the one that it replaces, at the cost of partial answers until the commit.

## Bugs

| Bug | How it was found |
|---|---|
| Displacement matched equal partition IDs only, so the children of a split never fit and the node stayed full forever | By reading the code, and independently by an integration test |
| A file that matched its checksum but could not be opened was downloaded again forever. The node now requests a rebuild | Reopening a cluster after a format change |
| A hot node had 481 MB resident for a 213 MB index: glibc kept 16 MB download buffers in each thread's arena. The mmap threshold is now fixed | `/proc/PID/smaps` |
