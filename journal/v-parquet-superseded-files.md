# The Parquet converter read superseded files

## Problem

The converter recognized a table only by the metadata in or above the directory that it was given.

| Input | Result | Now |
|---|---|---|
| A directory with a link to a partition of a Delta table, written by `deltalake` | Deleted rows were converted | The parents of each link's target are checked |
| A copy of only `data/` of an Iceberg table, written by `pyiceberg` | All 22 deleted rows of 40 were converted | Iceberg's and DuckLake's file names are refused |
| A Databricks directory with the files of a failed job or from before an overwrite | `_started_ID` and `_committed_ID` were skipped as markers | A file that they exclude is refused |

The Databricks and DuckLake cases use hand-made directories, because neither program was run. Parquet field IDs would also identify a table's files, but a plain export can
keep them, and the refusal has no override. Skipping Databricks' excluded files was rejected: a wrong guess about its markers would then drop rows silently.
A copy of a Delta table without `_delta_log` looks like any Spark output, and cannot be recognized.

## Smaller bugs

- The output was staged beside `--output` and renamed onto it. On a mount point, that filled the parent's file system and then failed with `EBUSY`. It is now staged inside.
  The CSV files move first, and the import refuses unequal numbers of matrices and CSV files, so an interrupted move cannot be imported.
- SIGTERM left the staged files in a hidden directory, and SIGINT printed a traceback.
- Arrow parses decimal text modulo 2^128, so the ID `"340282366920938463463374607431768211461"` became 5.
