# B5: node commands removed the last gateway and lost concurrent changes

Found by an independent model tester. `node remove` removed the last running gateway if the other
had just exited, or if both were removed at once. Concurrent `node add` commands lost each other's
entries. A repeated `node add` ignored other options, and one run by root made `cluster.toml`
unreadable for the nodes. The last two, and the concurrent removal, are B16.

**Cause.** The check counted any recent heartbeat, and ran apart from the manifest update. The file
was edited without a lock, and replaced with mode 0600.

**Fix.** Only ready nodes count, and the check is part of the conditional update. An edit locks
`tls/`, and keeps each file's owner and mode. Other options are refused.

**Test.** Three tests in `test_operator_guards.py`. They check the mode, but not the owner, which
needs root.

**Cost.** A drain is refused while the other nodes of the role are not ready yet.
