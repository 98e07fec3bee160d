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

**What remains.** A write can still be saved for 5 s after it reached a gateway's machine, whenever its
client gives up. A delay before that machine, in a proxy or in the client's retransmissions, looks
exactly like a new request, so no server can bound it. Versions order such writes.

**Tests.** `tests/integration/test_late_writes.py`, `LeaderClockTest`,
`LogClientTest.AuthorizedWriteIsNotRenewedAfterMoreLogTimeThanItsTimeout`.

**Cost.** One `getsockopt` per socket read. One more quorum round for a write in flight during an election,
and for a loop's first write after an idle minute. Writes in flight during a forward step of log time
of over 4 s get 503, and so does a pipelined write that waited for 5 s behind others.
