# S4: a key delayed or outlived its revocation

Found by an independent model tester.

**An admin key's backlog** made its revocation time out, because manifest edits shared one FIFO queue.
`AdminQueue` now runs revocations first and lets keys take turns. An expired edit is dropped without a call to the log.
Test: `AdminQueueTest`.

**A revoked key kept reading** a 9 MB reply, because the key was checked only before the first byte. The server now
checks it before each part, and closes the connection. A gateway that cannot confirm its keys also ends the
replies of reads. Test: `test_revocation_ends_a_reply_in_progress`. Cost: one pass over the keys per 16 KiB.
