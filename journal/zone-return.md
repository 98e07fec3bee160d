# A zone that returns

## Problem

When a zone returned after 40 s [at 3B images](time-at-3b-cells.md), 113 searches were refused and 405 partial. `kestrel bench` ignores `/readyz`, so it used that zone's gateway throughout.

## Causes

We cut off one of three zones in network namespaces, with six search machines, and sent every search to its gateway. The first attempts showed nothing, because all connections
had failed together and so reconnected together. With the cuts a fraction of a second apart, one return gave 205 refusals and then 184 partial answers (measured).

1. **The refusals are correct.** They end when the gateway has reached the log and caught up.
2. **Search connections came up to 1 s later.** The kernel repeats a SYN after a second, and each connection has its own phase. Meanwhile the gateway was ready, and its partitions in other zones timed out.
3. **It trusted the lagging nodes of its own zone.** They had been as far as the gateway. Lag was the time since the gateway applied a record, so after it caught up, a node that lacked 40 s of records seemed to lag by milliseconds.

## Fix

A gateway that becomes ready after being stale repeats its start: it restarts pending TCP handshakes, probes every search node, and fails `/readyz` until they have answered, for at most 1 s.
Searches wait for that for up to half of their timeout. A node's lag now also counts the log time that it lacks, but only to lower its rank, because the log's clock can jump.

The wait without the restart still gave 294 and 224 partial answers in two of eight returns. A shorter connection timeout for every channel was not tried: it would fail handshakes on a slow network.

## Result

Partial answers in six returns at 300 searches/s, **measured** on six cores that compilers also used. In the last four, the zone's search nodes returned 3 s after its gateway.

| Run, in order | Each return | Sum |
|---|---|---|
| With the fix | 0, 28, 0, 0, 10, 32 | 70 |
| Before | 81, 12, 54, 4, 220, 147 | 518 |
| With the fix | 6, 0, 0, 0, 0, 6 | 12 |

A search that has already waited half of its timeout for the catch-up still starts without the probes. At 800 searches/s the cores were saturated, and
up to 500 answers of a return were partial even with the fix.

## Tests

`ReturningGatewayAvoidsANodeThatHasNotCaughtUp`, and `test_gateway_that_reaches_the_log_again_answers_completely`, which failed two of three runs before the fix.
