# W6: The import showed rows that their files marked as hidden

Found by an independent model tester, on real processes.

**Symptom.** Omitted or placeholder `published_at` values, dotted columns, objects in cells, unnamed columns
and names such as `ban_status` passed the checks. `listed_at` and `category=12.0` silently lost times and
categories.

**Cause.** The checks saw only the keys that a row had, the last component of a name, and cells that began
with `{"`. A name that ended in `status` was never tested for words such as `ban`.

**Fix.** Every component of a name is judged, and wrappers such as `$date` are transparent. The members of an
object in a cell are judged as fields. A publication time must lie between 1990 and now. Fields that state
that a row is shown must occur in all JSON rows or in none, also across shards.

**Limit.** The checks rest on English word lists and on Boolean values. A numeric flag with an unknown name or
no name still passes, because it cannot be told from a quantity or a row index.

**Tests.** `tests/integration/test_import_forms.py`,
`test_state_field_that_only_another_process_saw_is_refused`. `StateThatWouldBeIgnoredIsRejected` accepted
`"listed": true` in one of two rows; it now expects an error for that.

**Cost.** Some harmless files need `--ignore-field`.

**First attempt.** It compared only the year of a date such as `12/31/2027`. Every reading must now be past.
It also missed names such as `published_date`.

**Scheduled rows.** An independent model tester showed publication times some hours ahead that passed: the check ignored
`--time-zone`, compared other formats than ISO 8601 by day, and skipped a member such as `published_at.iso`.
`is_future_time` now judges all three. Test: `test_publication_time_is_compared_to_the_hour`.
A second tester found that a time of day in an unknown format passed for midnight. It now counts as the end of
that day, so such a row of today is refused (`test_unreadable_time_of_day_does_not_pass_for_midnight`).
