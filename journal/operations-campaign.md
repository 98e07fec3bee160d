# An independent check of the promises during operator procedures

## Problem

Release 0.1.0 passed 703 random faults and still lost uploads, restored deleted images and accepted
revoked keys. Its campaign only broke nodes. It never ran an operator command, trimmed the log or
touched the store, and its last read-back came from running search nodes, whose memory hid gaps.

## Promises and their checks

"Before" is the checker and campaign at `05ac4ef`.

| Promise | Before | Now |
|---|---|---|
| An acknowledged write is never lost | Read back from running nodes | Also after erasing every disk but the log's, and from a restored backup, which reads each record |
| ... through trimming, replacement, wipes and lost files | Without load or other faults | Procedures, half of the wipes during a store outage |
| Searchable in 5 s at p95; absent in 5 s; visibility; 4 s freshness | Checked | Also during procedures |
| Exactly one tier; coverage claims no more than it has | Checked | Also for imported rows, and `allow_partial=false` |
| Upload times are kept and never decrease | Order only | Constant over time, equal in hits, equal to the file's; time filters |
| A catalog read reflects its gateway's own writes | No | Checked |
| An import undoes no write after its first attempt began; a live upload wins; an earlier delete affects nothing | No | Modelled per row |
| A repeated import changes nothing; a later one is refused, or sent as uploads | No | Checked |
| A backup is the state at one position, after every earlier write, keys included | No | Each backup is restored and compared |
| A key change takes effect in 4 s on every gateway | No | Checked on paused and cut-off gateways |
| A failed `node add` blocks no restart; 5 voters may become 4, 3 stay 3; readmission with any disk | Without load | Procedures |
| Node commands can be killed and repeated | No | Half of the first attempts are killed |
| A store outage or failed mount only costs time, and shows in the status | No | Fault in a fifth of the rounds, and a procedure |
| `category_id`, `category_ids`, `max_per_merchant` | No | Checked |

Not checked by this campaign, and left to the named tests: the 400 ms bound (late answers are only
counted; `test_coverage.py`), S3 (the store is a directory; `test_s3_access.py`), certificate roles
and revocation (`test_certificates.py`), overload (`test_overload.py`), upgrades (`tests/upgrade`),
`recover-log`, store ownership between two clusters, and recall. Segments stay below 100,000 rows.
The benchmark's own images are compared only by their count.

## Design

| Question | Options | Choice |
|---|---|---|
| How procedures and faults overlap | Two independent threads with node locks; faults as a context around each step | The context. Each step names the nodes that it needs and the log faults that would exceed the documented tolerance, such as a restart while one of three replicas is dead |
| Positions of imported rows | Read each back; compute them | Computed from the documented order and the last reserved position. The rows then enter the model as uploads, so every existing check covers them |
| When an import "has started" | Trust the manifest; observe it | Both. The first attempt reads a named pipe, so the test knows when it opened its input, and the manifest's position is held to that time. This found finding 1 |
| Comparing a restore | A separate comparison; the same checker | The same checker, with the writes cut off at the backup's position |
| Store outages | Rename the directory; swap a symbolic link | The link, which is atomic |

A wrong guess: the first run reported 30 `overstated_coverage` for time ranges. During an import, the
hot tier has two covered ranges with overlapping times, which `docs/api.md` allows. The check now
permits overlap between ranges of one tier and status. Without an import, it is the same as before.

## Evidence that the checks can fail

`tests/checker/test_check.py` and `test_operator_checks.py` hold a doctored history for each check.
With the binary of 0.1.0 (seed 1, `log.voter_timeout_s` left out):

| Procedures | Result |
|---|---|
| `revoke_keys` | 3 `revoked_key_accepted` on the cut-off gateway, and the merchant that this key deleted was missed by 200 searches. The paused gateway did not show the fault in this run |
| `erase_log_replicas delete_log_files` | The last handoff never finished: "the archive has no chunk with position=63349" |

## Findings

| # | Finding | Cause | State |
|---|---|---|---|
| 1 | An image deleted after the first import began came back, if that attempt was killed while it copied a pipe, or named a missing file | The start position was stored only after the input was opened | Fixed in `85966c5`, verified |
| 2 | A removed gateway answered writes with a valid key with 401, which clients take as final | A revoked certificate and a revoked key had one status code | Fixed in `dfbf3a8`, verified |
| 3 | `kestrel bench` reported up to 75,485 false violations | It counted every deferred answer after the first 100,000 | Fixed in `ab543b6`, verified |
| 4 | After an import without cold rows, `tiers=hot` claimed the times of earlier uploads that were cold, and the cold range claimed hot ones | With the watermark inside the earlier uploads, both ranges got their whole time span | Fixed in `7132b77`, verified on 405 such answers |
| 5 | The checker failed a run in which a merchant's registration was refused | It expected a read-back that the workload did not make | The workload now reads those merchants too |

