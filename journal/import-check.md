# An independent check of the import that is older than every write

## Problem

Release 0.2.0 passed its campaign, and its import still undid revocations, relistings and earlier
deletes. The campaign had imported only rows, and the checker had modelled the rule of that release,
under which an earlier delete affected nothing. After the redesign, the checker had a minimal edit
that still knew only rows. Reading it showed four more gaps:

| Gap | Effect |
|---|---|
| The aborted attempt had the same files as the committed one | Whatever it left behind looked right |
| The commit was exempt from the order of positions | The server could state any commit position |
| Every merchant was registered with a `PUT` | That drops all imported lists, and no merchant lacked a mode |
| Only a seed whose first procedure was the import had imported hot rows | One seed in 16 |

## Promises and their checks

| Promise | Check |
|---|---|
| The result is the same as if the import had come first | The model, for every read. Each of 16 kinds of write is sent before, during and after the import, beside the random workload |
| All of it is visible at one position, or none of it | Each merchant gets one new state at the commit. Searches and counts are compared at their `as_of_position` |
| An upload gets 409 until the merchant has a mode | Both directions. A third of the merchants start without one |
| Killed, failed and aborted attempts leave nothing | They have other rows, rules and delistings for the same merchants. One is aborted while staging, and one with its row files written |
| A repetition changes nothing, and fails with other rows, rules or delistings | Each is run. Fifty earlier writes are repeated with their keys |
| Uploads keep their tier, and only old imported rows are cold | The watermark of every answer is bounded while handoffs are paused or requested by the procedure |
| The reserved positions are `missing` only while an import runs | `import_pending` is checked for its positions, its times and the client's clock |
| `--as-uploads` applies rules and delistings as older than every write | Final state only, because the command prints no positions |
| Exports and backups hold the state at their position | Exports are now compared for rules too |

Not checked here: an input that changes between the two reads, `--keep-existing-rules`, images that
move between merchants, the hot tier's headroom, and clusters of earlier releases.

A one-off probe imported into a cluster restored from a backup, with and without trimming and a
handoff, and then imported its export into a third cluster. All three cases matched the model.

## Design

| Option | Verdict |
|---|---|
| List which imported item each kind of write overrides, as the server and the former checker do | A second copy of the server's reasoning, which would share its omissions |
| At the commit, apply the merchant's earlier writes to its imported state | Chosen. It is the documented sentence, and needs no code per kind of write |

Wrong guesses:

- The first run reported 181 `overstated_coverage`. A pending range has the times of its own attempt,
  and the checker compared them with those of the committed one. Each attempt now has its own.
- The mutant that keeps an aborted import's rules passed at first. The only aborted attempt was killed
  as soon as it was pending, before it had staged anything. Hence the second one.

## Evidence that the checks can fail

`tests/checker/test_import_checks.py` has a right and a wrong history for each kind of write in each
phase. The mutants of `tests/faults/mutants.py` gave these violations (measured, seed 1; each binary was
built by hand and passed to `check_import`):

| Mutant | Violations |
|---|---|
| Undoes earlier deletes | 3,923 `removed_item_shown`, 1,365 `wrong_answer`, 496 `both_tiers_or_neither`, 60 `lost_write` |
| Undoes relistings | 37 `lost_write`, 250 `overstated_coverage` |
| Undoes revocations | 26 `lost_write`, 14 `hidden_item_shown` |
| Keeps an aborted import's rules | 53 `hidden_item_shown`, 46 `lost_write`, 813 `overstated_coverage`, 14 `wrong_answer` |

The runs of the whole campaign are in [operations-campaign.md](operations-campaign.md#third-check-after-the-new-import-scheduler-and-eviction).
