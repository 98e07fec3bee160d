# U: a search node's store credentials can alter what other nodes serve

Admitted by the manual, and confirmed in a unit test.

**Cause.** Search nodes write two kinds of object: deltas and mask checkpoints. A node with an empty disk, or a builder, trusts
one whose last record matches the log, so a delta without one of its deletes makes that image searchable again. The supplied
policies allowed those writes.

**Fix.** The policies `hot` and `cold` are read-only. Every object that another node loads then comes from a builder, the log or an operator.

**Test.** `test_policies_deny_everything_else`. `test_search_nodes_stay_healthy_with_read_only_access` now runs the supplied
policies unchanged, through a loss of every search node's disk and a rebuild.

**Cost.** A hot build, and a replica with an empty disk, read the log since the segment's build: all partitions' records, for up to
768M positions, instead of at most 250,000. That was not measured at scale. A restart with its own disk is unchanged.

**Binding the objects instead** was examined and not built:

| Option | Obstacle |
|---|---|
| A signature, or a digest that the writer reports | The compromised node is a legitimate author |
| A digest from a trusted role | Computing it takes the replay that the objects avoid, for every partition, all the time |
| Equal digests of two replicas | With the default of two, a new replica is needed just when one is left. Deltas also differ by each writer's evictions |

**Open.** A node that has write access all the same is trusted: with a directory store, shared credentials or the policies of 0.3.0.
The first two also let it replace index files and the log's archive, whose checksums are not cryptographic.
Test: `DeltaTest.KnownIssueAlteredDeltaInTheStoreRestoresADeletedImage`.
