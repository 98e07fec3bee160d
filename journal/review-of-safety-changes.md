# Review of the changed tests and the new safety code

A fault test that is changed after a failure must be replaced by one as strict, and checked by someone
who did not write the change. This review was made by a model that wrote none of the changes. It covers
7987d76 to 7132b77, by reading unless a run is named.

## Changed tests

| Change | Verdict |
|---|---|
| (a) Forced recovery only with current disks | **Hid no fault, but was wider than its reason; narrowed.** The scenario is new. Losing one replica and another's segments may lose an entry that the third lacks, as documented. But the test required a current disk on every member, and the documented guarantee needs only one intact survivor. It now requires just that |
| (b) A corrupt entry in a trimmed log | **Was wider than its reason; narrowed.** It tolerated any corrupt entry once a replica had trimmed anything, and the retention check exempts that replica too. Only reading the records back limited it. Every entry that no replica has trimmed must now be on the disk with a valid checksum |
| (c) Messages arrive before a restart | **Hides no fault.** A late append of the dead leader allows the discard, which is right: a leader holds every committed entry, and the replica then recovers like any rolled-back one. The wait isolates the rule under test, and both of its outcomes are asserted |
| (d) Counting membership changes earlier | **As strict.** Only counters moved |
| (d) Seed 38697 | **A product fix, and sound.** A peer whose last entry is at least the damaged log's last readable one holds whatever that replica helped to commit, and recovery still follows. The two-voter scenario got an uncommitted entry so that it still needs the voter count; the new scenario covers equal logs. Each rule has a mutant |
| (e) A lost S3 completion | **Stricter.** The caller had to repeat the upload, and now the client does. Success needs a second upload with a confirmed completion; the mock denies any further request |
| (f) `log_awaited_member` | **As strict.** The comparison is an equality, so no other name can join it. `test_health.py` asserts that metric's value, and the dashboard is now checked too |
| (g) Keys and a jump of log time | **A product fix; the check is unchanged.** The simulated controller records a member with its first manifest, as the production one does. See below for divergence |

With (a) and (b) narrowed, `simulate log` passed seeds 1 to 20,000, with 3,692 forced recoveries and
26,730 corrupted files (simulated; three cores of the 32-vCPU AMD EPYC virtual machine). No mutant was
written to show that either narrowed check finds more than before.

### Can replicas diverge through (g)?

Not among replicas of this release. The shift depends only on entry times and replicated state, and
snapshots hold the shifted times and the empty generations. The idle command is `open_log`, which 0.1.0
applies the same way.

During an upgrade they can. The gate is a manifest with members. A new `kestrel node add`, `remove` or
`replace` writes members, and so did a controller that restarted after the package was installed and
before the controllers were stopped. If a leader of 0.1.0 is then idle for 30 minutes, only the new
replicas extend the keys. A key that is reused just over 24 hours after its first use is then applied by
old replicas and deduplicated by new ones. The procedure now stops the controllers first and excludes
`kestrel node`. **No code enforces that order.** No test runs the leader's 10-minute timer either; if it
failed, keys would last longer, not shorter.

### (h) Other assertions

| Change | Verdict |
|---|---|
| `RouteCoversNearestNeighborsWithFewPartitions`: at most 4.5 partitions, was 4 | **Loosened**, with coverage raised from 0.97 to 0.985. A cost limit that follows a design change |
| `RejectsFutureUploadTimes` removed | The parser refuses times more than 5 minutes ahead of the importing machine, and the import clamps the rest to log time. The clamp had no test: added `NoUploadTimeIsLaterThanTheStartOfTheImport` |
| A merchant filter searches every partition only if the result is short; a reservation may follow uploads; a silent handshake takes no slot; `auto` needs `match_score`; a handoff step is 400,000 rows; a changed version byte is `kUnimplemented` | New behavior, asserted exactly. `DamagedVersionOfACachedFileIsRepaired` covers the last one's risk |
| The checker lets ranges with the same tier and status overlap in time | **Unchanged without an import, which is all that the old check saw.** With one, it also never compares a range with uploads on the other side of the import's first or last position, whatever their tier or status. Those times do overlap by design, also between tiers, as `docs/import.md` describes. Time-filtered searches are still checked row by row |
| The workload reads back merchants whose registration was refused | **Stricter.** The checker is unchanged, and a refused registration that took effect is now found |
| The upper graph layer has 51 to 321 nodes, was exactly 100; pruning is tested at degree 4 | Looser, because promotion now depends on the data. `DataShapesTest` checks recall |
| `BootstrapPagesLargeRuleSets` compares list sizes, not one buyer's visibility | Different, not weaker |
| The log simulation compares records, not a hash of the state; a disk error excuses a stop | The real state machine replaced the hash chain. Every replica's records are compared and read back |
| Tests of `get_oldest_replay_position`, the 51-bit position limit and the rule Bloom filter removed | The function and the limit are gone. `RandomRulesTest` checks rules against a model |
| The tail cache and connection limit tests wait differently | Same assertions; the races were in the tests |

