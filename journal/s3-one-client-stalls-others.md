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

Long numbers without an exponent, a lead from reading the code, took up to 380 ms per 8 MiB, against 85 ms for the densest
ordinary body. They are now shortened too, and no form that was tried takes over 90 ms. Test:
`TimeForLongNumbersWithoutAnExponentDoesNotGrowWithTheirMagnitude`.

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

**Second attempt.** From the flood's own address, 4 of 10 deletes still timed out. The gateway's only handshake thread was
saturated while both loops were idle, so each loop now has one. In four runs on a loaded machine, 1 of 198 deletes then
failed, against 14 of 35 in three runs before. Cost: handshakes can take half of a busy gateway's CPU time instead of a third.

A profile put 73% of that time in elliptic curve multiplication, on a host whose OpenSSL settings prefer P-384, at 35 times
the cost of X25519. Overriding the groups was rejected, because they are the operator's security policy.

**Open.** A larger flood still excludes clients of its own address, and no order of service prevents that. The API key
arrives only after the handshake, and until then a flood's connection can send the same bytes at the same times as a
client's. If more arrive than the gateway can complete, each therefore has the same chance of being dropped.
Test: `HandshakeFloodTest.KnownIssueDisplacesHandshakesOfItsOwnAddress`.
