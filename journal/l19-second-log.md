# L19: a second log erased the first one

Found by an independent model tester. One start with the log volumes and the directory store
unmounted created a new log. Each real replica that returned was truncated to it.

**Cause.** Both logs had the cluster's ID, and Raft preferred the one with the higher term.

**Fix.** A log's ID is the time of its entry 1, so the logs of earlier releases have one too. It is
fixed once that entry is known to be committed. Replicas ignore the messages and refuse the fetches
of another log. The store's `log/id` names its log. The archiver checks it before each write, and a
replica checks it every 2 s and exits on a mismatch, which keeps the second log's controller from
collecting the real store. An open log also exits if its store was emptied and restored again.

**Still open.** Such a start still creates the second log, which serves an empty catalog. The log
replicas' input equals that of a first start. A token from `kestrel init` does not help: the command
does not reach the store or the data directories, and nodes cannot consume a token in the read-only
configuration directory. Two fixes exist, and neither was tried, for lack of time: an operator's
command that permits the creation, or a log ID in the other nodes' data directories, which helps while
those are mounted. The unit now has `RequiresMountsFor=`.

A tester then let a second log adopt a store of 0.3.0, which has no `log/id`. Entry 1 now shows whether
this release created the log, and such a log refuses a store with `log/owner` but no `log/origin`. A
store of 0.1.0 has neither, like one whose markers were deleted, so the first open log adopts it.

**Tests.** `SecondLogTest`, `ArchiverStepTest.ArchiveOfAnotherLogStaysUnchanged`, and the marker
tests of `ArchiveTest`.

**Cost.** One small read of the store per replica every 2 s.
