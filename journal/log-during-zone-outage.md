# A restart of a log replica during a zone outage

**How it was known.** With two of five replicas down, the restart of a third refused every search until an operator accepted data loss.

| Option | Verdict |
|---|---|
| Demote both silent voters | Unsafe: two disks could hold the only copies (`WEAK_DEMOTION_LOWERS_MAJORITY`) |
| Demote both, but apply no record before three replicas hold it | Neither modelled nor built. It needs a second commit index in reads, snapshots, trimming and the marker |
| Demote one as before, and seal the other four | **Chosen.** Two recovered voters of four [already end a recovery](h12-log-waits-for-operator.md), and every commit still needs three |

A leader sealed only a configuration without standbys. A demoted one does no harm: it votes again only after an entry has made it a learner, which three voters
commit and which lifts the seal. The restarted replica also waited 2 s for the silent voter. Safety does not depend on that time, which is now 550 ms.

**What remains.** No write or confirmation succeeds while the third replica is down, so searches continue only through a restart that fits into their 4 s.
A restart before the demotion, or of two replicas, still waits for the zone or for an operator.

## Checks

| Spin, exhaustive | States |
|---|---|
| Four sealed voters of five configured replicas, with two lost disks | 5,379,123 |
| The same with the demoted replica, its admission as a learner, and one restart | 1,842,169 |
| Any number of membership changes, now with a seal beside a demoted replica | 435,356 |

With a second entry, which could promote the learner, the search was stopped at 5 GB without a violation or a verdict; so was one with two restarts among five replicas.
`ZoneOutageTest` ran 2,000 seeds of random faults while the zone fails and returns, without a violation, and runs 10 in CI. It also requires a commit within 2.5 s of a restart with an old disk (simulated).

## A cold start with four of five replicas

That is not automated. Let A, B and E commit a write, E stay down, and A and B return with older disks before the marker has the write. The four cannot tell
this from a start with current disks, although only two disks were lost. `recover-log` therefore reports whether the best log reaches the marker, and bounds the loss.
