# L9: a later forced recovery could choose a lower term

Found by an independent model tester, on real processes.

**How it showed.** After a forced recovery whose participants had missed an earlier one, the archiver took the
abandoned chunks for the newer history. It reported corruption for good, and with `log.trim` stopped
archiving.

**Cause.** Each recovery added a random number to the terms that its participants knew. That made the terms
distinct, but not ordered.

**Fix.** The new term also exceeds the wall clock in microseconds and the term of the commit marker. Terms are
out of order only if a clock was wrong and the marker is unreachable or older than the earlier recovery.

**With terms out of order.** No rule can order them then: the participants of the second recovery have no trace of
the first. Both results are now harmless instead.

- Archiving stopped if the log's next chunk had the key of an abandoned one with a later term. The chunk now takes
  one more record. The abandoned one stays, and is reported as damaged. Replacing it was rejected, because the
  replica cannot tell which of the two logs is the abandoned one.
- Writing the test showed a loss. If a replica of the first recovery returned without being erased, it won the next
  full restart, and the others truncated what they had acknowledged since. After a forced recovery, the leader now
  repeats the configuration twice. A replica never truncates its second newest configuration, so the log waits
  until the operator erases the abandoned replica.

**Tests.** `SecondForcedRecoveryExceedsATermThatNoParticipantKnows` and
`AbandonedLogOfALaterTermDoesNotReplaceTheRecoveredOne` of `MembershipTest`, and
`ArchiverStepTest.ArchivingPassesAbandonedChunksOfALaterTerm`.

**Cost.** After a forced recovery, the term takes 9 bytes of each record, and the log two more entries.