Not investigated: `kestrel import` used 11 s of CPU and 75 s to copy 278,000 earlier uploads from a
trimmed log, at a load average of 200.

## Runs

Measured with `python3 -m tests.faults.operations_campaign` on 6 shared cores of a 32-vCPU AMD EPYC
virtual machine. Faults include those of the procedures and killed commands. No run had a crash, a
failure to recover, a lost write, a removed or hidden hit, or an accepted revoked key, and upload to
searchable was at most 0.75 s at p95.

| Server | Options | Load average | Faults | Result |
|---|---|---|---|---|
| `05ac4ef` | `--seed 1 --duration 0` | 140 to 230 | 106 | Findings 2 and 3; ended before the read-back |
| `05ac4ef` | `--seed 2 --duration 0 --log-replicas 5` | 140 to 230 | 112 | The same |
| `852f39d` | `--seed 3 --duration 0 --no-trim` | 100 to 140 | 105 | Findings 1 and 2, and one more `wrong_answer`, probably finding 3 |
| `a753961` | `--seed 4 --duration 0 --log-replicas 5` | 60 to 110 | 105 | Findings 2 and 4 |
| `a753961` | `--seed 5 --duration 0`, 5 procedures | 80 to 105 | 53 | Pass |
| `ab543b6` | `--seed 1 --duration 480`, 9.7 minutes in all | 50 to 110 | 210 | Findings 2 and 5 |
| `db870f6` | `--seed 6 --duration 0`, 4 procedures | 70 to 110 | 47 | Finding 4 |
| `7132b77` | The same | 55 to 85 | 42 | Pass |

Most runs shared their cores with a second one, and the load generator then fell behind: in the run
with seed 4, 36% of its searches failed, with a send delay of 2 s at p95. The long run had its cores
to itself for 370 s, in which 84% of 740,134 searches were complete, 9% partial, 1% refused and 6%
unanswered. These are no availability figures, since a fault is active most of the time.

No run of all 12 procedures was made after the last fix.

## Second check, after the work on speed and scale

The changes since `ea75189` were read for violations of the guarantees, and the campaign was extended,
because its settings had reached few of the new mechanisms.

| Promise | Check |
|---|---|
| Eviction by compaction and restarts from deltas lose and revive nothing | `evict_and_restart`; deltas of 1,000 positions throughout |
| Splits and joins lose nothing while vectors are filtered per node | `split_and_join`; partitions of 30,000 rows |
| ID filters never shorten a lookup or a product's list | The existing checks; the verdict counts the reads sent while a gateway had every filter |
| A replacement shows the old or the new set | A fifth of the workload's writes |
| An export is the state at its position | `export`: images and delistings are compared with the model. Vectors and rules are not |
| The same holds on shared hosts | Hot and cold nodes share a namespace, so network faults hit both |
| A rotation of the operator's certificate can be killed and repeated | `rotate_certificate` |

Not exercised: replicas added for load, paced downloads of large files, S3, and memory limits.

### Findings

| # | Finding | Cause | State |
|---|---|---|---|
| 6 | The certificate that an interrupted `rotate-certificate` had installed stayed valid | The repetition revoked only the one before it | Fixed in `91144f7` |
| 7 | A released hot segment could leave its deltas on the disk until the next start | A queued save created the directory again | Fixed in `aeae8ee` |
| 8 | Seed 13: 198 of 2,193 uploads were not searchable within 5 s, which fails the p95 | Every hot node lost power during a burst of 60,000 uploads. A segment serves only after linking every replayed row, which took 70 s at a load average of 160. A restart with 120,000 similar rows takes 12 s on quieter cores (155 us of CPU per row) | **Open.** A segment could serve by scanning its unlinked rows while no other replica serves. The cost in latency is not measured |
| 9 | Seed 14: a log replica needed about 185 s to recover from corruption, over the limit of 180 s | The fault damages 8 bytes of every file, and an untrimmed log has many. The repair fetches one damaged range and then loads the log again, snapshot included: 659 times, at about 0.25 s each. The other four replicas served meanwhile | Fixed: one scan lists every range, and each is located by reading from the previous one. The campaign was not repeated |

An emptied partition whose siblings are over half full is never joined. That follows the policy, and
costs little.

Wrong guesses in the new procedure: it first used image IDs of the benchmark's range and deleted by
merchant, and the checkers rightly reported both. It then required a cold join, so the first runs of
seeds 11 to 13 ended with a timeout after 118 to 139 faults. Their histories had no violation but the
missing read-back. The procedure now counts cold joins without requiring one, and the seeds were kept.

### Runs

