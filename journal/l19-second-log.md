# L19: a second log erased the first one

Found by an independent model tester. One start with the log volumes and the directory store
unmounted created a new log. Each real replica that returned was truncated to it.

**Cause.** Both logs had the cluster's ID, and Raft preferred the one with the higher term.

**Fix.** A log's ID is the time of its entry 1, so the logs of earlier releases have one too. It is
fixed once that entry is known to be committed. Replicas ignore the messages and refuse the fetches
of another log. The store's `log/id` names its log. The archiver checks it before each write, and a
replica checks it every 2 s and exits on a mismatch, which keeps the second log's controller from
collecting the real store. An open log also exits if its store was emptied and restored again.

**No second log.** That left an empty catalog that was served as healthy, because the replicas' input equalled
that of a first start. Log nodes now write a creation record beside `cluster.toml`, the one place that such a
start can see. With it, only a restore marker permits a log. One replica that refuses suffices, because a creation
needs all members. The absence of the record proves nothing in two cases, so a directory store then gets no log
without a restore either:

- The record cannot be written. The unit now permits that one directory; this was not run under systemd.
- An earlier release created the cluster. New cluster IDs have a prefix, since those releases reject a new key.

Rejected: a token from `kestrel init`, which the documented procedure does not copy, and which each later
distribution of the files would revive; a claim of the store by `init`, which may run before the volume is mounted
or on another machine; and a log ID in the other nodes' data directories, which can be unmounted too. If the
configuration directory is also reset, as in a container image, no input differs from a first start.

A tester then let a second log adopt a store of 0.3.0, which has no `log/id`. Entry 1 now shows whether
this release created the log, and such a log refuses a store with `log/owner` but no `log/origin`. A
store of 0.1.0 has neither, like one whose markers were deleted, so the first open log adopts it. A log that
had not opened also supplied the missing `log/origin` itself, which it no longer does. Both need a second log of an
earlier release's cluster in a directory store, and only `kestrel restore` still creates one.

**Tests.** `SecondLogTest`, `UnopenedLogTest`, `CreationRecordTest`,
`ArchiverStepTest.ArchiveOfAnotherLogStaysUnchanged`, and the marker
tests of `ArchiveTest`.

**Cost.** One small read of the store per replica every 2 s.
A first start with a directory store needs a
writable `state` directory, and the configuration of `kestrel init` 0.4.0.

A new cluster whose creation took over 10 s logged that it was "not known to be new", and blamed the store.
Only a replica whose check has not succeeded does so now. Test: `RecoveryReportTest`.

**Judged impossible in 0.4.0, and since fixed** ([k2-log-permit](k2-log-permit.md), which also replaces the
creation record and the prefix). The reset configuration directory: `KnownIssueResetConfigurationDirectoryCreatesALog`. Proof: in run 1,
an operator copies the files of `kestrel init` to new machines and starts the nodes, which must create a log without a
further command, as the deployment guide has always said. In run 2, the same files were used before, and the machines
start with their original images and without any volume. Every file that any node can read is equal in both runs, the
store's included, and so are the messages. Only the clock differs, and run 1 may begin at any time after `init`. Any
rule therefore creates a log in both runs or in neither. The real log stays intact, and the second one exits once it
sees the real store.
