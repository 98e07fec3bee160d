# Gating what an older release would apply differently

## Problem

The rule that keys do not age with a jump of log time was gated on `Manifest.members`, as a proxy for
"no replica of 0.1.0 is left". A new controller or `kestrel node` writes members whenever it runs
([review](review-of-safety-changes.md)). Comparing the two state machines showed more of the same kind:
`requires_no_mode` and `may_follow_uploads` change a command's outcome, and 0.1.0 search nodes ignore
`category_ids` and `replaces_product`. Only the upgrade procedure kept all five apart.

## Options

| Option | Verdict |
|---|---|
| The leader refuses new fields while a peer is old | Not enough: the leader can be the old one, and it admits everything |
| The state machine ignores new fields below a level | Replicas agree, but an acknowledged replacement would silently be an ordinary upload |
| A level in a command of its own | Followers and backups see only records, so they would not know it |
| The leader raises the level by itself | A new cluster would refuse new fields until that second update, and it needs a first manifest anyway |
| **A level in the manifest, raised by the controller and admitted by the leader** | Chosen. 0.1.0 preserves the unknown field, and a new cluster has it from its first manifest |

Three checks make it hold in any order:

1. **The client** sends a new field only after a confirmation that shows the level. An old leader
   confirms level 0. The level never falls, so a stale value only refuses.
2. **The leader** admits a rise only if every replica's last message, and the heartbeat of every search
   node of the manifest and of every running node, has the level. An old leader reports 0, so no
   controller asks it.
3. **A fence.** No list of nodes is complete: a paused gateway or a machine with the old package can
   appear later. Replicas therefore refuse records to a reader below the level, checked when the response
   is ready, because a long poll can span the rise. They also ignore a peer below it and send it no
   entries, so it stays in recovery. Safety rests on the fence; the heartbeats only avoid an outage.

## Checks

`tests.upgrade.feature_gate` restarts controllers and gateways first, with a log replica, a hot node or
a builder last, and then returns that node to 0.1.0. All three passed, run once, as did
`rolling_upgrade` (0 violations). The key rule itself is tested only in the state machine, since it needs
25 hours of log time.

Not covered: a replica that is restarted with 0.1.0 in the milliseconds between its report and the rise
is fenced only once the rise is applied. A dead log replica blocks the rise until it is removed.

## Release 0.3.0: a fence on every connection

The fence above covered only records and Raft messages. Two reproductions passed it. A gateway of 0.1.0 that
was paused through the upgrade still appended, with a key that had been revoked since. And a new controller
gave a builder of 0.1.0 a task that it misread, which duplicated rows for good. The first was easy to reach,
because each election emptied the table of heartbeats and so ended the 30 s wait for a silent node.

| Option | Verdict |
|---|---|
| A level field in every request | Each new method must remember it, which is how appends were missed. It does not protect a client from an old server |
| A greeting as the first call | One more round trip and state per connection, and calls must queue behind it |
| The level in the certificate | Certificates outlive releases |
| **The level as an ALPN protocol** | Chosen. OpenSSL negotiates it, 0.2.0 ignores it, and a call costs one comparison on either side |

Wrong guesses:

- **That the handshake could tell 0.1.0 from 0.2.0.** Their TLS settings are identical, and so are their
  appends. While the level is 1, the log therefore goes by the level in the sender's last heartbeat.
- **That this could be kept per connection.** A gateway of 0.2.0 appends on other connections than it sends
  heartbeats on. It is kept per certificate. After an election, such a gateway's writes wait for its next
  heartbeat, at most 500 ms.
- **That only 0.1.0 needs unpacked hits.** The recall monitor of 0.2.0 reads them for exhaustive searches, and
  would have measured against an empty reference. The form now depends on the kind of search.
- **That a replica should refuse Raft messages of 0.1.0 at the server.** With the real binary, the leader
  then never learned that the peer's level had fallen, and kept sending to it. The replica drops them instead.

Not covered: until the level is 2, a `kestrel` command of 0.1.0 can still read the status and change the
log's members, because those requests equal those of 0.2.0. It cannot append.

## Telling that a restarted node serves

`kestrel status` trusted a heartbeat for 3 s, longer than a restart takes, so the documented procedure
stopped both replicas of a partition: 15% to 18% of searches failed.

| Option | Verdict |
|---|---|
| A last heartbeat at exit | Misses a killed process |
| A shorter limit | Nodes would flap under load, and some restart is always faster |
| **The leader notes that the heartbeat's connection has closed** | Chosen for every status view. 0 of 434 searches failed in the same script (measured once) |
| **Accept only a heartbeat that arrived after the command began** | Chosen for `kestrel node wait`. It also covers a power loss, and a leader of 0.2.0, which is what search nodes report to during their upgrade |

## New message fields in the manifest

`feature_gate` found that log replicas diverged if a controller of 0.3.0 ran beside a replica of 0.2.0,
which rejects a delta of the three new `PoolSizes` fields. An earlier run had passed. The planner now omits
them at level 1. Every new message field of the manifest needs such a gate.

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Feature level

The feature level is a number in the manifest that decides what the log may contain. It is 0 for release 0.1.0,
1 for 0.2.0, and so on up to 4 for 0.5.0. A new cluster starts at its release's level. After a full restart, a
controller raises a lower level to 3 at once. It raises the level to 4 a few seconds after these nodes have all
reported the new release:

- every log replica, and every search node that holds a partition. Remove a dead one with
  `kestrel node remove`;
- every other node, unless the present log leader has had no heartbeat from it for 30 s.

`kestrel status` shows each node's release, and `--json` the level.

| | Before the level rises | Afterwards |
|---|---|---|
| API fields and endpoints that old nodes would misread, such as key rotation | Get 409 | Work |
| Nodes of 0.4.0 | Work, in whatever order nodes are restarted. A new controller gives their builders no task, and starts no build for a tier that still has such a node. Cold builds, and so handoffs, wait for the level | Refused |
| Commands of 0.4.0 | Work | Refused |
| Nodes and commands of earlier releases | Refused | Refused |

A refused node gets no records, changes nothing and answers nothing newer than it had. `kestrel status`
shows it as `refused`, and its peers log `NAME is refused, because its release is below feature_level=N`.
Install the new package and restart it.

### Tests of the limits of earlier releases' data

In the order of [docs/upgrading.md](../docs/upgrading.md): `VersionSparesAnImageThatWasUploadedAgainBeforeTheUpgrade`, `KeptProductsStayInMemory`,
`TwoReplicasConfirmACopiedStaleEntry`, `LostRecordMatchesTheIndexOfAnEarlierRelease`, `LostChunkHoldsTheOnlyRestoredTime` and `test_upgraded_import.py`.
