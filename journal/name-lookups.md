# Slow name lookups

## Problem

With lookups of 5 s, glibc's delay when the first name server is down, no restarted node rejoined, and
no log line said why. The 2.5 s setup timeout included the lookup.

## Options

| Option | Outcome |
|---|---|
| Start the timeout after the lookup | Not enough, by reading. Asio resolves one name at a time per event loop, numeric addresses included, and the Raft transport opens a new channel after each 1.5 s timeout, so lookups would queue faster than they end |
| c-ares | Asynchronous, but bypasses `nsswitch.conf` |
| One `getaddrinfo` thread per host, and a cache that outlives channels | Chosen |

A connection uses the cached addresses at once and refreshes them, at most once a second. If the refreshed
list lacks the address in use, the connection is closed: that address may now belong to another node, whose
certificate would pass.

Two more cases of the same kind turned up afterwards. A temporary failure while resolving the node's own
listen address ended the process; it is now retried. Every operator command starts with an empty cache and
has timeouts of 2 to 5 s, so commands first wait for the lookups of a majority of the log replicas.

## Result

Measured once each with a delayed resolver (5 s per lookup, 3 cores, load average about 15): the
restarted leader was ready after 6 s, and so were all three replicas with a hot and a cold node restarted
together. Before, none rejoined within 60 s.

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Nodes

| Command | Effect |
|---|---|
| `kestrel node add NAME --role ROLE --address HOST:PORT` | Writes the node's configuration and certificate, and prints how to start it. The role `search` adds `NAME-hot`, and `NAME-cold` on the next port. For a log replica, waits until it is started and votes. If the command fails or is killed before that, the log drops the replica; run it again, or `remove` the node |
| `kestrel node drain NAME` | Moves the node's partitions, lets its builds finish, passes control to the standby, ends its log membership or drains a gateway. Returns when the node can be stopped. `--cancel` reverses it |
| `kestrel node remove NAME` | Drains the node, which may be dead, revokes its certificate and deletes its configuration. If the cluster has not recorded a dead node's certificate, its `tls/NAME.crt` must be present |
| `kestrel node replace OLD NEW --address HOST:PORT` | Adds `NEW` with the same role, waits until it is started and ready, and removes `OLD`. A log replica `OLD` loses its vote as soon as it is silent, so that `NEW` may restart meanwhile |
| `kestrel node wait NAME...` | Returns once the nodes serve |

For every command, the `NAME` of a `search` machine stands for both of its nodes.

`add` and `replace` need `tls/ca.key`, and accept `--machine`, `--zone` and `--data-dir`. The zone defaults to that of
`OLD`. The data directory defaults to `PARENT/NAME` where other nodes' have that form. Each command waits up
to `--timeout` seconds (3,600) and can be run again to continue. A drain is refused if it would leave
too few machines for `partition.replicas`, no node of the role, or no ready log majority.

Running nodes learn of changes from the log. After changing log replicas, also copy the
configuration file to every machine, because a starting node must reach one of the replicas in it, and
recovery uses it, and a running node that finds no leader reads the log's
addresses from it again. `add` refuses a name that the cluster has at another
address, and unsafe growth of the log.

Nodes cache the address of each host name, use it while name lookups are slow or fail, and look it up
again every 3 s. After a change, a connection stays in use until one to a new address is established, and its calls in flight
then finish unless it is silent for 3 s. A node logs `cannot reach address=...` with the reason and the IP addresses, every 30 s.

A node listens on every IP address of its host name that belongs to its machine, and logs them. On Debian and Ubuntu,
`/etc/hosts` often maps the machine's own name to 127.0.1.1, which other machines cannot reach. A log or search node
then refuses to start: remove that entry, or set `node.listen_address` to `0.0.0.0`.
