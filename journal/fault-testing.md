# Testing the promises from outside

## Problem

The promises concern what clients see while nodes fail. A test of them must not share the server's
assumptions, must work beside 300 million images that it did not write, and must be able to fail.
The checker was written from the requirements and `docs/api.md`, without reading the
server's implementation, and before the server first ran.

## Design

| Question | Options | Choice |
|---|---|---|
| How to order concurrent writes | A linearizability search; one writer per key; the log positions in acknowledgements | Positions. The check is one pass, and the positions are themselves checked for reuse and real-time order, so they are not simply trusted |
| Writes that time out | Keep both outcomes possible; retry under the idempotency key | Retry. With two outcomes per timeout, a long run allows almost anything. An unresolved write fails the run |
| How to prove that an image is missing from an approximate search | Own-vector searches; a filter that leaves fewer images than `limit` | Both. A merchant has at most 50 images, so a filtered search with `limit` 100 has one right answer. Own-vector misses are only counted |
| Whether to trust `as_of_position` | Judge by the stated position; judge by the client's clock | Both. The position gives an exact expected answer. The clock catches a server that states an old position or lies about it |
| How to see a tier overlap | Duplicate hits; per-tier counts | Both, since a gateway that deduplicated hits would hide the first |
| Power loss on one machine | `SIGKILL`; an ext4 volume shut down without a flush | The volume. `SIGKILL` keeps the page cache, so it cannot expose a missing `fsync` |

## Bugs found in the system

None lost a write or showed a removed or hidden item.

| Bug | Found by | Cause and fix |
|---|---|---|
| After any stall of a second, HTTPS gateways stayed overloaded for minutes with no fault active: 730 new connections/s, 85% of CPU in libcrypto, 1,542 sockets in CLOSE-WAIT. 10 of 11 load tests failed | The first fault tests under peak load. Loopback tests use plain HTTP and had all passed | Clients that time out reconnect, handshakes delayed the requests of other clients, and those timed out too. Handshakes now run on their own threads, newest first, and skip clients that have left. The load generator also caps its handshakes |
| New connections to a busy gateway timed out while established ones worked | The same tests: no freshness probe ever found its image. The fix had already landed independently | Accepting now has its own thread |
| A hot node with full memory never recovered, even after a handoff had moved all its rows | `test_hot_nodes_that_run_out_of_memory_...`, written from a sentence of the design | The node gives up an old snapshot to load its replacement, but did not recognize the children of a split as one. With that fixed, children built before the handoff did not fit either, so the controller now restarts such a job |
| A gateway that had just started gave partial answers, in 3 of 5 rolling restarts | `test_membership.py` on a busy machine. The first failure was wrongly put down to that load alone. A second guess, growth of the descriptor table, measured only 20 to 30 ms per doubling | Its first searches waited for the TLS handshakes with search nodes. `/readyz` now waits for those: the first search took a median of 86 ms before and 2 ms after (25 starts each). That alone did not help clients that ignore `/readyz`, so the port now opens late too: 9 of 9 runs passed |
| Recall 0.913 after the 5,000 nearest products were delisted | `test_filtered_search.py` | The survivors form a shell with score gaps near 0.0001. Exact search over 8-bit rows gave 0.916, so the graph was not at fault. Both tiers now store two more bits per axis |
| Recall 0.941 after splits, on data of intrinsic dimension 10 (ceiling 0.99) | `test_splits.py`, with vectors unlike the reference generator's | The routing margin was a constant fitted to that generator. It is now calibrated on each training sample |
| A builder peaked at 564 MB with a budget of 512 MB, on 200,000 rows | Five rebuilds in a row, a scenario from a public DiskANN report | glibc kept freed blocks in each thread's arena. A fixed mmap threshold cut idle memory from 578 to 52 MB |
| `kestrel node add --role` was rejected as an unknown option | `test_membership.py` | The option was not registered |
| `kestrel bench` reported 4 to 75 deleted images as shown, in runs where the checker found none | Two checkers disagreeing in the campaign | The benchmark's model was wrong. Under faults a delete can overtake the retried upload of its image (positions 65,763 and 68,671), which then rightly exists |
| A search by image ID can state an `as_of_position` at which the query image is hidden | The checker, 2 answers in one run | The image is resolved by an earlier read, within the same 4 s bound. This breaks no promise, so `docs/api.md` now says so, and the checker holds the query image to the time bound only |

