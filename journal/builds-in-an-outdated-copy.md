# Builds and imports committed files of an outdated copy

## Problem

A test exchanged the store for an outdated copy, waited until the status said so, and ran a rebuild or an import. Both wrote into the
copy and committed. After the current store was put back, as the manual says, the manifest named files that it lacked, and the imported
rows were lost. Only the archiver and the marker's writer checked the store.

## Options

| Option | Verdict |
|---|---|
| Builders and imports read the commit marker | A builder's policy cannot read `log/`, and every writer would need the rule |
| The leader refuses manifest updates while it knows the store to be outdated | Misses the 2 s before it notices. It also only delays the loss: the waiting result commits once the current store is back |
| The leader also reads the marker for each such update | Closes the 2 s, but has the second fault too |
| The leader lists the new objects, between two reads of the marker | **Chosen.** It also covers a copy that only one builder or one import uses, which no marker shows |

Only two changes introduce objects: the result of an attempt, and an import's `are_files_written`. Keys, membership and placement
therefore need no store, as before. The rule is one of admission, so stored commands replay as they did.

While the store is outdated or fails, the update waits. If the current store lacks an object, the builder fails the attempts of that report,
which then run again, and an import is discarded.

Backups, exports, garbage collection and repair requests only ask the leader what it knows. Its delay of 2 s is harmless: the first two
verify checksums and fail on a missing file, the collector keeps the predecessors of a missing build, and a rebuild passes the rule above.
The first version refused an import that began right after the current store's return, so the report must now last 5 s.

## Cost

- Five store requests for each report of a builder, on worker threads. One listing of the keys' common prefix covers a whole report.
  The latency was not measured.
- Manifest updates are conditional, so a slow check could lose to other updates forever. The leader remembers verified keys, and the retry needs no store.
- Builds do not commit while the leader cannot reach the store, even if the builders can.
- Builders still build while the store is outdated. That work counts if the copy is accepted.

## Tests

`test_outdated_store.py` and `ObjectAdmissionTest`.
