# L1: a commit marker that could not be written raised no problem

Known from the work on [L1](l1-outdated-member-list.md).

**How it showed.** A store that denied or blocked only the marker's requests left the status healthy. The marker
aged, so a later rollback of the log's disks would have gone unnoticed.

**Cause.** The marker's requests bypass the node's store errors, because a former leader makes no request that would
clear one.

**Fix.** The updater reports a `store_error` once no update has succeeded for 10 s, counted from the start of the first
one, so a blocked request counts too. The problem ends with the next success, or with the leadership.

**Tests.** `LastingFailureIsAProblemUntilASuccessOrTheEndOfTheLeadership` and
`test_unwritable_commit_marker_is_reported_until_it_is_written`.

**Cost.** None.
