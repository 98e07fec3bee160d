# Deterministic simulation

## Problem

Tests on real processes take seconds for each fault and cannot replay a failure. The failures
that matter need several faults within milliseconds of each other.

## Options

| Option | Outcome |
|---|---|
| Run whole processes on a simulated Asio, file system and thread scheduler | Not built: every thread, lock and io_uring call would need a replacement |
| Models only | Kept for the design (`spec/`), but a model says nothing about the code |
| Run the state machines that are free of I/O, and model their drivers | Chosen. The drivers, files, builders and search nodes need tests of their own |

Each seed enables its own subset of the fault kinds. Votes trigger extra faults, because an election
lasts milliseconds. In 30% of `log` runs a deposed leader never resigns, so safety cannot lean on
timeouts. The modelled builder reads exactly the inputs that its task names, and garbage is collected
without delay, so a wrong plan shows up as a wrong count.

The modelled driver later hid a loss of data, so the log's driver, files and archiver now run as
production code; see [log-retention.md](log-retention.md). The figures below precede that change.

## Runs

Simulated, on a 32-vCPU AMD EPYC virtual machine. A `log` seed takes about 14 ms of CPU and a
`cluster` seed about 190 ms.

| Command | Commit | Events | Violations |
|---|---|---|---|
| `simulate log --seeds 100000` | b248423 | 9.7M faults, 2.7M crashes, 389,990 empty or old disks, 162,740 torn writes, 127,588 membership changes, 77,239 snapshot installations, 13.1M acknowledged commands | 0 |
| `simulate cluster --seeds 100000`, in 20 batches | 27510f2 | 9.0M faults, 588,149 handoffs, 525,920 splits (343,330 with a handoff pending), 9.1M stale manifest updates, 40.9M checked answers | 0 |

## What it found

- **A wiped member could stay in recovery for ever** (6 of the first 20,000 `log` seeds). With two
  voters, the wiped one fell back to an older configuration that did not name it, so it polled
  nobody, and the other could not be elected alone. A recovering replica now also copies the log of
  a replica that asks for its vote.
- **No safety violation** in production code. The flaw in the recovery rule was found before the
  code was written; see [recovery-rule.md](recovery-rule.md).
- **Three errors in the simulator itself.** The modelled builder gave a split partition the log rows
  of its siblings (202 of 300 seeds). The modelled controller took its time from the last record, so
  handoff by age stopped in an idle cluster (1 of 400). Healing left wrong clocks in place, and with
  half of the voters a year behind, log time stands still by design (4 of 5,000).

The first of those showed only in counts. The gateway merges equal rows of one tier, so a list hides
a row that two partitions hold.

## Can it fail?

`check_mutants.py` weakens 20 rules, one at a time. All are detected:

| Weakened rule | First failing seed |
|---|---|
| No recovery; a read without a commit in the term; the leader's clock alone | 1 |
| A vote ignores the log | 2 |
| A read uses an earlier quorum round | 17 |
| Recovery polls a majority | 19 |
| Recovery accepts an earlier rejoin entry | 47 |
| A recovering replica votes | 110 |
| libraft's defect: a heartbeat's answer reports the last index | 158 |
| Acknowledgement before fsync | 326 |
| Recovery ends before the rejoin entry commits | 1,337 |
| Keys ignored; watermark off by one; a shuffle skips a position; a handoff during a cold split | 1 |
| A partial range reported as covered | 2 |
| A freshness bound of 5 s | 3 |
| One poll round; a recovering replica counts toward a quorum; an earlier term's entry commits by counting | Scripted scenarios |

The last row is the weak spot of random schedules. The second and third of its mutants survived 3,000
seeds, and the first was never expected to fall to chance, so each has a scripted schedule.

## Versions

One seed in five adds versioned writes of all five kinds for four IDs, which the log finds stale six times
in ten. The other seeds keep their schedules, so the rare seeds that detect some mutants still do. A model
judges each entry's response and record, and all replicas must give equal responses. Four more mutants
(an equal version applies; a snapshot or a restore omits versions; a record keeps stale items) are
detected at seed 5 or 10.

## Fuzzing

Random bytes never pass a checksum. Disabling checksums in the fuzz build was rejected: the index
files trust what a valid checksum covers, by design, so it would report only that. Their targets apply
an edit script to a valid file instead, and require an error or unchanged answers. In 100 s for each of
14 targets, from 4,300 inputs (`cold_segment`) to 3.7M (`routing_tree`), the only finding was the
misplaced block in [replicated-log.md](replicated-log.md). These runs are short.

## 100,000 seeds before 0.3.0

At `9cd9fce`, 100,000 cluster seeds passed, and one of 100,000 log seeds failed: 43795. A replica had a corrupt
entry that every peer had trimmed, so it abandoned the entries up to the peers' first one. That lay in the same
segment, and reads reached it by scanning from an earlier offset, through the damage. The archiver could then never
verify another chunk, so the replica stopped trimming. Nothing was lost.

A read now skips damage before its first entry. Reporting the requested entry as damaged instead would have delayed
the repair of an earlier one that peers still hold. At `d7c1767`, seeds 1 to 100,002 of both simulations passed.
