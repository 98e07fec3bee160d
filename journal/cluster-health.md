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

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Health

`kestrel status`, `/v1/status`, the console and the metrics list the same problems. The cluster is
healthy if there is none. A node is expected from the time that it is configured or first reports
until `kestrel node remove`.

| Code | Meaning |
|---|---|
| `role_unavailable` | A role has no ready node |
| `partition_unavailable` | A partition has no ready replica |
| `store_error` | Nodes cannot use the object store. Each checks it every 5 s. An error of an operation stays for 5 minutes, or until one of its kind succeeds. A request that is being retried counts after 5 s without such a success, and a blocked file operation after 20 s. Search nodes only log their optional writes |
| `corruption` | A stored segment or archive chunk is missing or damaged, or a log entry is corrupt without a copy |
| `clock_step` | The log nodes' clocks are more than a day ahead of log time, as after long downtime. Correct them, or run `kestrel accept-time` |
| `descriptor_limit` | A node's limit of open files has made it refuse connections in the last 10 s |
| `build_failing` | A build task failed and has not succeeded since, or a job is blocked. The message then names the resource and the remedy |
| `node_not_ready` | A node is silent, stalled, closed to every gateway, starting, recovering or refused, or a log node does not vote. An exited process is silent at once, and an unreachable one after 3 s |
| `replicas_missing` | A partition has fewer than `partition.replicas` ready replicas |
| `zone_imbalance` | Some node has a zone, and the loss of one would stop the log, lose a partition, or leave no gateway or controller |

An unfinished bulk import is listed under the jobs, not the problems, also if its command was killed.
Answers are partial until it is resumed or aborted.

If the log has no leader, `kestrel status`, the console and the metrics give each replica's state and
the replicas that recovery waits for.
