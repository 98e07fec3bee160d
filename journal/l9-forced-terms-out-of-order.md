# L9: a later forced recovery could choose a lower term

Found by an independent model tester, on real processes.

**How it showed.** After a forced recovery whose participants had missed an earlier one, the archiver took the
abandoned chunks for the newer history. It reported corruption for good, and with `log.trim` stopped
archiving.

**Cause.** Each recovery added a random number to the terms that its participants knew. That made the terms
distinct, but not ordered.

**Fix.** The new term also exceeds the wall clock in microseconds and the term of the commit marker. Terms are
out of order only if a clock was wrong and the marker is unreachable or older than the earlier recovery.

**Test.** `MembershipTest.SecondForcedRecoveryExceedsATermThatNoParticipantKnows`.

**Cost.** After a forced recovery, the term takes 9 bytes of each record.
