# Journal

Each entry records one design decision: the problem, the options with their numbers, and what failed. It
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

## Routing and recall

- [routing](routing.md): Choosing the partitions of a search
- [large-partitions](large-partitions.md): Building, sizing and replicating partitions as large as a machine
- [partition-sizes](partition-sizes.md): Balancing and joining partitions
- [seeded-search](seeded-search.md): Passing one node's hits to the next
- [merchant-cap](merchant-cap.md): `max_per_merchant` across partitions
- [id-directory](id-directory.md): Lookups by ID without asking every partition
- [recall-suite](recall-suite.md): Measuring recall on many data shapes
- [recall-monitor](recall-monitor.md): Recall that a cluster measures itself

## Serving

- [gateway](gateway.md): The gateway's structure
- [search-node](search-node.md): Joining segments to the live stream, and shedding load
- [masks](masks.md): Reading both tiers at one log position
- [tail-latency](tail-latency.md): Hedging and the read position
- [overload](overload.md): Goodput beyond capacity
- [work-budget](work-budget.md): Bounding expensive searches
- [local-replica](local-replica.md): Preferring the replica on the gateway's machine, and the gateway's wakeups
- [one-allowance](one-allowance.md): Replacing the gateway's classification of queries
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

## Verification

- [simulation](simulation.md): Deterministic simulation
- [fault-testing](fault-testing.md): The history checker and fault campaigns
- [operations-campaign](operations-campaign.md): The guarantees during operator procedures
- [import-check](import-check.md): The history checker's model of the bulk import
- [code-audit](code-audit.md): Bugs found by reading release 0.1.0
- [review-of-safety-changes](review-of-safety-changes.md): Review of changed tests and new safety code
- [review-before-0.3.0](review-before-0.3.0.md): Review of the tests, code and documented limits that changed since 0.2.0
- [final-checks](final-checks.md): The large runs before release 0.2.0
- [continuous-integration](continuous-integration.md): The duration of CI

## Measurements

- [baseline](baseline.md): The baseline commit and the comparison with it
- [release-0.1.0](release-0.1.0.md): The figures that release 0.1.0 published
- [scale](scale.md): 300 million images on separate machines
- [shared-machines-100m](shared-machines-100m.md): 100 million images on eight shared machines
- [endpoint-timing](endpoint-timing.md): The load generator, and each endpoint against release 0.1.0
- [comparison-with-0.2.0](comparison-with-0.2.0.md): One machine, overload and each endpoint against release 0.2.0
