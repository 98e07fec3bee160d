# Bounding floods of writes, and small writes on huge owners

Figures are measured on a local cluster of 12 processes, pinned to 3 cores of a 32-vCPU AMD EPYC
virtual machine at load averages of 50 to 110 from other work, once each unless several are given.
"Removal" is the slowest time from another client's delete to a complete answer without the image.

## Floods of removals

The first pacer admitted a removal after 2.5 s whatever the backlog, at once if its queue was full,
and always if it had at most 10 IDs. So the backlog had no bound (from reading the code). A bound
needs a refusal: an acknowledged removal that nodes apply late is worse than a 429. There are now three
priorities with limits of 1, 1.5 and 2 windows. A write is charged at most the minimum window, so
it cannot use the next priority's share.

Simulated in `write_pacer_test.cc`: 1,500 clients that delete 1,000 IDs each, or 500 that delete 10,
keep a node of 20,000 items per second within 1.5 s. Two of my first choices failed these tests:

- Promoting large removals after 0.5 s starved small uploads (33 admitted, expected over 50). It is 1.5 s.
- A full queue refused the newcomer, so a flood of 1,000-ID writes shut out a 100-ID one. It now
  refuses its largest write, and uploads have a separate allowance.

Measured with `python -m bench.expensive_writes delistings image_deletes --scale 100 --clients 400
--seconds 12`: 13.5M delistings gave 0 of 49 incomplete searches and a removal of 1.1 s, and 15.7M
image deletes 1 of 77 and 1.3 s. Nearly all IDs were unknown and no write was refused, so only the
simulation reaches the refusal of removals.

## Toggles of a huge product

Each delisting or relisting costs 24 bytes of history per row for 10 s.

| Option | Verdict |
|---|---|
| Coalesce opposite changes in a batch | Rejected: a read at a position between them would be wrong |
| Listing state per product in the hot index | My first plan, not built. Cold has it, and it is no bound: 63 rows for each of 1,000 merchants, or a file of format 1, still change row by row |
| A token bucket priced by an estimate | Rejected: the leader does not know a product's rows |
| Feedback alone | Rejected: thousands of toggles fit between two heartbeats |
| Feedback, and at most four unapplied toggles | Chosen. It needs nothing from an index but a counter |

Only a repeated relisting waits. Without one, a row changes at most three times in 10 s. The price is
about 80 repeated relistings per second for the whole cluster. A repeated delisting is skipped: the
hot index remembers it, and a cold segment now does so within a batch.

`python -m bench.expensive_writes.large_owners`, a product of 100,000 images, 32 clients, 12 s:

| Burst | Accepted, refused | Incomplete searches | Removal | Peak MB of the node |
|---|---|---|---|---|
| Toggles, cold | 938, 0 | 0 of 75 | 0.12 s | 96 |
| Toggles, hot | 178, 127 | 0 of 94 | 0.11 s | 143, from 87 |
| Repeated delistings, cold | 14,083, 0 | 0 of 58 | 0.21 s | 96 |
| Repeated delistings, hot | 16,695, 0 | 0 of 57 | 0.25 s | 146 |

Before the change, and with the first hot index, 800 such hot toggles took a node to 1,298 MB. 111 of
139 searches were incomplete, and a removal took 8.65 s.

## Merchant deletes

A hot partition holds up to 16M rows, and one merchant can own them all. An entry and a hash insertion
per row would take 6 s there (extrapolated). A mask of 1,024 or more rows is now one sorted list and
the row's spare flag bit. The same command, with `--rows`:

| Rows of the merchant | Cold | Hot, an entry per row | Hot, one list |
|---|---|---|---|
| 1M | 0.09 s | 0.55 s, 50 MB more | |
| 4M | 0.16 s | 1.53 s, 297 MB more | 0.13 s, 18 MB more |

A listing change of a product of millions of images still costs an entry per row in the hot tier.

## Regions

Rule changes have their own window, in which gateways count. In a shared window, cheap writes would
make room for dozens of bulk edits. Gateways do not count in the main one: they report only every
0.5 s, which would limit uploads to 8,000 per second.

`python -m bench.expensive_writes regions_of_one_merchant --rows 100000`, 32 clients:

| Limits: regions per write, rewritten | Writes | Incomplete searches | Removal | 503 |
|---|---|---|---|---|
| None, 5M (before) | 6 of 800,000 | 17 of 166 | 5.06 s | |
| 250,000, 5M | 18, onto a list that grows to 4M | 8 of 275, 2 of 513 | 2.9 s, 3.3 s | 5, 1 |
| The same, and bulk edits wait at most 1.5 s | 18 | 33 of 410 | 5.9 s | 0 |
| 250,000, 1M | 20, onto a list of up to 1M | 0 of 220, 4 of 239, 2 of 263 | 1.1 s, 2.1 s, 1.7 s | 0, 1, 0 |

I expected the limit per write to suffice. It did not, because each write still rewrote the whole
list in nine processes. 250,000 lets 1,000 merchants each exclude every country. The 503 that I examined was a
write that waited and then did not commit within the gateway's 4 s.

0.1.0 accepted a write of 800,000 regions into its log, answered 503, and was still stalled 6 s
later, when I killed it. The new code opened that cluster in 4.2 s with all 795,286 distinct regions,
for 2.4 s of CPU in a log replica and under 0.8 s in each other node.

## Cold lag

`python -m bench.expensive_writes.handoff` moves 1M rows into 108 cold partitions of 1M rows in total,
during about 1,700 written items per second. The largest cold lag was 759 positions, 0 of 126
searches were incomplete, and the slowest removal took 0.15 s. The rows repeat 5,000 vectors and the
builds took seconds, so new segments had far less to replay than after a production handoff.

The [lag experiment](write-pacing.md) with 400 cold partitions does not hang. Its import builds about six
partitions per second on 3 cores, so the run takes 99 s, of which 20 are the measurement. That setup is
the likely cause of the earlier timeouts. The result is a lag of 588 positions and no partial answer.

## The integration tests

`test_expensive_writes.py` passed 4 of 4 runs in its final form, with 2 workers on 3 busy cores. It was
not run with 8 workers on a quiet machine. A burst now ends after 200 s, before the observer's 1,000
images run out. The smallest margin is in the paused-tier test: a node stops counting after 1.25 s of
silence and an upload waits 1.5 s. The leader tests capacity before the timeout, so a late timer does
no harm; only a heartbeat that arrives 250 ms after the pause would.

## Retries

Release 0.2.0 never finished 300 retried relistings with a client timeout of 2 s: 280 were unacknowledged
after 60 s on an idle cluster. Four causes added up.

| Cause | Change |
|---|---|
| Any request that named a product made its next relisting a toggle, so every retry was one, and refused attempts renewed the mark | A toggle needs an admitted relisting and an admitted delisting after it |
| Four unapplied toggles were a limit for the whole cluster | The limit is per product. First relistings were never limited, so the bound on history is the same |
| The leader paced before it looked up the idempotency key | A write that would wait is looked up first, and a retry joins an attempt that still waits |
| Under overload, first-in-first-out admits only writes that have waited the whole 1.5 or 2.5 s, whose clients have left | After a refusal, the newest of equal size goes first for 3 s |

Looking up every write first was rejected without a measurement: the table belongs to the consensus
thread, and a lookup reads up to 280 generations. Merging identical writes without a key was rejected
because two clients would get one position.
