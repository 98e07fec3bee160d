# Independent tests of Parquet, snapshot versions, ID filters, fairness and the projection

All runs used real processes on 4 cores of a busy AMD EPYC virtual machine. Each figure is measured once unless it says otherwise.
The bugs are in [v-parquet-superseded-files](v-parquet-superseded-files.md) and [v-one-snapshot-version](v-one-snapshot-version.md).

## What held

- **Parquet.** About 25 forms of one table from Spark, pandas, DuckDB, Polars and pyarrow gave the fingerprint of its JSON Lines file. They included partitions by null, boolean and time,
  INT96 in a struct, decimals of 32 to 256 bits, categorical tags, and schemas that differ by file. BigQuery's types were imitated with pyarrow. Peak memory was 233 MB for 3M rows,
  250 MB with 6,000 row groups, and 106 MB for 5,000 files. Refused with the cause: IDs as binary or `Int128`, and a Polars `Enum` of tags with an unused invalid value.
- **Text files with attributes.** Of 108 variants, none misread a number or boolean. Tags are compared byte by byte, so another case or Unicode form is another tag.
- **Snapshot versions.** A shuffled feed with all five types of event ran beside a first import, an append, both, and `--as-uploads`. Each command got SIGKILL at three random times, and then ran twice.
  The catalog matched the model then, after a replay, after a restore, and after each kind of import of its export. Late deletions below, at and above the version
  were right. Invalid files stored no version, nor did two shards with a conflict or with different versions. `--export` with `--append` drops the export's versions, and says so.
- **ID filters.** Four clients compared lookups, product lists, searches by `image_id` and `keep_unchanged` with a model, through two gateways. Meanwhile came an import, splits, handoffs, appends, erasures,
  and restarts of a gateway and of search nodes. None of 100,000 replies was wrong, with ample memory and with 42 KB and 12 KB, where filters were dropped and fetched again.
- **A backfill beside 10 uploads a second.** In requests of 1,000, 100 and 4 images, it caused no refusal for the other key, whose slowest upload took 0.19 s.
- **`Projection`.** Scales from 1e-30 to 1e30, offsets, dead features, `uint8` and `float16` all gave a usable fit. A saved fit is identical, and a damaged file raises an error.
  Mismatched pairs and a constant catalog are accepted without an error. 2,048 features took 39 s on one thread.

## A flood of hot searches beside another key's cold reads

A hot and a cold node shared one core and 400,000 images. One key offered twice the hot capacity through 3,000 connections. Each cell has two runs.

| The other key's `tiers=all` rate, as a share of the capacity for it | Complete without the flood | With it |
|---|---|---|
| 20% | All | All, all |
| 45% | All | All, all |
| 70% | All | All, 81% |

A key within half of the machine was not starved. With the cold tier at production density its reads cost more, which was not tried.

## A backfill in small requests fills the hot tier

The builder was paused, and the hot tier held 50,000 images. The other key had 0 of 100 uploads refused beside requests of 1,000 images, 75 beside requests of 100, and 60 beside requests of 4.
This remains a documented limit, because each simple rule refuses the uploads that the reserve is for:

| Rule | Flaw, found by reading |
|---|---|
| Refuse a heavy key's small requests too | A refused backfill slows down, so within a minute the ordinary key counts as heavy and is refused |
| Refuse them only if every other key is light | The same, once the backfill pauses |
| Compare the keys over minutes, or by their rows in the hot tier | The ordinary key has the most rows in a large tier. A new leader also forgets the shares |

A flag on the backfill's key would be exact, and needs a stored field.

## Not tried

Expired logs with a snapshot version, joins of partitions under the lookups, Hudi and Hive tables, and overload of the gateway itself.
