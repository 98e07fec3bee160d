# Audit of release 0.5.0

The auditor wrote none of the audited code. All figures are measured on 8 shared vCPUs of an AMD EPYC virtual machine, at load averages of 30 to 230
on its 32. So a bound that held is evidence, and no run measures speed. The commits are `0364ae9e`, `da4c9d3d`, `0f0f95d9` and `c8093614`.

## Finds

| Find | Evidence | State |
|---|---|---|
| An overloaded gateway corrupted its heap and crashed | Operations campaign, seed 9301 | [Fixed](v-finished-read-waits-for-slot.md) |
| `merchant_ids` of 6,000 images, all far from the query: recall 0.945, and 2.5% lacked the best match | A reproduction of 0.3.0. Release 0.4.0 has 1.000 | Fixed in the calibration of the group factor; 1.000 at `0f0f95d9` |
| With `--versions`, an import deleted an acknowledged image whose `PUT` had the files' *own* version | H, seed 9202 | Intended, for files that hold each product's whole set. The manual named only lower versions, and now has this case |

## Runs

| Name | What | Result |
|---|---|---|
| A | `tests/checker` with the additions below; seeds 9101 to 9104, 951, 952 and 957; 3 or 5 log replicas; a fifth of the peak load | 69,000 writes, 101,000 searches, 1,700 erasures. No violation but one documented exception, below |
| H | The history campaign of the 0.3.0 review, which shares no code with the checker; seeds 9201 to 9203, 953 and 954; directory and S3 stores | 227 faults. Four runs held, and 9202 is explained below |
| C | `tests.faults.campaign`, seeds 9401 and 955 | 78 faults, no violation |
| O | `tests.faults.operations_campaign`, seeds 9301, 956 and 9302 | 9301 ended in the crash after 169 faults, with no violation until then. 956 and 9302 passed with 46 and 126 faults, after the fix |
| R | The 186 reproductions of the 0.3.0 review | 180 pass. Four show documented limits. Two no longer apply: the growth of the log beside a stopped voter, and a rolling upgrade from 0.2.0 |
| S | The 17 scripts of the 0.4.0 review on files, services and users | 16 pass. A log restart after the loss of a zone with two of five replicas waits, as documented |
| U | `tests/upgrade` with the data of 0.1.0 to 0.4.0; `rolling_upgrade` and `feature_gate` from 0.4.0; each twice | All pass |

Seven scripts of R failed at load averages of 48 to 117, and passed on their second run, four at a time instead of nine. Four had
waited too long for builders, which run at a low priority. Two missed a step of their set-up, and one a latency bound (0.47 s). Those are misses under
saturation; they were not run on 0.4.0. 199 scripts ran on `0364ae9e`, and the four that need an old binary later. Only the failed ones and those of recall ran again.

Nine scripts needed a documented change: `kestrel bootstrap` (4), the store's start before `kestrel local`, `key rotate`, `keep_unchanged` with `--append`, an
erasure instead of a deletion, and `node.zone`. H needed `key enable` after a restore.

## What the checker omits

No campaign had attributes or erasures beside the full set of faults, and the operations campaign has no zones. The checker never reads an erasure's state or a
file, sets no `accuracy`, does not check that the hits are the best ones, allows a score error of 0.02, and restores only full backups. Run A added these, in a script outside the repository:

- Three zones that are killed, paused, cut off, powered off, erased or rolled back, beside the random faults. Appended rows have attributes. One variant expires the log after 20 s, and one starts as 0.4.0.
- No omitted image may beat a proved hit by 0.002, which is also the score tolerance. Removing the first hit from 50 recorded answers gave 51 violations.
- After `done`, a scan of every node's files, the store and the restored clusters for the float16 bytes of each erased vector. Every scan had to find kept vectors.
- Restores of an incremental series, to a position, through the archive, and from the store after a power loss of all nodes. Each is compared with the history at its position.

## Promises

The IDs are those of the 0.3.0 review. "Scripts" means that R or S test single cases of the group. "Not checked" leaves a promise to `make test`.

