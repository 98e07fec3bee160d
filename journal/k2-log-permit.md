# K2: only a command permits a new log

## Problem

With the log volumes and a directory store unmounted, and the configuration directory reset as in a container,
release 0.4.0 created a second log, served an empty catalog as healthy, and stranded the writes that it
acknowledged. [l19-second-log](l19-second-log.md) proved that no rule could tell this from a first start. The
proof assumed that a first start needs no command.

## Decision

`kestrel bootstrap`, `restore` and `local` on a new directory claim the store and write `log/permit`. Nodes claim
nothing. The first log writes `log/created`, deletes the permit and then opens. The creation record in `state/`, the
cluster ID's prefix and the unit's writable directory are gone. Existing logs never read the permit.

| Option | Verdict |
|---|---|
| `log/origin` as the permit | It is never replaced, so `restore` could not follow `local --init-only`, and nothing could be used up |
| `log/owner` as the permit | A failed restore writes it too, and would permit an empty log |
| The permit in `init` | It may run before the store exists, or on a machine without it |
| The operator's store credentials for `bootstrap` | Their policy cannot write under `log/`. The first log node's settings need no new policy |
| A permit without expiry | A copy from before the first start would permit a log for ever. So would a `bootstrap` that ran before the mount, whose permit stays under the mount point |

`local` keeps the file `bootstrap-pending` until the permit is written. Without it, a wrong store key at the first run
left a directory that was no longer new and never started.

## Outdated copies that hold a permit

| Replicas | Result |
|---|---|
| The log is open | `match_log_marker` refuses a store with a permit and no `log/created`, and the replica exits |
| Some are empty | No log is created, because that needs every member to be empty |
| All are empty, over 24 hours after `bootstrap` | The permit has expired |
| All are empty, within 24 hours | A second log. Every input equals that of the first start, so this is a stated limit |

## Tests and cost

`test_bootstrap.py` and `SecondLogTest`. `test_only_the_original_configuration_creates_no_second_log` fails with the
binary of 0.4.0. A deployment needs one more command. `kestrel local` now reports a wrong store key itself and exits,
where its nodes used to log it and wait.
