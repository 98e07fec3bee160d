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
