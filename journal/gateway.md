# The gateway

Unless stated, figures are measured on a 32-vCPU AMD EPYC virtual machine at load average 70 to 190.

## Structure

A search runs on one thread from the first byte to the last. Each event loop has its own client
connections, node channels, node health, counters and copy of the cluster state, which it refreshes
when one atomic version changes. One timer per loop serves all reads, and a periodic sweep enforces
client timeouts. The decisions are in `src/roles/gateway/query`, which has no I/O.

- `min_score` is not sent in the first round. With it, a short result could mean "nothing is
  similar" or "few rows are visible", and only the second needs every partition.
- Each tier first widened from its own hits. `seeded-search.md` describes why they now share them.
- Merging never removes a copy of an image that both tiers return, so tests can see a handoff defect.
- simdjson's DOM parser gives no location for `NaN`, which Python's `json.dumps` emits. After a
  failure, a second pass with the On-Demand parser names the item and field.

## Roofline

A search with 1.2 to 1.6 node requests needs one receive and one send for the client and for each.

| Part | CPU, us | Source |
|---|---|---|
| Parse and validate a search | 2.2 | `gateway_benchmark` |
| Write 10 hits | 1.4 to 2.2 | `gateway_benchmark` |
| HTTP with JSON, saturated | 22 | research prototype |
| One RPC without TLS, saturated | 3.5 | research prototype |
| Floor per search | about 27 | extrapolated from the last two |
| Parse, validate and encode one uploaded image | 1.9 | `gateway_benchmark`; simdjson alone takes 1.6 |

Under `kestrel bench --search-rate 4000 --upload-rate 0 --change-scale 0` the gateway took 93 to 131 us
per search. The profile is flat: 46% kernel (23% in `sendto`), 9% allocator, 6% TLS, and no function
of ours above 1%. The gap to the floor follows the system calls and wakeups per search.

With 1,000-image batches at 15,000 images/s, two gateways took about 7 us per image, idle cost
included: a tenth of a core. That was not optimized further.

## Changes, each alone, three alternating runs

| Change | Before | After | Result |
|---|---|---|---|
| Write JSON through a cursor, and times without `fmt` (us per reply) | 4.9, 4.8, 4.4 | 2.2, 1.9, 1.4 | Kept |
| 4 loops to 2 (us per search) | 131, 118, 93 | 112, 83, 87 | Available as `gateway.threads` |
| 4 loops to 1 | 131, 118, 93 | 86, 75, 70 | Rejected: the starved thread left 17% to 37% of answers partial |
| Parse node replies into a reused message (2 loops) | 112, 83, 87 | 91, 80, 79 | Dropped: no gain at equal sends per search |
| Also pace loop iterations to 1 ms, to batch more | 91, 80, 79 | 100, 73, 75 | Dropped: within the noise |

A busier machine makes the gateway cheaper per search, because requests queue and share system
calls. That confounds every row but the first.

## Bugs

- **A TLS reconnect storm was metastable.** The fault tests found it. After a stall, clients timed out
  and reconnected; the request loops ran handshakes in arrival order, for clients that had already
  left; established connections slowed and reconnected too. Handshakes now run on their own threads,
  newest first, and skip closed peers. With a 3 s pause near the start of an 18 s run at 2,000
  searches/s over HTTPS, and a client that reconnects after each timeout, complete answers went from
  0, 0 and 0 of 36,000 to 32,136, 32,113 and 32,946.
- **Accepting on a request loop** took one connection per iteration. It has its own thread.
- **The schema test passed while testing little.** Schemathesis created an admin key, revoked the one
  that it used, and accepted 401 for the rest. The test now requires a 2xx from every operation.

## Known limit

`timeout_ms` starts when the gateway reads a request. A gateway that is short of CPU queues requests
in its sockets, up to one per connection, and does not shed them by age. `overload.md` describes the admission
control that came later.
