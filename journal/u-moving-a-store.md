# U: moving a store by copying it

## Verdict

Confirmed by reading, and fixed in the manual's procedure; not run. The manual did not say to stop the cluster, so the copy could lack later
objects. Builds and chunks that the log still holds are rewritten. With `log.trim`, or after a rebuild
of imported rows, the only copy stayed in the old store. The procedure now stops every node and command
first. In release 0.4.0, nodes reported missing objects, but did not recognize an outdated copy as such.

## Recognizing a copy

| The copy | Sign | Effect |
|---|---|---|
| From before the first start | An unused permit | See [k2-log-permit](k2-log-permit.md) |
| From before the last commit marker | The marker is older than the log knows | See the [commit marker](../docs/replicated-log.md#commit-marker) |
| With a current `log/`, but older `builds/`, as a recursive copy in key order leaves | It lacks a file that the manifest names | Status names an outdated copy as a cause, and garbage collection keeps the earlier builds |

In the last case, the collector deleted the builds that the missing ones had replaced. After a rebuild of imported rows,
those were the copy's only record of them. The collector now keeps every build with a lower ID than a missing one.
Stopping it altogether was rejected: one irreparable segment would then fill the store. The rule needs no
judgment of the cause, and a build that commits between the listing and the manifest only delays deletes by one pass.
Nothing rebuilds a segment from the kept files; they are for the operator. Test: `OutdatedCopyKeepsThePredecessorsOfAMissingBuild`.