No mutant was removed, and the Makefile's seed counts and timeouts are unchanged. The cold recall
limits rose from 0.95 to 0.96.

## Faults and their tests

Names with `test_` are pytest tests. "Script" means that an ad hoc reproduction also passed, run once
at 7132b77.

| Fault | Case | Tests | Script |
|---|---|---|---|
| Lost log records | Replacement, wipes, lost `*.log` files; hot restart and backup | `test_unarchived_records_survive_the_loss_of_each_replica_in_turn` (5 cases) | All 3 modes |
| | A metric shows a gap | `test_gap_in_the_archive_is_reported_and_never_covered` | |
| Import after uploads | Upload before the import, or after an abort; deletes; `uploaded_at` | `test_import_after_uploads_and_an_abort_undoes_no_write`, `ImportAfterUploadsUndoesNoWrite` | Yes |
| | Upload while the files are read | `ImportAfterUploadsUndoesNoWrite` (between the start and the reservation) | |
| | No fallback | `test_later_import_needs_as_uploads` | |
| Revoked keys | Every scope, key creation, a waiting search | `test_resumed_gateway_does_nothing_for_a_revoked_key`, `test_waiting_search_fails_if_its_key_is_revoked_meanwhile` | Yes |
| Another cluster's store | | `test_cluster_leaves_the_store_of_another_cluster_unchanged`, `OwnedStoreTest` | Yes |
| Certificates | Roles; revocation | `test_no_node_certificate_alone_creates_keys`; `test_removal_revokes_the_certificate_on_every_server_permanently` | |
| Failed sync | Simulated page cache | `EntriesThatARestartFindsAfterAFailedSyncAreDurable` | |
| Import files | Gzip members | `EveryGzipMemberIsRead`, `DamagedGzipIsRejected` | |
| | `202601311900` | `CsvErrorsNameFileRowAndField` | |
| | No merchant mode | `test_merchants_without_a_mode_stop_the_import_and_later_deletes_hold` | |
| | `listed` column | `StateThatWouldBeIgnoredIsRejected` | |
| `tiers=auto` | | `request_json_test.cc` ("tiers=auto requires match_score"), `test_auto_tiers_send_the_match_score` | |
| Health | Dead and removed nodes | `test_dead_nodes_stay_listed_after_the_log_restarts_until_they_are_removed` | |
| | No store; console | `test_empty_mount_point_is_reported_and_stays_empty`; `test_console_lists_problems_and_explains_a_log_outage` | |
| Setup | `init` without a shared store | `SeveralMachinesNeedASharedStoreAndReachableAddresses` | |
| | Future `before_time` | `test_handoff_before_a_future_time_is_refused` | |
| | Container limits | `CgroupLimitsTest` (parsing only) | |
| | `local --set node.memory_mb` | `test_cluster_wide_memory_setting_overrides_the_shares_of_roles` | |
| | `node add` and `data_dir` | `AddedNodeStoresItsDataBesideOtherNodes` | |
| Rule changes | | `OneWriteCostsItsSize`, `ListsAreAppliedOutsideApplyEntryAndModesAtOnce`, `test_burst_is_accepted_and_does_not_delay_a_removal` | Yes |
| Overload | | `OverloadedHotTierKeepsItsGoodput` and its cold twin (simulated nodes), `ReadThatIsNotAdmittedGets429WhileOtherClassesAreServed` | |
| Connections | | `test_abandoned_searches_release_their_connections`, `test_search_key_that_fills_every_connection_excludes_nobody` | Yes |
| Log membership | Timed-out `node add` | `test_timed_out_addition_leaves_no_member`, `test_killed_addition_blocks_no_restart_and_leaves_no_member` | `learner` |
| | 4 of 5 | `test_four_of_five_replicas_restart_and_readmit_the_fifth` | |
| Name lookups | Slow lookups; a log line | `LookupMayTakeLongerThanTheSetupTimeout`; `FailedLookupNamesTheHostAndIsRepeated`, `test_waiting_log_reports_the_silent_member_and_the_cause` | |
| Store throttling | Backup; import | `test_backup_and_restore_outlast_throttling`; `test_import_builds_and_loads_finish_while_requests_are_throttled` | |
| Applying the log | After a handoff | `SmallRecordsReachASegmentAsOneBatch`, `SlowCatchUpDoesNotHoldUpTheLiveStream` | |
| | Delisting; merchant delete | The bursts `delistings` and `merchant_deletes`; `MerchantMaskNeedsNoReadAndNoMemoryPerRow` | |
| Write bursts | | `BurstRunsAtTheSpeedOfTheNodesWithBoundedLag`, the burst `uploads` | |
| Huge owners | Single approvals | `SingleApprovalsCostTheSameOnALongList` | |
| | Build CPU of a product with 100,000 images | **None** | Yes: 2.0 s against 2.2 s |
| | One ID 75,000 times | `RepeatedUploadsOfOneImageTakeLinearTimeAndLeaveTheLastCopy` (result only), the burst `one_image_id` | |
| Other outages | `ENOMEM` | `RingErrorsDoNotAffectResults`, `MemoryShortageFailsOneReadWithoutDataLoss` | |
| | Audit: an upload before the reservation | As for the import after uploads | |
| | Audit: an import displaces live partitions | `ImportDisplacesLiveSnapshotsIfBothDoNotFit` (since removed) | |
| | Audit: the live range's first time | `UploadsDuringAPendingImportStartAtItsStartTime` | |
| | Audit: identical vectors | `test_more_identical_vectors_than_a_builder_can_hold_reach_the_cold_tier` | |
| | Invalid routing trees | `RejectsTreesThatNoRouterAccepts` | |
| | Files of a later version | `FileOfALaterVersionIsKeptAndNotReportedCorrupt`, `UnknownVersionIsRefusedBeforeAnyOtherCheck` | |
| Snapshot reader | | `WaitingReaderDoesNotSkipTheRecordsOfAnInstalledSnapshot` waits for the reply | |

