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
- **Open: the same with four voters, during `node replace`.** The two that kept running intersect
  every quorum, so a fix exists. It needs a third way to end recovery, and was not attempted. Test:
  `KnownIssueRestartBesideDeadVoterOfFourStopsTheLog`.
