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