## Bugs found in the tests

The broken builds were the most useful test of the tests. The first version of the scenario caught
only some of them:

- **Acknowledgement before quorum** was caught in one run of two by partitioning the leader. The
  leader resigns after 800 ms, and few writes reach it in that time. Pausing the followers, then
  erasing the leader and restarting everything, gives over 30 lost writes in each run.
- **Watermark too low**, first form: the node noticed that it lacked the range and answered
  `partial`, which is correct. Second form: the changed function was not used by the hot tier.
  Besides, the overlap exists only from the commit to the next hot snapshot, so the scenario now
  holds each handoff in that state for a second.
- **No freshness check** showed no removed item while the isolated gateway could reach no search
  node either. It is now isolated together with a hot and a cold node.

Others: a volume came back with I/O errors after a power loss, probably because another
mount namespace held a copy of the mount and `mount` reattached the stopped file system; the harness
now waits for the loop device's release. Tests that searched right after a write, without
`min_log_position`, failed at once, because reads are not monotonic within the 4 s bound.
`docs/guarantees.md` now says so.

Two test changes had a second reader, who accepted both because they match the documented 4 s bound:
holding a query image to the time bound, and waiting for that bound in the setup of search tests.

## Campaigns

[release-0.1.0.md](release-0.1.0.md#fault-campaigns) has the totals: 703 faults and 258 handoffs at 2,000 searches/s and 1,500
images/s, with no violation from either checker. Each run began with 100,000 images on 3 hot and 3
cold nodes, so it exercises many splits and handoffs but no large segment.

| Seed | Minutes | Benchmark searches: complete / partial / refused / no answer | Checker: exhaustive searches, hits, counts |
|---|---|---|---|
| 1 | 20 | 91.6% / 2.4% / 3.3% / 2.7% | 44,959, 320,267, 4,931 |
| 2 | 9 | 84.2% / 6.0% / 7.1% / 2.7% | 21,164, 151,781, 2,341 |
| 3 | 4 | 87.7% / 1.0% / 2.2% / 9.1% | 9,700, 64,788, 1,051 |

These shares are no availability figure: a fault is active most of the time, and some stop a whole
role or every node. Seed 1 ran before the controller's memory fix and the gateway's start-up fix,
seed 2 between them, and seed 3 after both.

What the campaigns do not show:

- The 400 ms bound. 69 of the checker's 153,040 searches were answered later. Gateways are among the
  paused nodes, and the machine was overloaded, so the campaign counts these without failing.
  `test_coverage.py` asserts the bound with a stopped tier.
- The freshness tail. With seed 3, at least one probe was not found within its 10 s of polling. The
  final read-back found every image.
- Exact tier counts, since the benchmark writes too. The tests in `test_handoff.py` and
  `test_targeted_faults.py` check them without it.

## Single faults, and tests on a busy machine

One run of `tests.faults.availability --images 100000 --pause 8`, at a load average near 140:

| Fault | Result |
|---|---|
| One cold or hot node paused | Every answer complete; 0.4% and 0.6% extra attempts. Hot p99 of 350 and 51 ms missed the limit of 50 ms |
| Cold tier paused, cold searches quadrupled | Missed: the slowest answer took 2.6 s, counted from its scheduled time. The benchmark needs about 480 more connections at once here, and its own wait for them is included. Answers were complete within a second of resuming |
| Leader killed, paused, cut off | Slowest write 0.66, 0.75 and 1.06 s; no search refused |

The 352 Python tests took 6 minutes on 7 workers, at a load average of 70 to 130. In one earlier run
near 150, the healthy-cluster test failed with 22 answers later than 400 ms. The gateway had spent at
most 53 ms on each of them. The bound stays as it is.
