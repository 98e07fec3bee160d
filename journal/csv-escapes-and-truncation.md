# CSV: shifted columns, wrapped headers and a truncated last cell

Found by a model review of release 0.4.0.

## Backslash escapes

**Symptom.** Spark writes the title `Jeans 32", blue` as `"Jeans 32\", blue"`. That gave one cell too many, and if the last one was empty, size 32
silently became category 32.

Measured on 1,500 random files of three rows for each escape, whose texts consist of quotes, backslashes, commas, line feeds and two other characters:

| Option | RFC 4180 files refused | Spark files refused | Spark files misread |
|---|---|---|---|
| Release 0.4.0 | 0 | 1,224 | 13 |
| Split by both rules line by line, and take the first that ends well-formed | 37 | 115 | 0 |
| **Finish the record by the current rule; switch only if that fails and the other succeeds** | 0 | 85 | 0 |

The second option refused valid files, because the wrong rule can end a record early. An option for the escape was not built: Spark's default
output is an ordinary file. In the refused examples that were read, the first escape lay in the last column, where the wrong rule joins or divides records.

**The same shift without a backslash.** An unquoted `Jeans, blue`, or a quote that is not escaped at all, also adds a cell. Surplus empty cells stay
accepted, since some writers end every row with a delimiter. They are refused if an imported column follows an unknown or unnamed one (the first version missed the latter) and only some rows have them.
A file in which every row shifts equally has the bytes of a valid one.

## Headers

The header was searched for line by line, so a wrapped cell gave a misleading error. It is now read like any record, from each line and with each
delimiter, so a title with an unmatched quote does not swallow it. Names ignore line breaks.

## Truncation

**Symptom.** A file that ended within merchant `4001` was imported with merchant 40. [The first attempt](u-truncated-csv-row.md) could not tell it from a complete file
without a final terminator.

| Option | Result |
|---|---|
| Refuse every unterminated row | Refuses many files whose last cell is a title or ends in `Z` |
| Compare the cell's length with the other rows | Misses 10000 cut to 1000 at the end of a sorted file |
| **Refuse if more text could change an imported value** | Chosen. The field's own parser tries five suffixes. The fifth, a UTC offset, was missing at first, so a time cut after its microseconds got the zone of `--time-zone`. A missing later column counts too |

**Cost.** A complete file that ends in an unquoted ID needs a terminator or `--allow-unterminated-row`.

**Tests.** `test_import_forms.py`. The truncation test cuts the last row at every byte; it found that a date followed by a space was accepted.
Generated variants of a CSV and a JSON Lines sample (58 and 54) gave the same rows or an error that names the cause.
