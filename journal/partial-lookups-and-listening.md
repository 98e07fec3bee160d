# Partial name lookups, and the addresses on which a node listens

Found by a model review of release 0.4.0, on real processes with private hosts files.

## A lookup with one address family

**Symptom.** When lookups of dual-stack hosts returned only IPv4 for 15 s, 119 of 148 searches got 503, although no node had changed. glibc reports
such an answer as a success if the other query fails.

**Cause.** [Connections follow their host's address](h6-outdated-host-addresses.md), and left an unlisted one at once. Nodes listened only on their first address, so the new connections were refused.

| Option | Result |
|---|---|
| Keep a missing family's cached addresses | A host that really gave up IPv6 would keep its connections to a hung process there |
| Only listen on every address | Fails while the peer runs an earlier release, or if a name changes before its node moves |
| **Also keep a connection until its replacement has accepted its peer** | Chosen. 0 of 147 searches failed, measured with the same script |

The replacement starts at the lookup, not at the next call, and is tried again at every lookup. A node that starts during a partial answer would lack a
family for good, so its acceptor adds that family later. It adds no other address: a node whose name has moved must not take the port of its successor.

A gateway chose plain HTTP if its one address was loopback. With several addresses, that would have exposed plain HTTP on the others. It now serves HTTPS
unless all are loopback, and one that listens only on loopback adds none later.

**Cost.** A port that another program holds on any local address of the name now stops the start. A node without both families repeats the lookup of its own name every 3 s.

## A name that resolves to 127.0.1.1

**Symptom.** With Debian's usual `/etc/hosts`, each node listened on loopback, and the logs said only `Connection refused`.

| Option | Result |
|---|---|
| Listen on the wildcard address instead | Starts, but opens the port on public interfaces without being asked |
| Refuse whenever the cluster has several host names | Stops working clusters on one machine |
| **Refuse if another node's address does not belong to this machine** | Chosen. A node with `node.listen_address`, or whose name cannot be resolved, proves nothing and is skipped |

Gateways are not refused, because a proxy on their machine may be their only client. Nodes log the addresses that they bind, and a failed connection names those that it tried.

**Tests.** `HostLookupTest.ConnectionIsKeptUntilItsReplacementIsEstablished`, `.ServerListensOnEveryAddress` and `test_host_names.py`.
