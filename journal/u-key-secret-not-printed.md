# U: `key create` succeeded without printing the key

Found by an independent model tester, on real processes. With standard output on a full disk, the command exited with 0, and the key's only
copy was lost. Nothing checked the flush at exit. Every command now does, except for a closed pipe. `key create` fails then too, and names the key to revoke.

**Test.** `test_command_fails_if_its_output_cannot_be_written`.

**First attempt.** A second tester showed that `bench` flushed earlier and unchecked, and that output above the buffer aborted a command, because nothing
caught the exception. Both now exit with 1. Test: `test_command_reports_an_unwritable_output_above_its_buffer`.