Measured with `python3 -m tests.faults.operations_campaign DIRECTORY`, three at a time on 4 or 5 cores
each of a 32-vCPU virtual machine, beside the CI run. The server of `aeae8ee` and `f2053a0` differs
only in the feature gate of reads. Later commits to `src/` were not part of any run.

| Server | Options | Load average | Faults | Compactions | Loads, builds from deltas | Splits, joins (hot; cold) | Replacements | Filtered reads | Result |
|---|---|---|---|---|---|---|---|---|---|
| `aeae8ee` | `--seed 11 --duration 480` | 73 to 180 | 159 | 62 | 108, 164 | 13, 15; 21, 1 | 2,157 | 2,478 | Pass |
| `aeae8ee` | `--seed 12 --duration 480 --log-replicas 5` | 67 to 181 | 171 | 45 | 98, 147 | 11, 11; 31, 0 | 2,376 | 3,039 | Pass |
| `aeae8ee` | `--seed 13 --duration 480 --no-trim` | 52 to 175 | 158 | 30 | 79, 138 | 13, 11; 32, 2 | 2,507 | 2,593 | **Fail:** finding 8 |
| `f2053a0` | `--seed 14 --duration 420 --log-replicas 5 --no-trim` | 38 to 115 | 147 | | | | | | **Fail:** finding 9; ended before the read-back |
| `f2053a0` | `--seed 15 --duration 420` | 38 to 115 | 188 | 47 | 93, 129 | 10, 15; 24, 3 | 2,218 | 3,007 | Pass |
| `f2053a0` | `--seed 16 --duration 360 --no-shared-hosts` | 58 to 115 | 166 | 42 | 92, 125 | 9, 10; 17, 3 | 1,868 | 2,442 | Pass |

An import's commit counts as one split or join. No run had a lost write, a removed or hidden hit,
overstated coverage, a wrong answer or a crash. Neither run without trimming passed, and neither was
repeated.

Further runs on 2 cores, at `819d3ac` or `48b752a`, without a violation:

- Partitions of 120 rows and deltas of 20 positions, 64 rounds of faults and exact counts: 80 hot
  splits, 78 hot joins, 416 compactions and 115 loads from deltas.
- Hot nodes with 12 MB and 1,200 uploads per second, with restarts. 19% of the answers were partial,
  because both replicas unloaded segments for newer snapshots.
- `tests.upgrade.rolling_upgrade --images 60000`, and 2,502 product lists through ID filters on
  segments of 0.1.0.

### Second reading of changed tests

| Test | Verdict |
|---|---|
| `test_product_images.py`, `min_log_position` | As strict. The position is that of the setup, so reads still race with every replacement. Without it, a read could validly precede the first set |
| `test_resource_limits.py`, `test_lookups.py` | As strict: they wait for the state that they asserted |
| `test_certificates.py`, `test_check.py`, the checker, `campaign.py` | Stricter |
| `test_handoff.py`, `rolling_upgrade.py`, `mutants.py` | Equivalent |
| `test_year.py` | Was weaker: 3 months instead of 5, and no assertion of a cold split. Restored, with a partition size at which that split happens |
| The simulation's mutant of joins | Added and then removed; a unit test checks the same line |

## Third check, after the new import, scheduler and eviction

[import-check.md](import-check.md) describes the checker's new model and procedure.

### Findings

The code of both faults was unchanged since release 0.2.0.

| # | Finding | Cause | State |
|---|---|---|---|
| 10 | Seed 14: a hot partition grew to 91,000 rows at a limit of 30,000, and was never split | 60,000 of its 66,000 rows were distinct vectors around one center. k-means++ gave the other centroids to the outliers, so no boundary crossed the cluster for balancing to move, and the builder took the rows for identical. Earlier runs had more outliers, because their load was ten times higher | Fixed: if one cell has over 75% of the sample, training clusters the half nearest to it. In 12 generated cases, 6 had left 92% in one child; now none leaves 60% |
| 11 | Seed 13: the log stopped for good during `node replace` of a dead replica of three | The new replica voted before the dead one was removed, which made four voters. It then restarted. Two of four cannot commit its rejoin, and the dead one answers no poll | Fixed: the command first removes a silent replica, which leaves two voters that both hold every commit. Removing first in every case was rejected, because it gives up a live replica while the new one catches up. The check now repeats until the new one votes, because the old one may die during the command |

A replica that dies after the command has started still leaves that state, if the new one restarts
before the removal. These are two failures of three replicas, which is the documented limit.

### Runs

Measured with `python3 -m tests.faults.operations_campaign DIRECTORY` on shared cores of a 32-vCPU AMD
EPYC virtual machine. Runs on 3 cores have a tenth of the peak load.

