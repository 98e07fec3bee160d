# Keeping every record in a majority's logs or in the archive

## Problem

An independent stress test replaced the three log replicas of release 0.1.0 one at a time, with
`log.trim` and no failure, and lost acknowledged uploads. Wiping them in turn did the same, and so
did deleting each one's `*.log` files without trimming. No metric showed it.

Raft assumes that a snapshot replaces the entries before it. Ours does not: it holds the manifest,
the rules and an index, and the images exist only in entries. Three places ignored that:

- Installing a snapshot began the log after it. The entries between the end of the archive and the
  snapshot lost one copy with each replacement.
- A start took whichever segment was oldest for the beginning of a trimmed log.
- The archiver assumed that whatever its replica lacked was archived.

Reading for the same kind found three more. A start never looked at segments behind the snapshot, so
a missing one in the middle waited for the scrubber. A segment that was deleted under a running
replica still accepted appends. And after a crash in the middle of an installation, uncommitted
entries could stay behind the snapshot, because only the snapshot's last entry was compared.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not |
|---|---|
| Take a snapshot only at an archived index | Snapshots would stop during a store outage, and restarts would slow down. Does nothing for deleted files |
| Restart consensus after an installation, and repair as at a start | A lagging follower would become a recovering one. With one of three replicas dead, the log would stop |
| Reset the log to the source's first index, and let Raft replicate the rest | The state machine is then ahead of the log, and readers can meet entries that are not committed |
| Store nothing, and ask every member for its first index during recovery | Answers from different times do not add up, so it needs the two poll rounds, inside consensus |
| Let the archive's listing vouch for missing entries | A listed chunk may be one that nobody has read back. Recovery would also depend on the store |
| **Store the first required index; fetch what is missing before consensus starts or a snapshot is adopted** | Chosen. It needs no change to Raft or the recovery rule, and no store |

"The entries before index N are archived" never becomes false, so the index can be learned from any
peer, and an old or lost copy errs on the safe side. It lives in the `term` file, as a second frame.
A file of its own could not tell a directory of 0.1.0 from one that had lost that file. For a
directory of 0.1.0 the index is a guess, so the archiver checks it: any replica that holds records
which a peer lacks archives them at once, and what nobody holds raises an alert. I first planned to
copy those entries back to the peer instead, but that races with its trimming.

The price: replicas that all lost the same old segment now wait for `recover-log`, even if the
archive has it. A start also reads the end of each old segment.

## Failed syncs

Linux marks pages clean when writing them fails. A restarted replica read them, synced nothing, and
acknowledged them. A start now writes the last segment and the term again. Only evicting the file
before reading it would save that write, but eviction is advisory. It is done too, in `File::sync`,
for the one case that rewriting misses: a failed repair of an older segment. No real disk error was
injected; the evidence is the simulated page cache.

The other files that are reopened (snapshots, mask checkpoints, index files, objects of a directory
store) are renamed into place only after a successful sync, so they cannot have this fault.

## Simulating the real code

The simulator had modelled the driver, with the same wrong assumption and no archive. The driver now
takes its threads, clocks and network from `Environment`, and its files from `FileSystem`.

Fibers would let a blocking call interleave with other work. They were rejected because the
sanitizers need annotations for them. A task runs at one instant instead, and the file system throws
at a chosen operation to crash the process there. The replay of a backup blocks, so it drives the
scheduler from outside.

The main check parses the durable segment files itself, about every 100 ms: each committed entry
that no intact chunk holds must be on a majority. It reports the first missing copy, long before the
last one goes.

Simulated, on three cores of a 32-vCPU AMD EPYC virtual machine at load averages of 20 to 160:
`simulate log --seeds 3000` found no violation in 84,856 crashes, 4,569 segment losses, 6,559 failed
syncs, 1,557 snapshot installations, 761 restores, 530 forced recoveries and 5,018 demotions. A `log`
seed takes 60 to 80 ms of CPU, against 14 ms with the modelled driver, and a `cluster` seed 285 ms,
against 190 ms (measured).

