# H6: connections kept wrong or silent addresses

Found by an independent model tester.

**How it showed.** Nodes that exchanged IP addresses stayed connected to the wrong peers. Gateways kept using a hung
process after its host name had moved. A host's second address was never tried if the first dropped packets.

**Cause.** A name was resolved only for a new connection, and one timeout covered all of its addresses.

**Fix.** Every client connection resolves its host again every 3 s, and is replaced if its address is no longer listed.
Each address but the last gets 300 ms for the TCP handshake. Both are in `rpc::Connection`, so they cover every channel.

**Not changed.** A node listens only on the first address of its own name.

**Tests.** `HostLookupTest.OpenConnectionFollowsAChangedAddress` and `.SecondAddressIsUsedIfTheFirstIsSilent`.
**Cost.** At most one lookup per second for each host name and process.

**A first address that accepts**, found by another independent model tester. If it belonged to another node of the role,
or to a hung process, clients stayed there for good, and the status could be healthy. Only a failed TCP handshake had
moved on, and no client compared the server's name. Gateways and Raft now do. The process remembers which address of a
host failed or worked, and starts after or at it. A connection to a host with several addresses also fails if a call
times out after 3 s without any input. Clients of the log know only addresses. They move on if a replica's own member list
gives that address to another name, but never refuse it, because the list may be outdated.
Tests: `SecondAddressIsUsedIfTheFirstIsAnotherNode`, `SecondAddressIsUsedIfTheFirstStallsItsHandshake` and
`OpenConnectionLeavesAnAddressThatStopsResponding`. Cost: the calls in flight on the wrong address fail.

**Calls in flight**, found by the same tester. When a lookup no longer listed a connection's address, its calls failed, although
the address still worked. A name that alternated every 3 s made 19 of 55,504 answers partial. New calls now open a new connection,
and the pending ones finish on the old one: 0 of 51,120. A connection whose TCP handshake has not ended takes the new addresses.
Tests: `CallsInFlightOutlastAChangedAddressUntilItIsSilent` and `UnsentCallMovesToAChangedAddress`.
Cost: the old connection fails only after 3 s without input, so the pending calls on a hung process fail that much later.

**Regression**, found by an independent model tester. If the log leader's name moved and its old address dropped packets, writes stalled for up to 3.5 s: probes
succeeded on the new connection, so nothing resent the appends. A log client now fails the calls at an old address once one has waited 150 ms, and retries them.
In 36 such moves, the slowest write took 1.6 s, and 1.2 s in the three without an election. Test: `CallerCanFailTheCallsAtAnOldAddress`, for the channel only.
