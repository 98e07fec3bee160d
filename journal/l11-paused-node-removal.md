# L11: a paused `node remove` revoked a node that was added again

Found by an independent model tester, on real processes.

**How it showed.** The command resumed after its repetition and a `node add` of the same name. It revoked the
new certificate and deleted the entry in `cluster.toml`, while the replica kept its vote.

**Cause.** The revocation and the edit of the file were unconditional.

**Fix.** The manifest update requires that the node is still drained, and the edit, under the lock of the
file, that its certificate file is unchanged. A drain that is cancelled now ends its waiting command too. The
same tester saw two concurrent `rotate-certificate` commands leave a mismatched key pair; they now take that
lock.

**Limit.** A command that is paused before its drain begins still drains the node when it resumes, which
`node drain --cancel` reverses. It then finds the certificates that it read at its start revoked, and fails.

**Tests.** `test_paused_removal_leaves_a_node_that_was_added_again` and
`test_concurrent_rotations_leave_a_valid_identity`.

**Cost.** None.
