# U: a power loss during `rotate-certificate` left a mismatched pair

Suspected by an independent model tester. Verdict: confirmed by reading, and fixed. The key and the
certificate were replaced one after the other, so every command failed after a crash between the
two, until the rotation was repeated.

The key file now holds its certificate too while the pair is being replaced, and readers prefer that
one. `test_commands_work_after_a_rotation_that_replaced_only_the_key_file` builds the intermediate
state. No real power loss was run.
