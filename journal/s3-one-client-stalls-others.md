# S3: one client stalled all others

Found by an independent model tester.

**A malformed 8 MiB body** blocked an event loop for seconds, because the search for the invalid token
formatted a path and ran a parser for each of 4M values. It now formats only the invalid token's path, and
stops after 100,000 values. Any body of 2 MiB or more also pauses its key's class for as long as it took to
parse, so that a series of them leaves the loop half of its time. One such parse still delays the loop's other
requests by its own duration. Test: `JsonReaderTest`; the pause has none.

**Long subnormal numbers** made one such parse take 4 s, as a later model tester showed: simdjson converts a number of
over 19 digits by repeated decimal shifts. The reader now first replaces those that have an exponent with the shortest form
of the same double. Another key's slowest search then took 0.55 s on a loaded machine. Cost: two `memchr` passes over each
body. Test: `JsonReaderTest.TimeForLongNumbersDoesNotGrowWithTheirExponent`.

**Chosen product IDs** shared one hash bucket, so four delistings stalled every hot node for 14 s. The
tables of image, product, merchant and category IDs, and of vectors, now use a random seed per process.
Snapshots keep the unseeded form, and are rehashed when they are written and loaded. A snapshot of the golden
file's rows was byte-identical after the change. Cost: 0.37 s of CPU per million rows at a load that took 0.96 s
in all, and 0.5 s per million in a build, on a loaded machine. Test: `CollidingIdsTest`.

**TLS handshakes without a key** displaced those of removals, because the oldest pending handshake was
dropped. Source addresses now take turns, and the one with the most handshakes loses its oldest. Handshakes
that have not started are limited by descriptors rather than by the memory of a TLS session. Beside 3,000
reconnecting clients, 0 of 281 deletes from another address failed. Test:
`HandshakeFloodTest.DisplacesNoHandshakeOfAnotherAddress`.

**Open.** From the flood's own address, 4 of 10 deletes still timed out. The gateway completed about 165
handshakes per second on that machine, so 3,000 need 18 s in any order. Before the handshake, nothing tells
two clients of one address apart. Test: `HandshakeFloodTest.KnownIssueDisplacesHandshakesOfItsOwnAddress`.
