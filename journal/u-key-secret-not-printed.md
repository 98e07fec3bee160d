# U: `key create` succeeded without printing the key

Found by an independent model tester, on real processes. With standard output on a full disk, the command exited with 0, and the key's only
copy was lost. Nothing checked the flush at exit. The command now flushes, and fails with the name of the key to revoke.

**Test.** `test_key_creation_fails_if_the_secret_cannot_be_printed`.