| Mutant | First failing `log` seed |
|---|---|
| A snapshot is installed without the unarchived entries | 18 |
| Missing oldest segments are taken for trimmed | 2 |
| Segments behind the snapshot are not checked | 930 |
| Missing entries are given up without the override | 286 |
| A chunk is not read back before trimming | 6 |
| A partly archived block is trimmed | 1 |
| A restart trusts the page cache | 4 |
| An archived entry that cannot be repaired blocks archiving | 813 |

What the first runs showed:

- **A bug in the product** (1 of the first 200 seeds). A replica had a corrupt entry that its peers
  had trimmed. It could neither repair it nor compare its chunk, so it never archived or trimmed
  again. It now treats those entries as trimmed.
- **Two errors in the simulator.** It forced a recovery while the only intact survivor's disk lagged,
  which loses entries as documented. And its long silence began before the log existed, so that 0
  voters were demoted; only the counter showed it.
- **More kinds of faults made it weaker.** The mutant that ends recovery before the rejoin entry
  commits had fallen at seed 1,337, and now survived about 2,500 seeds, also with storage faults left out
  of 40% of them. A fault that leaves a rolled-back replica alone with a deposed leader finds it at
  seed 15.

Three thousand seeds were too few. The first large runs, of commit 71285fe, failed in 13 seeds that
were examined:

| Seeds | Cause | Fix |
|---|---|---|
| `log` 32936, 36467, 67168 | **A wrong record, possible in 0.1.0 too.** A replica applies committed entries before its own disk has them. A read that began on the disk ran on to the applied index, into a former leader's uncommitted entries | Disk reads end where the entries in memory begin |
| `log` 10460, 41694, 57464, 65704, 89934, 97963; `cluster` 26732 | A repair waited for ever to hear a majority of peers: with two or four voters, or by a configuration that it had lost with its snapshot | Half of the voters suffice, since they meet every majority, and peers report their voter count |
| `log` 35665, 41608 | A crash between repairing an old segment and syncing it left the repair in the page cache. I had synced only the segments that a start scans | A start syncs every segment |
| `log` 49706 | The simulator itself crashed, counting statistics without a leader | It counts earlier |

The seeds of the first, second and last rows pass when replayed at that commit with the fixes. The
third fix changes the schedule, so those replays only confirmed the unsynced bytes. Each of the three
bugs has a scripted test and a mutant, because chance finds them once in tens of thousands of seeds.

Nine more `cluster` seeds of that commit had the second cause. At commit 87a237d, 100,000 `log` seeds
left one failure, 38697: during a promotion, only two of five voters knew the damaged replica, and
both waited for it. It now also discards its log for one peer that is as up to date, which loses
nothing.

**`cluster` seed 90444 applied a retried upload twice.** One of three clocks is 347 days
behind when the log is created, and the leader has not heard the third. The first entries get that
time. Log time then jumps, and their idempotency keys expire within a second. A standstill of over
24 hours ends the same way. Expiry is part of the state machine, whose outcomes cannot change in a
rolling upgrade. The leader could refuse keyed writes until a majority's clocks agree, but then one
dead replica and one wrong clock would stop uploads. The check was left as it is.

The fix changes expiry after all, gated on the manifest's member list, which only an upgraded
controller writes. A step of log time of 30 minutes or more moves every key's time along with it. An
idle day would look the same, so the leader commits an empty command every 10 minutes. Two other
designs were dropped on paper: a field with the leader's monotonic idle time needs a format change
and resets at each election, and a leader-side copy of expired keys is lost on restart.

Repeating the threaded tests under load found one more thing, in 1 of 55 runs. A lagging follower
wrote a whole batch into one segment, which it then could not trim where its peers had. Segments now
end at the same entries however those are batched.

