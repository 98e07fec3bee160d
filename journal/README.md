# Journal

Each entry records one design decision or bug: the problem, the options with their numbers, and what failed. It
describes the code of its time; the [manual](../README.md#documentation) describes today's. Many timings
are single runs on a loaded machine, and show only large effects.

## Hot index

- [hot-index](hot-index.md): The first hot index, with one graph node per product
- [hot-recall](hot-recall.md): A calibrated stop rule for any data, in less memory
- [hot-speed](hot-speed.md): Cache lines per hop, and what shortened a walk
- [large-graphs](large-graphs.md): Ways to partition compared; edges by rank; calibration by bound
- [300m-large-partitions](300m-large-partitions.md): Release 0.2.0, the scheduler and one hot graph on the same machines
- [crowded-groups](crowded-groups.md): Originals among reposts, later pages and category filters
- [named-merchants](named-merchants.md): Lists by region for searches of large merchants
- [hot-alternatives](hot-alternatives.md): Profile and roofline; scanning cells and codes on edges, both rejected
- [sampled-free-slots](sampled-free-slots.md): A race in the estimate of a walk's work
- [bulk-builder](bulk-builder.md): Building graphs from overlapping leaves
- [large-builds](large-builds.md): The time and memory of a large hot build
- [peers](peers.md): Comparing fairly with published libraries

## Cold index

- [cold-index](cold-index.md): The first disk index
- [filtered-search](filtered-search.md): Filters in the first disk index
- [cold-codes](cold-codes.md): Codes and pages of format 2
- [cold-nodes](cold-nodes.md): One scanned code per product
- [cold-stop-rules](cold-stop-rules.md): When a cold search stops
- [cold-scan-cost](cold-scan-cost.md): The cost of a cold scan, and reposts
- [cold-cells](cold-cells.md): The cold tier on the shared cell scan

## Routing and recall

- [routing](routing.md): Choosing the partitions of a search
- [large-partitions](large-partitions.md): Building, sizing and replicating partitions as large as a machine
- [partition-sizes](partition-sizes.md): Balancing and joining partitions
- [seeded-search](seeded-search.md): Passing one node's hits to the next
- [merchant-cap](merchant-cap.md): `max_per_merchant` across partitions
- [id-directory](id-directory.md): Lookups by ID without asking every partition
- [recall-suite](recall-suite.md): Measuring recall on many data shapes
- [recall-monitor](recall-monitor.md): Recall that a cluster measures itself
- [cell-design](cell-design.md): Cells with short codes and true bounds
- [cell-calibration](cell-calibration.md): One calibrator for both tiers: probes without searches, the joint rule, gaps and outliers
- [cell-speed](cell-speed.md): The speed of the cell scan, and the hot index against SVS, ScaNN and Faiss
- [scan-latency](scan-latency.md): Cache misses in the scan of cells, and other speedups that leave the answers unchanged
- [index-figures](index-figures.md): Earlier figures of the indexes against DiskANN, an inverted file and Qdrant
- [hot-cells](hot-cells.md): Cells in the hot index
- [best-match-radius](best-match-radius.md): The radius of the search for the best match
- [hits-in-other-regions](hits-in-other-regions.md): Later hits in a second region, or in a tight cluster of another partition
- [merchant-in-far-groups](merchant-in-far-groups.md): A filter that hides the groups of cells near the query
- [best-match-round](best-match-round.md): One round for the best match

## Serving

- [gateway](gateway.md): The gateway's structure
- [search-node](search-node.md): Joining segments to the live stream, and shedding load
- [masks](masks.md): Reading both tiers at one log position
- [tail-latency](tail-latency.md): Hedging and the read position
- [overload](overload.md): Goodput beyond capacity
- [overload-of-both-tiers](overload-of-both-tiers.md): Admitting searches on machines that hold both tiers
- [viral-product](viral-product.md): Spreading the searches of one product
- [backfills](backfills.md): Reserving capacity for other keys' uploads
- [large-clusters](large-clusters.md): A cold start and the idle cost with 154 nodes
- [growth](growth.md): Four years of handoffs
- [work-budget](work-budget.md): Bounding expensive searches
- [local-replica](local-replica.md): Preferring the replica on the gateway's machine, and the gateway's wakeups
- [one-allowance](one-allowance.md): Replacing the gateway's classification of queries
- [fixed-allowance](fixed-allowance.md): A work allowance that follows only the size of a tier
- [read-scheduler](read-scheduler.md): One scheduler per core, and what counts as idle capacity
- [cold-fibers](cold-fibers.md): Cold searches as fibers
- [event-loop](event-loop.md): The event loop, batching and loop scaling
- [bounded-replies](bounded-replies.md): Large replies, gateway memory, descriptors, and the end of the batch timer
- [transport](transport.md): RPC and the object store client
- [name-lookups](name-lookups.md): Slow name servers

## Log and writes

- [replicated-log](replicated-log.md): The choice of consensus implementation
- [recovery-rule](recovery-rule.md): Replicas that return with an old or empty disk
- [log-membership](log-membership.md): Membership changes and restarts
- [log-retention](log-retention.md): Keeping every record in a majority's logs or the archive
- [log-expiry](log-expiry.md): Expiring the log, and the readers of old records
- [log-during-zone-outage](log-during-zone-outage.md): A restart of a log replica during a zone outage
- [log-state-machine](log-state-machine.md): Commands, records and idempotency keys
- [log-fan-out](log-fan-out.md): Delivering the log to every node
- [visibility-rules](visibility-rules.md): Linear rule writes and a bitmap per search
- [product-replacement](product-replacement.md): Replacing a product's images atomically
- [write-cost](write-cost.md): The CPU cost of the write stream
- [write-pacing](write-pacing.md): Keeping search nodes up with the log
- [versions](versions.md): Versions for change feeds that repeat and reorder events
- [write-floods](write-floods.md): Bounding floods of writes

## Background work and placement

- [handoff](handoff.md): Handoff, snapshots, merges and splits
- [handoff-cost](handoff-cost.md): Handoffs that cost what they move
- [eviction](eviction.md): Eviction by copying, and deltas
- [in-place-eviction](in-place-eviction.md): Eviction in place
- [manifest-deltas](manifest-deltas.md): Manifest updates that cost their size
- [placement](placement.md): Placement, repair and control traffic
- [zones](zones.md): Replicas across zones, and repair without waiting
- [memory-limit](memory-limit.md): Staying within `node.memory_mb`, and serving before linking
- [shared-machines](shared-machines.md): Both tiers on one machine

## Import and export

- [import](import.md): The first bulk import
- [import-after-uploads](import-after-uploads.md): An import that follows uploads
- [oldest-import](oldest-import.md): An import that is older than every write, and atomic
- [sharded-import](sharded-import.md): Importing files of any size
- [export](export.md): Exporting the catalog at one log position

## Operations and security

- [certificates](certificates.md): Certificate roles and revocation
- [store-ownership](store-ownership.md): Store ownership and retries
- [store-access](store-access.md): Access policies for each role, and colons in secret keys
- [cluster-health](cluster-health.md): Which nodes a cluster should have
- [feature-level](feature-level.md): Gating what an older release would apply differently
- [external-assumptions](external-assumptions.md): Assumptions about S3, files, io_uring, OpenSSL and HTTP
- [photo-search-example](photo-search-example.md): From a photo to 64 dimensions
- [rolling-only-from-previous-release](rolling-only-from-previous-release.md): Rolling upgrades only from the previous release

## Verification

- [simulation](simulation.md): Deterministic simulation
- [fault-testing](fault-testing.md): The history checker and fault campaigns
- [two-tests-that-failed-on-a-busy-machine](two-tests-that-failed-on-a-busy-machine.md): A count that grew with time, a 429 in a set-up, and BLAS threads
- [operations-campaign](operations-campaign.md): The guarantees during operator procedures
- [import-check](import-check.md): The history checker's model of the bulk import
- [code-audit](code-audit.md): Bugs found by reading release 0.1.0
- [review-of-safety-changes](review-of-safety-changes.md): Review of changed tests and new safety code
- [review-before-0.3.0](review-before-0.3.0.md): Review of the tests, code and documented limits that changed since 0.2.0
- [final-checks](final-checks.md): The large runs before release 0.2.0
- [continuous-integration](continuous-integration.md): The duration of CI
- [halving-ci](halving-ci.md): Halving the duration of CI
- [sanitizer-speed](sanitizer-speed.md): Compilers, runtimes and optimization of the sanitizer builds

## Measurements

- [baseline](baseline.md): The baseline commit and the comparison with it
- [release-0.1.0](release-0.1.0.md): The figures that release 0.1.0 published
- [scale](scale.md): 300 million images on separate machines
- [shared-machines-100m](shared-machines-100m.md): 100 million images on eight shared machines
- [time-at-3b](time-at-3b.md): Where the time goes at 3 billion images
- [time-at-3b-cells](time-at-3b-cells.md): Where the time goes at 3 billion images, with the cell indexes
- [endpoint-timing](endpoint-timing.md): The load generator, and each endpoint against release 0.1.0
- [comparison-with-0.2.0](comparison-with-0.2.0.md): One machine, overload and each endpoint against release 0.2.0
- [recall-fixes-at-48m](recall-fixes-at-48m.md): The cost of both indexes' recall fixes at 48M images
- [release-0.5.0-at-48m](release-0.5.0-at-48m.md): The cost of the changes for 0.5.0 at 48M images

## Bugs

An ID names the kind: L is lost data, W a wrong answer, S security, H a hang, crash or excess of memory, B
another broken promise, and U a suspicion. Proofs cite these promises of release 0.3.0 by number:

| Promise | Content |
|---|---|
| P12 | No acknowledged write is lost while a majority of the log replicas keeps its data |
| P13 | The log stays available while one replica restarts or is replaced, also without the object store |
| P16 | After a restart of all replicas, the log is available once all are up |
| P17 | Writes complete within 2 s after the leader is killed, paused or cut off |
| P18 | Upload times never decrease with position |
| P123 | No acknowledgement or search waits for the object store |

- [l1-marker-errors-in-status](l1-marker-errors-in-status.md): a commit marker that could not be written raised no problem
- [l1-outdated-member-list](l1-outdated-member-list.md): recovery trusted the member list of a lost, old or partly copied log
- [l2-stale-frames](l2-stale-frames.md): one stale block brought back entries of a truncated term
- [l3-repair-counts-non-voters](l3-repair-counts-non-voters.md): startup repair counted replicas that do not vote
- [l4-trim-before-chunk-is-durable](l4-trim-before-chunk-is-durable.md): replicas trimmed records whose chunk was not durable
- [l5-uploads-not-rebuilt-from-log](l5-uploads-not-rebuilt-from-log.md): uploads beside imported rows were never rebuilt from the log
- [l6-feature-level-lost-at-restart](l6-feature-level-lost-at-restart.md): a full restart admitted a replica of an earlier release
- [l7-replica-runs-twice](l7-replica-runs-twice.md): two processes under one name formed two majorities
- [l8-forced-recovery-destroys-data](l8-forced-recovery-destroys-data.md): a forced recovery destroyed what intact disks held
- [l9-forced-terms-out-of-order](l9-forced-terms-out-of-order.md): a later forced recovery could choose a lower term
- [l9-history-of-forced-recovery](l9-history-of-forced-recovery.md): the history that a forced recovery gave up returned
- [l10-majority-of-empty-disks](l10-majority-of-empty-disks.md): an empty start of a dead replica lost writes without consent
- [l11-overlapping-commands](l11-overlapping-commands.md): two runs of one command were not fenced
- [l11-paused-node-removal](l11-paused-node-removal.md): a paused `node remove` revoked a node that was added again
- [l12-restore-ends-in-wrong-state](l12-restore-ends-in-wrong-state.md): a restore ended with another state, an empty catalog or no start
- [l13-import-of-changed-files](l13-import-of-changed-files.md): An import confirmed rows that it had not loaded
- [l14-uploads-of-an-import-undo-writes](l14-uploads-of-an-import-undo-writes.md): `import --as-uploads` undid acknowledged writes
- [l15-client-converts-ids](l15-client-converts-ids.md): The client turned one ID into another
- [l16-export-versions](l16-export-versions.md): the change of embedding model undid writes, and an export could lack versions
- [l17-commands-delete-foreign-files](l17-commands-delete-foreign-files.md): `export` and `backup` deleted or overwrote a user's files
- [l18-read-error-truncates-log](l18-read-error-truncates-log.md): a read error during a start deleted intact entries
- [l19-second-log](l19-second-log.md): a second log erased the first one
- [l20-row-files-bound-to-manifest](l20-row-files-bound-to-manifest.md): any valid row file passed for the right one
- [l21-init-replaces-keys](l21-init-replaces-keys.md): `kestrel init` replaced another cluster's keys
- [w1-late-writes](w1-late-writes.md): a write that its client gave up applied later
- [w2-directory-read-as-empty-file](w2-directory-read-as-empty-file.md): a directory passed for an empty input file
- [w2-piped-state-files](w2-piped-state-files.md): Piped delistings and versions were read as empty
- [w3-cold-bound-hides-copies](w3-cold-bound-hides-copies.md): A reposted cold photo was not found by its own vector
- [w4-small-limit-misses-match](w4-small-limit-misses-match.md): `limit=1` returned another product than the first of `limit=10`
- [w5-match-on-another-background](w5-match-on-another-background.md): The same garment on another background was missed
- [w6-import-shows-hidden-rows](w6-import-shows-hidden-rows.md): The import showed rows that their files marked as hidden
- [w7-feed-changes-events](w7-feed-changes-events.md): The feed example gave malformed events another meaning
- [w8-feed-replay-after-restore](w8-feed-replay-after-restore.md): a feed replay after a restore undid repeated removals
- [w8-lower-version-beats-import](w8-lower-version-beats-import.md): An old event beat a newer imported version
- [w9-retry-after-key-rotation](w9-retry-after-key-rotation.md): a retry after a key rotation applied twice
- [w10-client-reports](w10-client-reports.md): The client's reports were untrue
- [w11-own-image-beyond-boundary](w11-own-image-beyond-boundary.md): An image near a partition boundary was not found by its own ID
- [w12-calibration-of-delisted-rows](w12-calibration-of-delisted-rows.md): An index of delisted products kept a low recall after their relisting
- [w13-best-match-in-each-class](w13-best-match-in-each-class.md): The best match was missing too often in some classes
- [w14-capped-search-is-short](w14-capped-search-is-short.md): a capped search was short under a covered range
- [w15-watermark-splits-replacement](w15-watermark-splits-replacement.md): a handoff split a product's replacement while its record was unreadable
- [w16-console-rounds-version](w16-console-rounds-version.md): The console rounded a version
- [w17-merchant-scan-stops-short](w17-merchant-scan-stops-short.md): A hot search with `merchant_ids` was short or empty
- [w18-keep-existing-rules](w18-keep-existing-rules.md): `--keep-existing-rules` dropped block lists and suspensions
- [w19-empty-gzip-file](w19-empty-gzip-file.md): A gzip file of 0 bytes was imported as empty
- [w20-console-shows-late-reply](w20-console-shows-late-reply.md): The console showed another product's images
- [w21-late-deletion](w21-late-deletion.md): a late deletion removed the images of a newer `PUT`
- [w22-import-beside-late-deletion](w22-import-beside-late-deletion.md): `--as-uploads` removed images that a late deletion had spared
- [s1-revocations-revoke-nothing](s1-revocations-revoke-nothing.md): revocations that revoked nothing
- [s2-removed-authority-stays-trusted](s2-removed-authority-stays-trusted.md): an authority that was removed from `store.ca_file` stayed trusted
- [s3-one-client-stalls-others](s3-one-client-stalls-others.md): one client stalled all others
- [s4-revocation-delays](s4-revocation-delays.md): a key delayed or outlived its revocation
- [s5-replies-reveal-hidden-images](s5-replies-reveal-hidden-images.md): replies revealed hidden images
- [h1-blocked-jobs](h1-blocked-jobs.md): A job that cannot commit waits forever
- [h2-deleted-rows-block-builds](h2-deleted-rows-block-builds.md): Deleted rows counted against a build's memory
- [h3-large-record-on-slow-link](h3-large-record-on-slow-link.md): one large write stopped every node on a slow link
- [h4-log-stops-with-intact-majority](h4-log-stops-with-intact-majority.md): the log stopped although a majority was intact
- [h5-failing-delta-read](h5-failing-delta-read.md): a builder's failing read of a delta was not reported
- [h5-hung-log-disk](h5-hung-log-disk.md): a log replica whose `fsync` hung stayed ready
- [h5-stalled-nodes-send-heartbeats](h5-stalled-nodes-send-heartbeats.md): A stuck or unreachable node still sends heartbeats
- [h5-store-errors-by-progress](h5-store-errors-by-progress.md): store errors followed the last reply instead of progress
- [h6-log-replica-address](h6-log-replica-address.md): a log replica that was added again at another address never joined
- [h6-outdated-host-addresses](h6-outdated-host-addresses.md): connections kept wrong or silent addresses
- [h6-stalled-store-connection](h6-stalled-store-connection.md): retries reused a stalled HTTP/2 connection to the store
- [h7-log-reads-wait-for-store](h7-log-reads-wait-for-store.md): with `log.trim`, hot nodes waited for a store that they did not need
- [h7-starts-and-commands-wait-for-store](h7-starts-and-commands-wait-for-store.md): starts and commands waited for a store that they did not need
- [h8-log-and-archive-repair](h8-log-and-archive-repair.md): damage in the log and its archive was not repaired from an intact copy
- [h8-store-damage-not-repaired](h8-store-damage-not-repaired.md): damaged store files with an intact copy stopped handoffs and backups
- [h9-gateway-and-rule-memory](h9-gateway-and-rule-memory.md): reset writes and accumulated rules exceeded memory limits
- [h9-kept-products](h9-kept-products.md): late deletions of a large merchant exhaust memory
- [h9-search-node-memory](h9-search-node-memory.md): lists, toggles and rule replacements took search nodes beyond their memory
- [h9-small-rule-writes](h9-small-rule-writes.md): Many small rule writes exceeded a node's memory
- [h10-wrong-clock-stops-handoffs](h10-wrong-clock-stops-handoffs.md): one wrong clock stopped all handoffs
- [h11-feed-holds-up-removals](h11-feed-holds-up-removals.md): The feed example held up removals
- [h12-log-waits-for-operator](h12-log-waits-for-operator.md): the log waited for an operator although a majority ran
- [h13-refused-start-crashes](h13-refused-start-crashes.md): a node that refused to start then crashed
- [h14-writes-without-effect](h14-writes-without-effect.md): stale and rejected writes were never trimmed
- [h15-restore-fills-trimmed-log](h15-restore-fills-trimmed-log.md): the backup of a trimmed log did not fit the same disks
- [h16-restore-on-smaller-nodes](h16-restore-on-smaller-nodes.md): A backup that is restored on smaller nodes never serves
- [b1-log-disk-reserve](b1-log-disk-reserve.md): the log's disk space for removals was not protected
- [b1-removals-behind-other-writes](b1-removals-behind-other-writes.md): bulk edits and relistings excluded removals
- [b2-corrupt-chunk-status](b2-corrupt-chunk-status.md): a corrupt archive chunk was reported late, and for too long
- [b2-log-replica-without-vote](b2-log-replica-without-vote.md): the status was healthy although a log replica had lost its vote
- [b2-store-problems-in-status](b2-store-problems-in-status.md): the status was healthy with missing files or failing store writes
- [b3-slow-cold-tier-refuses-search](b3-slow-cold-tier-refuses-search.md): a slow cold tier turned long searches into refusals
- [b4-capped-and-stopped-searches](b4-capped-and-stopped-searches.md): A capped search timed out on an idle cluster, and a stopped search omitted its own vector
- [b5-node-commands-race](b5-node-commands-race.md): node commands removed the last gateway and lost concurrent changes
- [b6-new-files-before-upgrade-ends](b6-new-files-before-upgrade-ends.md): Old hot nodes stop serving before the feature level rises
- [b7-deleted-uploads-fill-hot-limit](b7-deleted-uploads-fill-hot-limit.md): Deleted uploads send a recent import to the cold tier
- [b7-import-environment](b7-import-environment.md): The import failed on valid input, and ignored the controller's settings
- [b7-sharded-export-ignores-rebuild](b7-sharded-export-ignores-rebuild.md): a sharded export failed after the advised rebuild
- [b8-commands-and-the-store](b8-commands-and-the-store.md): commands failed on store outages and left unusable files
- [b9-client-sets-and-large-rules](b9-client-sets-and-large-rules.md): The client could not repeat a job with a set, or send long rule lists
- [b10-bytes-per-image](b10-bytes-per-image.md): Bytes per image exceeded the documented bound
- [b11-api-deviations](b11-api-deviations.md): small deviations of the API
- [b12-documents-disagree](b12-documents-disagree.md): the documents disagreed
- [b13-late-refusals](b13-late-refusals.md): an overloaded gateway answered later than `timeout_ms`
- [b14-hot-delay-changes-answer](b14-hot-delay-changes-answer.md): a delay of the hot nodes changed complete answers
- [b15-import-plan-and-builder-memory](b15-import-plan-and-builder-memory.md): an import sent recent images to the cold tier, or planned for an absent builder
- [b15-import-waits-for-known-builder](b15-import-waits-for-known-builder.md): after a log election, an import waited for a builder that the cluster knew
- [b15-outage-hands-off-recent-images](b15-outage-hands-off-recent-images.md): A transient drop of the hot capacity hands off recent images
- [b17-lagging-replica-blocks-writes](b17-lagging-replica-blocks-writes.md): one lagging replica stopped all writes after a snapshot
- [b18-shrinking-rule-change-is-refused](b18-shrinking-rule-change-is-refused.md): A change that shrinks the rules got 507
- [b19-sole-log-replica](b19-sole-log-replica.md): a sole log replica could not be replaced
- [u-builder-memory-on-identical-vectors](u-builder-memory-on-identical-vectors.md): a builder exceeds its memory on identical vectors
- [u-concurrency-limit-sustains-itself](u-concurrency-limit-sustains-itself.md): a key's concurrency limit outlasted the overload
- [u-console-write-applies-twice](u-console-write-applies-twice.md): the console's retry applied a replacement twice
- [u-count-after-import-as-uploads](u-count-after-import-as-uploads.md): a memory test counted too few images after `import --as-uploads`
- [u-deletion-spares-later-upload](u-deletion-spares-later-upload.md): a late deletion spares an upload into an imported product
- [u-election-ends-import](u-election-ends-import.md): an election of the log's leader ended an import
- [u-entry-corrupt-on-every-replica](u-entry-corrupt-on-every-replica.md): An entry that is corrupt on every replica keeps an erased replica out
- [u-failed-directory-read](u-failed-directory-read.md): a failed directory read ended a node with an exception
- [u-harness-reads-process-table-early](u-harness-reads-process-table-early.md): the test harness read `processes.json` before it existed
- [u-harness-signals-reused-pid](u-harness-signals-reused-pid.md): the test harness killed processes of other tests
- [u-hot-capacity-after-outages](u-hot-capacity-after-outages.md): The hot capacity is lower after outages
- [u-idempotency-table-size](u-idempotency-table-size.md): the idempotency table had no bound for removals
- [u-interrupted-certificate-rotation](u-interrupted-certificate-rotation.md): a power loss during `rotate-certificate` left a mismatched pair
- [u-key-secret-not-printed](u-key-secret-not-printed.md): `key create` succeeded without printing the key
- [u-killed-import-and-backup-leads](u-killed-import-and-backup-leads.md): partial answers after an import's command has ended, and a backup that waited
- [u-log-keeps-old-rule-sets](u-log-keeps-old-rule-sets.md): log replicas kept 64 old rule sets
- [u-log-time-after-a-clock-step](u-log-time-after-a-clock-step.md): Log time stays ahead after a majority's clocks step forward and back
- [u-manifest-feature-gate](u-manifest-feature-gate.md): manifest fields have no general feature gate
- [u-moving-a-store](u-moving-a-store.md): moving a store by copying it
- [u-mutant-crashes-before-its-violation](u-mutant-crashes-before-its-violation.md): a mutant was sometimes not detected
- [u-other-durability-leads](u-other-durability-leads.md): the other leads on stored data
- [u-planner-overfills-disk](u-planner-overfills-disk.md): The planner overfills a disk with some ID sequences
- [u-product-list-after-row-recovery](u-product-list-after-row-recovery.md): a product's list after a row file's recovery
- [u-refused-log-replica-shown-as-silent](u-refused-log-replica-shown-as-silent.md): a refused log replica of release 0.3.0 is shown as silent
- [u-relistings-starve-deletes](u-relistings-starve-deletes.md): small relistings starved larger deletes
- [u-repeated-import-returns-early](u-repeated-import-returns-early.md): a repeated import returned before its images were searchable
- [u-repeated-shuffle-routes-rows-differently](u-repeated-shuffle-routes-rows-differently.md): a repeated shuffle could lose or duplicate recovered rows
- [u-replicas-unload-after-memory-spike](u-replicas-unload-after-memory-spike.md): all replicas may unload a partition after a memory spike
- [u-restore-flags-race](u-restore-flags-race.md): `restore_flags` raced with `count_masked`
- [u-restore-input-outage](u-restore-input-outage.md): `restore` failed during an outage of its input directory
- [u-search-node-credentials](u-search-node-credentials.md): a search node's store credentials can alter what other nodes serve
- [u-search-node-files-after-restore](u-search-node-files-after-restore.md): a search node's files from before a restore
- [u-shard-joins-expired-export](u-shard-joins-expired-export.md): an export's shard joined an expired export
- [u-snapshot-pending-on-starved-node](u-snapshot-pending-on-starved-node.md): a replacement snapshot stayed pending on a starved node
- [u-split-on-small-nodes-hands-off](u-split-on-small-nodes-hands-off.md): A split on small hot nodes hands off recent images
- [u-stopped-load-blocks-evictions](u-stopped-load-blocks-evictions.md): a stop request during a load blocked evictions
- [u-test-clusters-share-one-autogroup](u-test-clusters-share-one-autogroup.md): tests missed their time bounds beside a fault test
- [u-truncated-csv-row](u-truncated-csv-row.md): a CSV file that ended within its last row was imported
- [u-unexplained-fault-test-failure](u-unexplained-fault-test-failure.md): one unexplained failure of a fault test
- [records-audit](records-audit.md): Audit of the defects that earlier records admitted
- [client-connections](client-connections.md): The Python client behind forks, load balancers and proxies
- [csv-escapes-and-truncation](csv-escapes-and-truncation.md): CSV: shifted columns, wrapped headers and a truncated last cell
- [ids-with-leading-zeros](ids-with-leading-zeros.md): Padded IDs and tables named other items
- [import-misreads-long-numbers](import-misreads-long-numbers.md): The import changed components with 20 or more digits
- [import-unknown-fields](import-unknown-fields.md): The import published rows whose restriction it did not know
- [k2-log-permit](k2-log-permit.md): K2: only a command permits a new log
- [key-rotation](key-rotation.md): A rotation keeps the key's identity
- [merchant-scans](merchant-scans.md): A late deletion of a merchant is a scan
- [commit-marker-keys](commit-marker-keys.md): The commit marker exhausted a bucket's object versions
- [d2-safe-defaults](d2-safe-defaults.md): D2 to D4: defaults of restore and deployment
- [l11-claims-without-conditional-writes](l11-claims-without-conditional-writes.md): L11: claims on a store without conditional writes
- [partial-lookups-and-listening](partial-lookups-and-listening.md): Partial name lookups, and the addresses on which a node listens
- [recovery-waits-for-marker](recovery-waits-for-marker.md): Removed replicas formed a second log during a store outage
- [s3-signed-host](s3-signed-host.md): The signed host differed from the one that a proxy passed on
- [builds-in-an-outdated-copy](builds-in-an-outdated-copy.md): Builds and imports committed files of an outdated copy
- [unreadable-log-entry](unreadable-log-entry.md): An entry that no replica could read blocked new replicas and trimming
- [withheld-clock-step](withheld-clock-step.md): A forward step of the majority's clocks could not be undone
- [new-log-does-not-recover](new-log-does-not-recover.md): A new log did not recover in one simulated run
- [site-loss](site-loss.md): Restoring a lost site from its object store
- [erasure](erasure.md): Erasure
- [product-attributes](product-attributes.md): Product attributes: columns, changes and the cost of filters
- [filter-speed](filter-speed.md): A summary of attributes by node, and the roofline of filters
- [attribute-writes](attribute-writes.md): Attributes: the schema, merchants' values and versions
- [keep-unchanged](keep-unchanged.md): Replacements that keep unchanged images
- [parquet](parquet.md): Converting Parquet data sets
- [pair-projection](pair-projection.md): A projection fitted on pairs of photos
- [request-tracing](request-tracing.md): From a request ID to the node that delayed the search
- [incremental-backups](incremental-backups.md): Incremental backups, and going back to a position
- [appending-imports](appending-imports.md): Importing more than once, snapshot versions, and higher versions that win
- [gray-failures](gray-failures.md): Draining, nodes that are alive but useless, and repair without the store
- [scheduling-thresholds](scheduling-thresholds.md): Scheduling: tuning values and measurements
- [time-at-3b-large-hot](time-at-3b-large-hot.md): 3 billion images, with the hot tier on large machines
- [slow-network](slow-network.md): Early hedges against the tail of a slow network
- [v-one-snapshot-version](v-one-snapshot-version.md): A second snapshot version made the first import's events stale
- [v-parquet-superseded-files](v-parquet-superseded-files.md): The Parquet converter read superseded files
- [v-testing-imports-and-lookups](v-testing-imports-and-lookups.md): Independent tests of Parquet, snapshot versions, ID filters, fairness and the projection
- [following-the-manual](following-the-manual.md): A new operator follows the deployment and every runbook
- [v-finished-read-waits-for-slot](v-finished-read-waits-for-slot.md): A finished read stayed in the queue for cold slots, and corrupted the heap
- [uncommitted-cancellation](uncommitted-cancellation.md): An uncommitted cancellation delayed a handoff by 15 minutes
- [zone-return](zone-return.md): Partial answers when a zone returns
- [audit-0.5.0](audit-0.5.0.md): The promises of release 0.5.0, and the evidence for each
- [rolling-restart](rolling-restart.md): Cold timeouts in a rolling restart on shared cores
- [v-sanitizers-and-late-fixes](v-sanitizers-and-late-fixes.md): Cluster tests under sanitizers, the late fixes of 0.5.0, and a review of changed tests
- [v-testing-recall-on-prints](v-testing-recall-on-prints.md): Independent test of recall, with a print-on-demand corpus
- [command-timing](command-timing.md): The commands and endpoints of 0.5.0, timed, and the peak during an erasure
- [release-comparison](release-comparison.md): Four releases on one machine
- [figures-before-0.5.0](figures-before-0.5.0.md): Earlier figures of endpoints, handoffs and eviction
