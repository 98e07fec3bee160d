# U: partial answers after an import's command has ended, and a backup that waited

## A refused import left its job

Found by an independent model tester, on real processes. If the log refused an import's rules, for example for their memory, the command failed
and left its job. Searches stayed partial and handoffs waited. The command discarded an import only for invalid input or lost data. It now also does
so if the log refuses a staged write. A later attempt repeats the scan and the training. Test: `test_import_whose_rules_the_log_refuses_is_discarded`.

## A killed import

A lead from review. **Verdict: it happens, as documented.** After a kill during staging, the status was healthy and listed the job, and answers reported the
reserved positions as `missing` with `import_pending`, until `--abort`. The cluster must keep the job so that the command can resume, and cannot tell a dead
command from a slow one. No answer is wrong, and the supplied alert on partial answers fires. The page on health now says so.

## A backup that waited after a flipped bit

A lead from a tester. On real processes with one and three replicas, a flipped bit in a chunk alone failed the backup within 10 s, and one in a log file alone
did not affect it. With both copies of a record corrupt, the backup waited silently, for up to 30 minutes, and the status was healthy.

**Cause.** Only a trimmed record counted as lost. The archiver also gave up on a chunk at the error of its local entries, before counting it as damaged.

**Fix.** A corrupt entry without an intact chunk counts as lost too, so the client gives the other replicas 10 s and fails. The archiver reports the chunk until it
can rewrite it. Test: `RecordWithACorruptEntryAndChunkIsReportedUntilTheEntryIsRepaired`.