## The flaky tail cache test

The test posted an empty task to an event loop, to wait for a task that the previous one had posted.
With a concurrency hint of 1, Asio keeps a handler's own posts in a private queue until the handler
returns. `run_and_wait` returns slightly earlier, so the empty task could overtake. A program that
widens this window to 5 ms saw it in 200 of 200 tries, and in 0 of 200 with a hint of 2 (measured).
The cache was right, and the test now waits for the reply itself.

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### The log archive

The leader copies the log to `log/chunks/` in the object store, `log.chunk_kb` at a time, and reads
one chunk back every `log.scrub_interval_s`. It rewrites a damaged or missing chunk from its own
log. The newest records are in tail objects until a chunk holds them. The leader's metrics
`log_stored_position` and `log_checkpoint_position` show how far the store could be restored, and from where a restore would replay.

With `log.trim = true`, a replica deletes records from its disk once it has itself read their chunk
from the store and found it equal. Readers of those records are then served from the archive, which
is their only copy. Each log snapshot then also ends a chunk, so stale and rejected writes, which have no
record, are trimmed like any others.

Every `log.scrub_interval_s`, each replica checks that the archive lists the records that its own
log lacks. If one replica lacks records that the archive lacks too, any replica that holds them
archives them at once. Two node metrics raise the alert `KestrelDataCorrupt`:

| Metric | Meaning |
|---|---|
| `kestrel_node_log_log_missing_positions` | Positions that are neither in this replica's log nor in a listed chunk. The node's log names the first |
| `kestrel_node_log_log_damaged_archive_chunks` | Chunks that a read or the scrubber found corrupt, not of this log or in conflict with another, and that this replica cannot rewrite |

A node that needs such a record waits for it, so its partitions are reported as not covered, and
`kestrel backup` fails. Running nodes that have applied it are unaffected: do not restart them. Copy
the chunks back from a version of the bucket, or copy those under `log/chunks/` in a backup of this
cluster that hold the positions, without any suffix from the dot on. If no copy exists, restore a backup or load the catalog into a new
cluster.

### Recover the log

With three log replicas, one dead and a second restarted, recovery waits
for the dead one: writes fail and searches are refused. With five replicas, that takes a third failure.

Start the missing replica with its disk if you can. If you cannot, if a majority of the replicas
have started with empty disks, or if the commit marker is unreadable or ahead of them all:

```sh
kestrel recover-log --config cluster.toml                       # only prints each replica's state, and the risk
kestrel recover-log --config cluster.toml --accept-data-loss
```

The command says whether the reachable logs reach the commit marker. If they do, at most the last 2 s of writes are at risk, unless the store
failed then. Otherwise it names the time from which writes are at risk. The reachable replicas must be a majority of the log nodes in `cluster.toml`, and not all empty.
They adopt the most up-to-date of their logs. If their
disks are intact, nothing is lost. If one was erased or rolled back, writes that only it and the
unreachable replicas held are lost. A running node that applied such a write detects this and exits.
In that case erase the data directories of the hot and cold nodes, and of the unreachable replicas
before they return.

The same command accepts an outdated copy of the store, also while
the log is available.

It also starts replicas that wait for old entries, which none of them holds or has
trimmed. Those records are then read from the archive, or reported as missing.

If an old entry is corrupt on every running replica, the leader passes it by itself once it has read its record and all
earlier ones back from the archive. New replicas then begin after that entry, and rely on the archive for the rest. If the
archive lacks the record, the status reports `corruption` with `log_unreadable_entry_index`, and no new replica can join.
Start a replica that has the entry, or copy its chunk back. Otherwise run the command, which archives the readable records
and gives up the corrupt ones. Readable records between two corrupt entries of one 1 MiB block are given up too.
The leader keeps the segment file, and renames it to `INDEX.damaged` instead of trimming it.

If every replica has lost its disk, the log does not start. Restore from the store.
