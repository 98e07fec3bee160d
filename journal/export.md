# Export

## Problem

A user could not get the catalog out, and so could not change the embedding model. The export must
state one log position, run beside writes and garbage collection, and scale to 3B rows.

## Source of the rows

Compared by arithmetic; only the last was built.

| Option | Verdict |
|---|---|
| Page through the search nodes | A position is readable for seconds, hot vectors are quantized, and it competes with searches |
| Replay the log | Imported rows are not in it |
| **Row files and the log's tail** | Exact float16 vectors, no load on search nodes, and the builder's `ChangeSet` applies the later changes |

## Memory

Row files can lag the log by 128M positions, and a `ChangeSet` takes about 20 B per ID.

| Option | Cost at 3B rows and that lag (extrapolated) |
|---|---|
| One set | 4.6 GB, and more while it grows |
| The builder's way: a batch of rows in memory, and the log streamed past it | 375 batches of 8M rows each read the 128M positions |
| **Passes by hash of the image ID** | 3 passes over the row files at 56M IDs each; one pass in any smaller cluster |

Product and merchant masks are in every pass. They are bounded by the lag, not by a constant: a
workload of only one-image replacements is the worst case. Several passes have run only in the unit test.

## Delisted products

A row's flag is not enough, because a product without images can be delisted. Replaying the whole log
would read hundreds of GB from the archive. Replicas now list the set by ID, at whatever position they
have. The export scans it, then chooses its position, and applies the records since the scan began.
Replicas keep no state for this, and any of them can serve the next page.

## One position for all shards

Shards may run one after another, on machines without a common directory, so they meet in the manifest.
An option `--position` was rejected: the log serves no old manifest or rules, and the objects may be
gone. The first shard pins its manifest, stores a plan, and publishes the pin under the shard count.

The weak point is that a shard cannot tell an abandoned export from one in progress. Within 30 minutes
it may join the old one while a sibling that had finished starts a new one. The descriptors then
differ, and both the export (in a shared directory) and the import refuse the set.

## Import

Delistings and rules are ordinary writes before the reservation. A merchant's lists precede its mode,
so an interrupted import leaves it invisible, and a repeated one completes it. The import never changes
a merchant with a mode. That rule alone would have shown a suspended merchant's images if the user had
first registered everyone as public, so differing rules are an error unless `--keep-existing-rules`.

Before each batch of delistings the import reads the log for relistings since its first attempt. A
relisting in the milliseconds between that read and the append is still undone. Repairing it afterwards
could undo a client's delisting instead, which is the worse error.

Normalizing a rounded unit vector again can change its last bit when few components dominate. The
import now keeps a vector that is exact in float16 and has unit length within rounding.

`variants` made 14 files of a delisted list and 25 of a rules file. None was misread: the one changed
result was a region with an added period, which is another label. 4 and 11 were rejected as invalid,
IDs written as `9.0` among them. Four kinds had a vague message, and now share the row parser's.

## Measurements

Measured on 2 cores of the 32-vCPU AMD EPYC virtual machine, shared with the 12 cluster processes, at
load averages of 30 to 57. A local cluster with `partition.max_rows=1000000` held
`import --synthetic 0:3000000`, 150,000 uploads, 30,000 deletes and 50,000 delistings: 3.07M images.

| Command | Wall time, s | CPU, s | Peak memory, MB |
|---|---|---|---|
| `export --threads 2` | 3.8, 2.4, 2.8 | 3.3, 3.0, 3.6 | 187 to 220 |
| `export --threads 1` | 4.1, 3.8 | 3.4, 3.2 | 138 |
| `import --export` into a new cluster, with builds | 50.9 | 25.8 (the command) | 745 |

About 60% of the export's CPU is in the kernel, for reading and writing files. A second export, of the
new cluster, had the same row fingerprint and state checksum as the first. At this rate, 3B rows take
about one core-hour per pass (extrapolated), so the store's bandwidth decides. No S3 store was timed.

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Several machines

Run the command with `--shard 0/N` to `--shard N-1/N`, in any order, into one directory or several.
Give every shard the same `--export-id`, and every export a new one:

```sh
kestrel export --config cluster.toml --output /data/catalog --shard 0/4 --export-id 2027-01-08
```

The first shard to start chooses the log position, and the others with its ID join it. The cluster keeps that
position's objects until the last shard has finished, or until no shard has run for 30 minutes.
Within that time, any shard can be repeated alone, in any directory. Shards of two exports are never imported together.

Without an ID, a cluster has one export in progress for each `N` above 1, and a shard's history decides:

| In the export in progress, the shard | Effect |
|---|---|
| Has not started, or was interrupted in this directory | It joins, even if you have abandoned that export |
| Has finished | It starts a new export, and the unfinished shards of the old one fail |
| Was interrupted in another directory | It joins with `--resume`. Otherwise it starts a new export, or fails if another shard has finished |

### Cost

| Resource | Use |
|---|---|
| Output | 128 bytes per image for vectors, and about 50 for CSV |
| Memory | The visibility rules, up to 100 MB per thread, and 20 to 60 bytes per image or product that was written since the oldest row files were built. Beyond 56 million such writes, the command makes several passes over the row files |
| Store | One read of the row files, at 176 bytes per row, in each pass |

Measured with 3.07 million images and a directory store, on 2 cores of an AMD EPYC virtual machine
shared with other load: 2.4 to 3.8 s, 220 MB of memory and 527 MB of output, or about 900,000 images
per core-second.
