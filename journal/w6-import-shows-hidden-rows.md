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

**Limit.** The checks rest on word lists and on Boolean values. A code such as `z=3` passes: the same bytes can be
a quantity, which must be ignored. The command lists such fields.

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

A third tester showed zone names, `p.m.`, times without `--time-zone` and objects such as `{"year": 2030}` that passed.
Each earlier fix had taken what it could not read for the earliest possibility. The rule is now the opposite: text after a
date is understood wholly, or counts as the end of that day in the last zone, and an object needs a member that is a past time.
Rows of the last 12 hours without an offset thus need `--time-zone`. Tests:
`test_publication_time_counts_at_its_latest_reading`, `test_publication_object_without_a_past_time_is_refused`.

**Numeric and non-English states**, a lead from review, shown with `--dry-run`: `lkz=1`, `gelöscht_am` and `etat=supprimé`
passed. One value cannot tell a flag from a quantity, but a whole column can. The scan now collects the kinds of each
unknown field's values, across shards, and refuses a field that has both Boolean values and no other. The word lists
have more languages. Treating every 0 or 1 as a flag was rejected, because it refuses each column of quantities.
Tests: `test_column_of_booleans_in_another_form_is_refused`, `test_ordinary_column_is_ignored`,
`test_values_of_a_field_are_compared_across_processes`.

The same tester listed `publish_at`, `expires_at`, `excluded_buyers` and `_op=delete`, which are now refused, and a CSV
`category_id` of `NULL`, which is now 0 as in JSON. Both tests of cells in `test_import_forms.py` have these cases.

The pattern for the text after a date overflowed the stack on 50,000 characters, as another tester showed. Text of over 100
now counts as not understood. Test: `test_very_long_publication_time_is_an_error`.