| Server | Options | Cores | Load average | Faults | Searchable, p95 | Result |
|---|---|---|---|---|---|---|
| `d6b77c7` | `--seed 14 --duration 420 --log-replicas 5 --no-trim` | 3 | 33 to 64 | 188 | | **Fail:** finding 10; ended before the read-back |
| `a4f6de4` | `--seed 1 --duration 0 --import-first`, 2 more procedures | 3 | 55 to 76 | 23 | 0.25 s | Pass |
| `a4f6de4` | `--seed 2 --duration 0`, 3 procedures | 3 | 55 to 76 | 39 | 0.27 s | Pass |
| `d5bdaa0` | `--seed 13 --duration 480 --no-trim` | 3 | 55 to 58 | 65 | | **Fail:** finding 11; ended before the read-back |
| `fc9b68a` | `--seed 21 --duration 420 --log-replicas 5 --import-first` | 4 | 46 to 70 | 194 | 2.53 s | Pass |
| `cec26c5` | Seed 14 as above, after both fixes | 4 | 48 to 71 | 179 | 0.73 s | Pass |
| `6ae3fc8` | Seed 13 as above, after both fixes | 3 | 52 to 82 | 252 | 0.76 s | Pass |
| `92039ba` | `--seed 22 --duration 480 --import-first` | 4 | 53 to 93 | 198 | 0.97 s | Pass |

The last three had eviction in place, with 391, 226 and 686 evictions. The four long runs that passed
checked 70,069 writes and 520,768 hits, and restored 11 backups. A seed fixes no timing, and the second
run of seed 14 had the full load, so the evidence for each fix is its own test, which fails without it.

Finding 9 is smaller, not gone: a replica with 979 damaged ranges fetched them in 32 s, and voted
after 47 s. Finding 8 did not recur, but seed 13 was repeated only at a tenth of the load.

### Third reading of changed tests

| Test | Verdict |
|---|---|
| The deleted test that a short stall sheds no read | Had no replacement, and no longer held: 20 reads were shed after 200 ms at half load. Fixed in `29e1723`, with the test |
| The deleted tests of equal shares of idle capacity, and of a stopped search in both tiers | Had no replacement, and still hold. Restored |
| The feature level's tests | No longer covered a write with a version. Restored in `write_admission_test.cc`; `tests.upgrade.feature_gate` sends no field of the new level before it rises |
| The allowance's estimator | Its limits rose fourfold with the allowance itself |
| `SmallHotNodesDoNotLimitColdPartitions` | Looser for the hot limit, 4.5M rows instead of 2M, since eviction needs no copy. Its subject, the cold limit, is unchanged |
| Tests of compaction, loop scaling, the batch timer, start positions and 0.1.0 processes | Replaced by tests of the new mechanism, or gone with their code |
| The other changes up to `0ec5fd7` | Equivalent or stricter |

## Fourth check, before release 0.3.0

### Runs

Measured with `python3 -m tests.faults.operations_campaign DIRECTORY` on 8 shared cores each of a
32-vCPU virtual machine. Each seed ran once. Later commits to `src/` were not part of any run.

| Server | Options | Load average | Faults | Evictions | Searchable, p95 | Result |
|---|---|---|---|---|---|---|
| `fdceba9` | `--seed 31 --duration 480 --import-first` | 3 to 22 | 294 | 427 | 0.41 s | Pass |
| `e3092d5` | `--seed 32 --duration 420 --log-replicas 5` | 5 to 58 | 170 | 251 | 0.53 s | Pass |
| `e3092d5` | `--seed 33 --duration 420 --import-first` | 5 to 66 | 226 | 299 | 0.33 s | Pass |

They checked 49,310 writes and 344,313 hits, and restored 8 backups. The campaign imports no versions.
In a separate run without faults, imported versions survived a repeated import, a backup and a restore.

### Findings

Both come from reading `d7c1767`, and were reproduced on a `SegmentStore`, not on a cluster.

| # | Finding | Cause | State |
|---|---|---|---|
| 12 | A read returns an entry of a truncated term, if a misplaced copy of it follows a damaged entry | The search behind the damage accepts the first frame with the index | Fixed: the read fails if the segment has a second frame with that index. It still accepts the copy if the original is damaged too |
| 13 | A damaged entry is not repaired if an abandoned, damaged one precedes it since the last checkpoint | The read reports the earlier index, and `locate_entry` does not cross damage | **Open.** The read fails on that replica until the entry is trimmed |

## A store outage with a restart of the log

`interrupt_store` waited for a `store_error` in the status before it ended the outage. After a power loss of the log, recovery waits for the store's commit marker,
and the status has no nodes, so each waited for the other. Sparing the log would have lost that combination. The procedure now ends the outage if the status says that
recovery waits for the store, and then requires the `store_error` in a second outage.