Gaps that remain:

- **Huge owners, build CPU.** No test would notice a return of this cost. The builder exposes no count of its
  work, and a timed test is not allowed.
- **Huge owners, one ID.** The unit test would still pass if the work were quadratic. The burst has 8,000 copies.
- **Overload.** Goodput of a saturated gateway is checked only by `bench.overload`.
- **Store throttling.** The tests fail five requests, not minutes of them. The 30-minute timeout was only read.
  (Since closed: `RetryTest` in simulated time, and a real command under a 500-fold clock.)
- **Setup.** No test starts a node under a cgroup limit.
- **Alerts.** Their metric names are checked, but no test evaluates a rule. (Since closed:
  `test_alert_rules.py` runs promtool on each. No rule was wrong.)

## Reading the safety code

No other loss, wrong answer, leak, deadlock or use after free was found in these files:

- `roles/log/replica`: storage, segment store, startup repair, fetcher, snapshotter, scrubber, peer table.
- `roles/log`: archiver, access guard, write permissions, deduplication; `cluster/config/access_policy`.
- `cluster/ownership`.
- `tools/import`: importer, plan, files, deduplication, ranking, stages, uploads; the builder's change set.
  The parsers, `input_scan` and `parallel_reader` were not read.
- The gateway's key checks for reads, writes, status and admin edits.

One imprecision is harmless. The startup repair counts any sender toward "half of the voters", a learner
included. A discard is only a rollback of that disk, and recovery then waits for every member.