| Promise | Evidence |
|---|---|
| P1, P12-P26: no acknowledged write is lost; recovery, trimming and repair of the log | A, H, C, O, U; scripts |
| P2: searchable within 5 s at p95 | A, C, U: p95 of 0.2 to 1.0 s with the faults |
| P3, P9, P27, P32-P34, P36: a removed item is absent within 5 s | A, H, C, O |
| P4, P37-P41: coverage is stated and never overstated | A, H, C, O |
| P5, P42, P43: a partial answer within 400 ms without the cold tier | A: 1,597 searches during such faults, none late or failed |
| P6, P28-P31, P35: visibility rules hold, or the search is refused | A, H, C, O |
| P7, P10, P46-P54: exactly one tier; handoffs, rebuilds, splits and eviction | A, H, C, O; scripts |
| P8, P17, P44, P45: latency and extra attempts during one paused node or an election | Not checked: they need idle cores |
| P11: 2,000 searches/s at full size | Not checked |
| P55-P63, P65-P67: search fields and their recall | H, A; scripts; the second find |
| P64: recall on all corpora | Not checked |
| P68-P81, P84-P89: atomic, idempotent and versioned writes; catalog reads | A, H, O |
| P82, P83, P90: conditional requests, the schema, the memory of ID filters | Not checked |
| P91-P112: overload and memory | Scripts; the first find. Goodput was not checked |
| P113-P122: keys and certificates | H and O for revocation and rotation; scripts |
| P123-P132: the object store | H with S3, store outages in A and O; scripts |
| P133-P165: import and export | H, O; scripts; the third find |
| P166-P173: backup and restore | A, H, O; scripts |
| P174-P189: node operations and repair | O, H; scripts |
| P190-P199: stored data and upgrades | U, A; scripts with the binaries of 0.1.0 and 0.2.0. Rolling upgrades now start at 0.4.0 |
| P200-P220: status, client, examples and console | Scripts only |
| P221-P229: demo, package and installation | Not checked |
| Zones: searches and writes go on without one | A: 2,670 searches and 2,635 writes from 4 s into such a fault, none partial, late or failed. S. `zone_imbalance` was not checked |
| Attributes: filters and values hold at `as_of_position`, with versions, in appends and restores | A. Limits and exports were not checked |
| Accuracy: `exact`, `exact_first_hit` and `is_first_hit_exact` are true | A: 91,000 answers, against the checker's own images, in partitions of at most 30,000 rows |
| Erasure: deletes at once, and leaves no vector after `done`, also in later backups | A: up to 5,048 erased vectors in a scan, none found, also after a zone returned with old disks and after the upgrade. `done` after 9 to 30 s. Values and buyer lists were not scanned |
| Retention: expiry changes no answer, backup or restore | A, seeds 9102 and 952. `--base-position` was not checked |
| Site loss: the store has every write older than 10 s | A: it lacked at most the last 1.8 s, in seven runs |
| Incremental backups restore alone, also with `--keep` and to a position | A. A position inside an erased write was refused, as documented. Their size was not checked |
| `--append` adds exactly the absent rows, atomically, and repeats safely | A, with killed commands and erasures; S. `--snapshot-version` and `embedding.model` were not checked |
| `keep_unchanged` keeps tier and time | A, S. It gets 503 while the cold tier is down, as does a late deletion of a merchant |
| Draining: `/readyz` fails, and requests are served for 5 s | A: over 2,000 requests, none without a reply. The exit status was not checked |
| `X-Request-Id` in every reply; `Retry-After` with 429; the slow search log | A: 285,000 replies; S. `profile` was not checked |
| Leading zeros and unknown import fields are refused; a log needs its permit | S, R |

## Violations that were not faults

- **H, seed 9202, three hits.** Its checker took a `tiers=hot` answer just before an import's commit for one after it, because an unrequested range has no `import_pending` reason.
  It now recognizes the import's own range. Accepting both states in between did not work, since it compares a search with only one.
- **The same run, 627 reads.** They all lacked the image of the third find. With that one deletion added, the history has no violation. The workload now gives a different set of images a different version.
- **A, seed 9104, three deletions** were stale although the image's last upload had no version. Each had been saved by a versioned `PUT` and uploaded again under 0.4.0,
  which `DeletionVersions` in the OpenAPI file lists as an exception. Seed 957 sends no versioned deletions of images.

## After the last fixes

The runs above were repeated on `de44afe3`, with new seeds, at load averages of 90 to 130. Only the hot tier's rule for later pages (K94) changed afterwards.

| Runs | Result |
|---|---|
| A, seeds 77411, 77412 and 77417; H, 77413 and 77414; C, 77415; O, 77416 | All pass |
| U: stored data, the feature gate and a rolling upgrade from 0.4.0 | All pass |
| R and S | The same documented limits as before. Nine scripts timed out or failed their set-up under that load, and none showed its bug. Two passed a second run, and the other seven passed on quieter cores |

The 0.4.0 review's scripts on zones had failed on saturated cores. They ran again on `de44afe3`, once each, on eight cores of their own:

| Script | Adaptation | Result |
|---|---|---|
| `zone_loss.py` | Declares `node.zone` | Passes: from 5 s to 85 s, none of 16,048 searches failed. On shared cores it had failed twice, with cold timeouts |
| `gray_failures.py` | Omits each fault's first 3 s | Passes. On shared cores its control had failed twice |
| `rolling_restart.py` | Each search machine has its own core. Its load and assertions are unchanged | Passes. The original, with shared cores, usually fails |
| `zone_loss_full.py` | Declares `node.zone` | **Fails.** No search failed and nothing was lost. But the repair filled two hot nodes, and 116 uploads got 429 between 165 s and 177 s after the loss, during the handoff that followed. Not fixed |
| `log_majority.py`, `zone_outage_and_log_restart.py` | Not repeated | **Fail**, for the [documented limit](log-during-zone-outage.md) |
