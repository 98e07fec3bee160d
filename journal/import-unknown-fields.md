# The import published rows whose restriction it did not know

Found by a model review of release 0.4.0.

**Symptoms.** `--dry-run` passed rows with `only_for_buyers: [7]`, `audience: "wholesale_only"` or `state_id: 3`. Files under
`status=deleted/category_id=12/uploaded_at=2024-03-01/` were imported as searchable, in category 0, with the time of the import.

**Cause.** Unknown fields were judged by word lists in ten languages and by their values ([W6](w6-import-shows-hidden-rows.md)), and paths not at all.
Each earlier review had added words.

| Option | Result |
|---|---|
| More words and value rules | No list is complete: `state_id: 3` says nothing to anyone but its owner |
| Refuse at the first unknown field | One run for each field that only some JSON rows have |
| Refuse after the whole scan | Hours before the error, at 3B rows |
| Read the start of every file first | A shard may store only its own share, and later rows may have other fields |
| **Collect the names, and refuse at the end of each read** | Chosen. A scan task has at most 7 GB, so the error is complete for smaller inputs and prompt for larger ones. A failed task stores no result, so the processes exchange nothing |

A path component with a known name is a value, since refusing it would leave partitioned tables without any way in. A row's own value wins,
as it did before: a path often has only the day of a time that the row has in full. Path values are part of the import's signature.
Paths count as typed, not as absolute ones, because the working directory is no part of a table.

An unnamed column is accepted only if each cell is blank or its row's index or number, which cannot hide a row. The lines of rules files stay
strict with every option: `--ignore-other-fields`, passed for a title, must not drop a misspelled `blocked_buyer`.

## Finds of an independent test

- `rules/mode=suspended/part-0.json` with `--ignore-other-fields --merchant-mode public` published a suspended merchant: the paths of state files were
  read like those of images, so `mode` was unknown and ignorable. The mode now applies, because Spark's `partitionBy("mode")` is an ordinary output.
  A line that disagrees is an error, since either value may be the restriction. The other optional fields of state lines are refused in a path; lists cannot be partition keys.
- `merchant_id=5_status=deleted.json` passed if the rows had their own merchant. Parsing every path value was rejected: it would refuse `merchant_id=5.json` and
  `uploaded_at=2026-01/` for complete rows. A name now extends to the last `=`, which makes that component unknown.
- `--ignore-field category_id` ignored a path component, but no column. It now covers both optional fields everywhere, as part of the signature, and is refused for an ID.
- A cell `null` gave category 0 where an empty one gave the path's value. One function now recognizes nulls for every field.

**Tests.** `test_import_unknown_fields.py`, and two in `test_import_resume.py`.
**Cost.** Every file with a title or a price needs an option, which the error prints. The word lists, the value rules and the parser of
ambiguous dates, about 600 lines, are gone.
