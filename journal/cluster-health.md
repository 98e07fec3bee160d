# Which nodes a cluster should have

Status listed the log leader's heartbeats, which a new leader starts without. Dead controllers and
builders therefore vanished, and the console, which computed "healthy" itself from that list, agreed.

| Source of the expected members | Failure |
|---|---|
| The gateway's `cluster.toml` | Read once: misses added nodes, keeps removed ones |
| Heartbeats replicated through the log | Two writes per node and second for a list that rarely changes |
| A manifest list written by the controller | Empty if no controller has run since the upgrade, or a node never started |

The choice is the union of the file, the manifest's list, the log's members and the heartbeats, less the
members that `node remove` marked. `assess_health` computes it once for HTTP, the CLI and metrics, and
the console only prints the result. A role without a ready node is a problem even if nothing lists one.

Without a leader a gateway cannot confirm API keys, so `/v1/status` is of little use then. The survey of
the replicas goes to `/metrics`, which needs no key, and the console reads it there.

## Several machines at `init`

Counting distinct host strings would refuse clusters on 127.0.0.1, 127.0.0.2, ... or on several names of
one machine, which work. `init` instead resolves each host and tries to bind it, and only when the store
is relative or an address is loopback.
