# U: a search node's store credentials can alter what other nodes serve

Admitted by the manual. **Verdict: confirmed in a unit test, and open.**

A node with an empty disk, or a builder, trusts a delta or mask checkpoint whose last record matches the log.
A delta from which a delete was removed makes that image searchable again.

No fix was attempted. A signature would not help, because the compromised node is a legitimate author.
Checking the contents takes the replay of the log that these objects exist to avoid. Read-only credentials for
search nodes give exactly that, and are supported.

**Test.** `DeltaTest.KnownIssueAlteredDeltaInTheStoreRestoresADeletedImage`.
