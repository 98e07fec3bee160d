# W1: a write that its client gave up applied later

Found by independent model testers.

**How it showed.** Uploads, relistings, rule changes and key requests that timed out on a paused
gateway applied when it resumed, up to 25 minutes later, and undid acknowledged removals. While log
time stood still after a clock step, a write that the network delayed did the same, even with a
revoked key.

**Cause.** The gateway started a write's deadline when it parsed the request. The log compared that
deadline only with log time, which can stand still.

**Fix.**

- Before each read, the HTTP server asks the kernel for the age of the socket's input (`TCP_INFO`),
  and adds up the time for which a request had unread bytes. A change must reach the log within 5 s
  of its arrival. One whose client has disconnected is not started.
- The kernel knows only the age of the newest byte. A second model tester used that: a pipelined request or a
  TLS `close_notify` just before the resume made an old write look new. A request with later input now counts as
  having arrived before the event loop's last pause.
- Each attempt also carries a deadline on the leader's monotonic clock, derived from the leader's last
  response. It ends with the key's authorization at the latest. A leader refuses a deadline on another
  process's clock, and the client then repeats the attempt with the same request ID. Older releases
  ignore the field, and nothing stores it, so it needs no feature level.
- A gateway no longer renews an expired write after more log time than the write's timeout. That is
  all that a machine sees after it was frozen together with its clocks.

**Rejected.** `SO_TIMESTAMP`: in a trial, the kernel replaced the data's timestamp with that of the FIN.
Asking for the age once per request: the end of a large body arrives only after the pause.

**Retries.** The retry of a dropped `PUT` still undid three removals that could not carry a version: the deletion
of an image or merchant, and a change of the mode. From feature level 3 they can. A `PUT` whose version is not higher
applies as if it had come first: its record lacks the deleted images, or the mode.

Letting such a removal raise the `PUT`'s own stored version was rejected. The whole `PUT` would be stale, and its
other images and blocked buyers lost. The reverse order has [its own fix](w21-late-deletion.md).

A model tester then showed that an import compared a client's write only with imported versions of its own kind, so an
older `PUT` beat an exported deletion or suspension for good. The import now fails in that case until the feed has caught
up, and also if an older deletion would mask newer imported rows. Test: `VersionConflictsTest`.

**The Python client's socket,** found by an independent model tester. During packet loss, the client's kernel kept
retransmitting a request after `close()`. It applied 17 to 24 s after `UnavailableError`, and undid a suspension. The client now
closes with a reset. That has no effect while a forked child holds the descriptor. `TCP_USER_TIMEOUT` covers this on Linux, but another
model tester showed that it does not on a slow link. So after a fork the parent opens new connections too. Still exposed is an attempt
during which another thread forks, if its link is slow but not dead (`test_fork_during_a_failed_write_leaves_no_connection`).
Untried: aborting with `connect(AF_UNSPEC)`, which Python lacks. Tests: `tests/python_client/test_abandoned_requests.py`.

**What no server can prevent.** A write can be saved for 5 s after it reached a gateway's machine. A request that
arrives later, after a removal *without* a version, applies. Take two runs. In the first, a client's `PUT` is lost
before any node reads it, an operator deletes the image, and the client retries. In the second, the operator
deletes the image, and the merchant then sends the same `PUT` for the first time. Every node receives the same bytes at the same
times, so both get the same outcome, and in the second the API requires the image to be saved. Only the
sender knows the order, and a version is how it says so. The same holds for a delay in a proxy.
Test: `test_retry_of_an_unsaved_event_does_not_undo_a_later_deletion`.

**Tests.** `tests/integration/test_late_writes.py`, `LeaderClockTest`, `RemovalVersionTest`,
`test_retry_of_an_unsaved_event_undoes_no_later_removal`,
`LogClientTest.AuthorizedWriteIsNotRenewedAfterMoreLogTimeThanItsTimeout`.

**Cost.** One `getsockopt` per socket read. One more quorum round for a write in flight during an election,
and for a loop's first write after an idle minute. Writes in flight during a forward step of log time
of over 4 s get 503, and so does a pipelined write that waited for 5 s behind others. A `PUT` with a version needs two
more lookups in the version table per image.
