# Converting Parquet data sets

Catalogs live in Parquet, and the import reads JSON Lines or a matrix with a CSV file.

| Option | Verdict |
|---|---|
| Read Parquet in the server | Not built. Debian 12 has no Arrow library, and the server would carry a large one for one command |
| `pyarrow.dataset` | Not used. It infers the types of path values, so `product_id=007` becomes 7, and it applies the first file's schema, which hides a `status` column that only later files have |
| **`ParquetFile.iter_batches` for each file, into `.npy` and CSV** | Built. Every file's columns are checked before any is converted |

The converter checks what a conversion would lose: unknown columns, path components, rounding and leading zeros. Times pass as text,
so the rules for zones and ranges exist only in the import. A failing batch is bisected to name its row, so each conversion is one vectorized call.

## Measured

One table of 300 rows had IDs on both sides of 2^63, a clock change, nulls, decimal prices and tags with quotes. It was written in 16 ways, by
Spark 4.3, pandas 3.1, DuckDB 2.0 and Polars 2.2: plain, partitioned, with INT96 times, legacy lists, Spark ML vectors, signed IDs and shuffled indexes. All 16
gave the fingerprint of the same rows in JSON Lines. Two more were refused, rightly: a `status=` partition, and DuckDB's `HUGEINT`, which it writes as a double.

| Rows in one row group | Seconds | CPU seconds | Peak memory |
|---|---|---|---|
| 1M | 1.7 | 3.0 | 293 MB |
| 5M | 6.7 | 7.9 | 290 MB |

Each is one run with three attributes, on a 32-vCPU machine at a load average of 65. The tests also pass with pyarrow 17 and numpy 1.24.
