# H12: the log waited for an operator although a majority ran

Three cases, shown on real processes by an independent model tester.

- **`recover-log` failed with three intact replicas of five, one of them demoted.** Two of four
  voters cannot elect. In a forced recovery a demoted replica now votes, and the leader that needed
  it promotes it at once. The quorum stays three, so it intersects every earlier one. Test:
  `DemotedReplicaCountsTowardTheMajorityOfAForcedRecovery`.
- **Open, impossible: a restart beside a dead replica of three.** Let C be dead and B restart. A and
  B cannot tell that from a run in which B and C committed a write without A, and B returned with an
  older image of its disk. Going on would lose that write with one lost disk. Test:
  `KnownIssueRestartBesideDeadVoterOfThreeStopsTheLog`.
- **The same with four voters, during `node replace`.** The two that kept running intersect every quorum, so
  their answers now end the third's recovery. Two more rules make that safe, and `spec/recovery.pml` fails
  without either. The replica first moves both to a new term, because a silent leader could otherwise commit
  with its forgotten acknowledgement. And the configuration must be *sealed*: two of four can commit a removal
  without the other two, so a leader promises in an entry that the next configuration keeps the voters, and
  lifts that promise with a commit by three before it removes one. Only leaders at feature level 3 seal.
  Tests: `ErasedVoterOfFourRecoversBesideADeadOne` and the three after it. Cost: two more entries for each
  replacement. The log still stops for about 2 s, until the dead voter counts as silent.
