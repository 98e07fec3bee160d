# The replicated log

## Problem

An acknowledged write must survive any minority of lost or rolled-back disks. A leader's failure must
end well inside the 4 s freshness bound, or searches are refused.

## Options

The first three rows are the research prototypes' figures (three processes on 6 shared cores).

| Option | Append p50 / p99 at 1,500/s | Unbatched peak | Leader killed, median | Verdict |
|---|---|---|---|---|
| libraft 0.15 | 0.8 / 3.6 ms | 15,700/s | 0.94 s | Lost an acknowledged record with intact disks, 3 tries of 3 |
| etcd 3.4 behind a start-up gate | 1.7 / 7.0 ms | 5,700/s | 0.79 s | Lost nothing, but the gate parses etcd's files, and its quota holds under six peak hours |
| NATS 2.9 | | | | Acknowledges without fsync |
| Our own Raft | 2.7-5.7 / 19-47 ms | 61,000-68,000/s | 0.65 s | Chosen |

The last row is measured: three runs of `build/release/bin/replica_benchmark` (three replicas in one
process, TLS over loopback, one disk, no client hop) on a 32-vCPU AMD EPYC virtual machine at a load
average above 80. The rows are not comparable. A synced write took 1.1 ms here and 0.28 ms in the
prototypes' runs, and our latency has not been measured on a quiet machine. The same runs gave:

| Measure | Range of three runs |
|---|---|
| Confirmed read, p50 / p99 | 0.26-0.37 / 2.2-3.3 ms |
| Commands of 80 kB (about 500 images) | 830-960/s |
| Restart with 220 MB to replay | 0.7-0.9 s |
| The same from an empty disk | 1.3-1.9 s |

That is about 30 times the 15,000 images/s that uploads need, so nothing was tuned.

## Decisions

- **One write is outstanding at a time.** Whatever arrives during an fsync forms the next batch, so
  group commit has no timer. The leader sends entries before its own fsync ends, and two followers
  can commit without it.
- **Liveness never waits for the disk.** A follower answers each request at once with its durable
  index, and again after the write. Time spent storing a term does not count toward the election
  timeout. In simulation, writes of up to 2.5 s cause no election, and an election completes when
  every write takes 1 to 2 s.
- **A leader that steps down says so.** One that can send but not receive keeps its followers' timers
  reset, so their election timeout would follow its 800 ms quorum timeout: 1.35 to 1.65 s by
  arithmetic. With the message, writes resume after a simulated 875 ms (maximum 1,016 ms, 200 seeds).
  A killed, paused or isolated leader costs 606 ms (maximum 796 ms).
- **A leader never removes itself.** In Raft's version, a replica outside its own newest configuration
  must sometimes campaign, which breaks the argument for whom recovery polls.
- **The term of every entry stays in memory,** as one pair per election, and travels in snapshots.
  Conflict search needs no disk read, and any fetched entry can be checked by its ID.
- **Corrupt entries are rewritten in place.** Cutting the log at the damage is simpler, and safe for
  a minority. But one bad block on each of three disks would then silently lose everything after the
  last of them. A frame is a function of its entry, so a peer's copy fits the same bytes.
- **Entry time** is the majority value of the reported clocks, each advanced by at most 100 ms of
  local monotonic time. Without the advance, an upload could be stamped a heartbeat before it was
  sent. If half the voters' clocks are behind, log time stands still until they catch up.

## Bugs

| Bug | Found by |
|---|---|
| A wiped member that was not in the initial configuration never recovered without a leader | Simulation, 6 of 20,000 seeds |
| A misplaced block that held the next entry passed the start-up scan, and reads then failed | Fuzzing, within 40 s |
| The scan stopped at the first gap, so peers could not fetch that segment's later entries | Writing the test that corrupts all three replicas |
| A follower with a full disk refused writes instead of redirecting them | Review of the caller |
| Status reported stored addresses, which are wrong after reopening on other ports | Review of the client |
| A removed directory went unnoticed, and writes to its open files were acknowledged | Review |
| A lock on the `term` file rejected the replica's own second scan after a repair | Unit test. The node already locks its directory, so the lock was removed |

## Limits

- A wiped replica copies the whole untrimmed log, about 24 GB per month at full scale.
- A missing oldest segment looked like a trimmed one. That was filed here as a limit, but it lost
  data; see [log-retention.md](log-retention.md).
- Restoring a snapshot blocks the event loop. Only a follower or a starting replica does it.
