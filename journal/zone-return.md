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

## What remains

A search that has already waited half of its timeout for the catch-up starts without the probes. Six returns at 300 searches/s had 0, 28, 0, 0, 10 and 32 partial answers, all within 1.1 s of the last refusal.
Compilers shared the cores, and at 800 searches/s they caused hundreds of timeouts with and without the fix. So these runs give no factor.

## Tests

`ReturningGatewayAvoidsANodeThatHasNotCaughtUp`, and `test_gateway_that_reaches_the_log_again_answers_completely`, which failed two of three runs before the fix.
