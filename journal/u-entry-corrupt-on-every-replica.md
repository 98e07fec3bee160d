# An entry that is corrupt on every replica keeps an erased replica out

Found by an independent model tester, in 2 of 4 runs.

**How it showed.** One old entry was corrupt on all three replicas. One of them found that at its start, and
`kestrel recover-log` let it give the entry up. That replica was then erased, and never became ready. The other two kept
serving, and logged `log entry is corrupt` twice a second.

**Cause.** A start verifies only the segments from the snapshot on, so the other two had started with the entry. A running replica
gives an entry up only if a peer reports a log that begins after it. The command returns once a majority has recovered, and the
replica was erased before it had reported that. It then needs an entry that no peer can send, and `kestrel recover-log` forces
nothing while the log is available. With the peers' snapshots in a later segment, this showed in 3 of 3 runs. With a wait for that
replica before its erasure, it showed in 0 of 2. Any erased or new replica meets the same wait, without a forced recovery.

**Open in 0.4.0, [fixed since](unreadable-log-entry.md).** No further write is lost, and no answer is wrong. A replica must not skip the entry by itself: its log would
begin after it, and nothing shows that the earlier records are archived. A fix needs a way for the operator to make a running
replica give up entries, which discards data.

**Repair.** Stop the log replicas, move the segment with the entry and all earlier ones out of each directory, start them, and run
`kestrel recover-log --accept-data-loss`. Those records then come from the archive, or are reported as missing. On real
processes, the replica joined, and a backup held every record.

**Test.** `KnownIssueEntryThatNoReplicaCanReadBlocksAnErasedReplica`.
