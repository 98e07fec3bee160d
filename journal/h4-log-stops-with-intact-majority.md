# H4: the log stopped although a majority was intact

Four cases, found by independent model testers.

- **A replica won an election while it replayed its log.** Clients waited for the rest of the
  replay. A leader that cannot serve now resigns after 250 ms, if a voter with its whole log can.
  Forbidding such a campaign would not do, because that replica may hold the only electable log.
  Test: `LeaderThatCannotServeResignsOnlyForAVoterThatCan`.
- **Clients could not reach the leader, but its peers could.** Nothing made it resign. A client's
  probes now say whether it waits, followers pass that on, and a leader that no client reaches for
  700 ms resigns by the same rule. A first version counted only operations as contact, so a paced
  write caused an election every second. The client's probes now count too. Test:
  `LeaderResignsOnlyIfWaitingClientsDoNotReachIt`.
- **A drain beside a full disk, or two drains beside a dead voter.** The new configuration could
  never commit. The leader now refuses a removal unless a majority of the remaining voters answers,
  has recovered, and has stored entries within 3 s. Tests: `RemovalBesideFullDiskIsRefused` and
  `RemovalBesideDeadVoterIsRefused`.
- **A power loss left a hole in an unsynced batch on two replicas of three.** The files were the same
  as after damage to two copies of a committed entry. A new file, `synced`, now follows each sync. A
  gap is cut if it lies after that index, in the last segment, has a sector of zeros, and every member
  has answered five times without supplying it. The file is not synced, which would double the syncs,
  so it lags after a power loss. A committed entry is thus given up only if every copy of it is
  damaged, and was zeroed within the writeback delay. Marking batches in the frames was rejected: it
  needs a feature level, and never protects the last batch of an idle log. Tests: `TornBatchTest` and
  `OnlyZerosAmongUnsyncedEntriesOfTheLastSegmentMayBeTorn`. It costs one 32-byte write per append.

**A leader that only some clients reached** kept leading. A client now tells the followers when no leader has
answered its probes for 900 ms, and the leader resigns after 200 ms of such reports. A second connection
keeps a busy link from counting as a cut. Each replica yields at most once in 30 s, which bounds the elections
if no replica suits every client; some clients then stay without the log. Tests:
`LeaderYieldsIfSomeClientsCannotReachIt` and `FollowerLearnsThatTheLeaderIsUnreachable`.

That limit also held for a replica that was elected again after another failure, so a second cut within 30 s lasted
until the limit ended. It now ends once another replica has led for 5 s, which no round of yielding leaders allows.
Test: `LeaderYieldsAgainAfterASuccessorHasServedEveryClient`.

**Cost.** One more election in the first two cases.
