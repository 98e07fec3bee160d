# The recovery rule

## Problem

Raft assumes that a replica remembers its votes and acknowledgements. A disk restored from an image
has valid checksums and breaks that assumption without a trace. In the research prototypes, both
libraft 0.15 and etcd 3.4 lost an acknowledged record in the "dangerous case": A and B hold it, C
lags, B is rolled back, A is paused, and B elects C.

## Options

| Option | Outcome |
|---|---|
| Trust the disk unless it is empty | Does not see a rollback. Skipping recovery fails the simulation at seed 1 |
| Rejoin as a learner with a new ID at each start | The research prototype deadlocked on a restored disk that held a removed ID. A whole-cluster restart has no leader to admit anyone |
| Poll a majority | Spin finds a violation with 3 replicas (33,497 states) and with 5 (30,333) |
| A rejoin entry, or one poll of every member | The starting design. **Unsafe with 5 replicas**; see below |
| A rejoin entry, or two polls of every member | Chosen |

## One poll of every member is not enough

This turned up while trying to write down why the hand-derived rule is safe. The answers of one poll
are given at different times, and an entry can move between them:

1. Leader A sends an entry to B only. B acknowledges it, restarts with an old disk and polls.
2. C, D and E answer B. None has the entry.
3. A sends the entry to C. With B's old acknowledgement that makes three, and A commits it.
4. A restarts with an old disk, and answers B last.

Everybody has answered, nobody mentioned the entry, and only two of five disks were lost. B, D and E
then elect a leader without it. A never heard from the new B, so discarding acknowledgements of
earlier incarnations does not help. With 3 replicas the schedule needs two lost disks, which is
already a majority.

The fix is a double collect: a round counts only if each member answered the previous round with the
same incarnation. All those processes were alive between the rounds, so the second round sees at
least a state that really existed. It costs one more poll interval, 50 ms. Spin confirms both sides
(`WEAK_SINGLE_POLL_ROUND` fails after 11.4M states; the fixed rule holds in all 11.0M), and
`OnePollRoundDoesNotEndRecovery` replays the schedule on the production code.

## A wrong guess

The rejoin path looked broken too. B votes for C in term 7, loses its disk, and rejoins through a
term-6 leader without ever seeing term 7, so it can vote in term 7 again. Crash vectors seemed
necessary. They are not: the rejoin entry was created after C began its campaign, so C lacks it, and
the majority that holds it refuses C by the ordinary log comparison.

## Consequences

- **Votes are not stored.** A replica never votes in the term in which its recovery ends. The term is
  still stored before a vote, so that a whole-cluster restart cannot reuse it.
- **Whom to poll.** The newest configuration is not enough. If its removal of X is uncommitted, X can
  still be elected, and after a whole-cluster restart nobody knows what is committed. So recovery
  polls the last two configurations, and a leader repeats a committed removal, which ends the wait
  for a dead X. Learners are polled because one may hold its own promotion. This part is argued and
  simulated, and was model-checked later: see [log-membership.md](log-membership.md).
- **A forced recovery adds over a million to the term.** Otherwise it could reuse a term that only
  the silent member knows. Two different entries would share an ID, and that member would not notice
  on its return that it had diverged. Found by review.
- **A cut log is a rollback.** So corruption that no peer can repair needs no rule of its own.
- **Cost.** With 3 replicas, one dead and another restarted, the log waits for an operator.

## Model checking

The first model of 5 replicas with two restarts ran out of 3.2 GB at 29.6M states. Clearing the
acknowledgement sets of entries whose leader is gone let it finish in 17.7M. Naming a log by its last
entry in a tree, and keeping messages as sets that outlive their senders, avoids channels entirely.

`spec/check_models.py`, with and without `--large`; every search is exhaustive:

| Replicas | Terms | New entries | Campaigns | Restarts | States |
|---|---|---|---|---|---|
| 3 | 3 | 2 | 2 | 2 | 8,034,204 |
| 3 | 3 | 2 | 2 | 3 | 59,460,887 |
| 3 | 3 | 3 | 3 | 1 | 5,477,367 |
| 5 | 2 | 1 | 2 | 1 | 1,077,296 |
| 5 | 2 | 2 | 2 | 1 | 31,594,023 |
| 5 | 2 | 1 | 1 | 2 | 17,699,609 |

The bounds are small. They are large enough that removing any one of five rules gives a violation.
