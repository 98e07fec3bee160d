# U: the test harness read `processes.json` before it existed

Found when a model repeated new tests on a loaded machine: one of about a hundred cluster starts failed with `FileNotFoundError`.

By reading, `kestrel local` writes and syncs that file after it has started the nodes, so a gateway can be ready first. A reopened
directory could then yield the previous process IDs. The harness now removes the old file and waits for the new one. The
failure was not reproduced, and the fix has no test of its own.
