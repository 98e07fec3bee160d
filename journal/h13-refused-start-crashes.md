# H13: a node that refused to start then crashed

Found by an independent model tester. About 40% of refused starts ended with a signal.

**Cause.** `main` returned, and OpenSSL's exit handler ran, while a detached thread was in a
handshake.

**Fix.** `kestrel serve` prints the error and calls `_Exit`, for every role.

**Test.** `test_refused_start_exits_without_a_signal`.

**Cost.** None.
