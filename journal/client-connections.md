# The Python client behind forks, load balancers and proxies

Found by a model review of release 0.4.0.

## A fork during a write

**Symptom.** A write that had failed with a timeout could arrive later and undo a newer one, if another thread forked during it ([W1](w1-late-writes.md)).
**Cause.** `close()` resets a connection only when its last descriptor closes, and the child held one.

| Option | Result |
|---|---|
| Close the client's sockets in the child's fork hook | Portable, but urllib3 reveals a socket only after its handshakes, and a fork from C code runs no hook |
| Also reconnect if a fork overlapped the handshake | May never connect in a process that forks often |
| `shutdown()` | The kernel still sends the queued request |
| **`connect()` to `AF_UNSPEC`, through `ctypes`** | Chosen. Linux resets the connection and drops its queue, whoever holds it. No race, and the same for TLS |

It cannot run in `close()`: `http.client` also closes a connection whose reply it has yet to read.
**Limit.** Other systems keep the earlier behavior. Their default is `spawn`.
**Test.** `test_fork_during_a_failed_write_leaves_no_connection`, with a fork before the handshake and before the reply, with and without TLS.

## A reply before the end of the request

**Symptom.** A mock proxy with a full receive window replied 504 or half-closed, and could read the rest of the write 6 s after its error. Found by an independent test.
**Cause.** Neither a reply nor a FIN caused a reset, and a keep-alive connection returned to the pool with its send queue.
**Fix.** Every failure to read a reply resets the connection, and so does a reply while bytes are unacknowledged (`TIOCOUTQ`, on Linux). Both use a duplicate
of the descriptor, because `http.client` may have closed its own. Resetting after every error status was rejected: each 429 or 503 would cost an overloaded gateway a handshake.
**Test.** `test_write_does_not_arrive_after_an_early_reply`.

## Idle connections

**Symptom.** Behind a layer-4 load balancer that forgets idle connections before the gateway's 650 s, each first search raised `UnavailableError`.

**Fix.** The client and the gateway each send TCP keepalive probes after 30 s. That also helps with balancers that drop packets silently, and with other
clients. If a reused connection ends before its reply anyway, the client discards its idle connections and repeats a read once.
Repeating after any reset was rejected, because it would double the attempts on an overloaded gateway. Writes have their own retries.
**Tests.** `test_idle_connections.py`, with a mock of the balancer.

## Batch size

**Symptom.** The documented example got 413 from a default nginx, because float32 components were printed with 17 digits.

| Form | Bytes of 1,000 unit vectors | Encoding, measured, best of 5 |
|---|---|---|
| Double | 1,317,144 | 48 ms |
| Shortest float32, by NumPy | 757,703 | 72 ms |
| **Nine digits** | 836,089 | 47 ms |

Nine digits identify every float32, and fit 1 MiB with the longest IDs. Smaller batches were rejected, because a write of up to 1,000 items is promised to be atomic.
**Cost.** The body differs from that of release 0.4.0's client, so an upload cannot be resumed across the client's upgrade under its old idempotency key.
**Test.** `test_batch_of_unit_vectors_fits_the_default_limit_of_nginx`.
