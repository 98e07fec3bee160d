# H6: connections kept wrong or silent addresses

Found by an independent model tester.

**How it showed.** Nodes that exchanged IP addresses stayed connected to the wrong peers. Gateways kept using a hung
process after its host name had moved. A host's second address was never tried if the first dropped packets.

**Cause.** A name was resolved only for a new connection, and one timeout covered all of its addresses.

**Fix.** Every client connection resolves its host again every 3 s, and fails if its address is no longer listed.
Each address but the last gets 300 ms for the TCP handshake. Both are in `rpc::Connection`, so they cover every channel.

**Not changed.** A client does not compare the server's name with an expected one, because several callers know only an
address. A node listens only on the first address of its own name.

**Tests.** `HostLookupTest.OpenConnectionFollowsAChangedAddress` and `.SecondAddressIsUsedIfTheFirstIsSilent`.
**Cost.** At most one lookup per second for each host name and process.
