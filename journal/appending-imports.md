# Importing more than once

**Problem.** A cluster had one bulk import. A later catalog went through the log at up to 20,000 images per second, got the
current time, and filled the hot tier.

## Where the rows go

| Option | Work for N rows into M | Verdict |
|---|---|---|
| Rebuild both tiers with the files, as a first import does | N + M, and twice the memory | Rejected without a prototype: at 3B images a backfill of 1M would cost a whole import |
| New positions at the end of the log, stored cold | N | Rejected: cold answers for the positions up to the watermark, and every earlier delete would spare the rows |
| The highest unused reserved positions, in a segment before each cold partition's others | N | Chosen. Every mask applies, and reads need no new rule |

The third option is a handoff in mirror image, and uses its staging, placement and merge ratio. A first import's staged layout is
used only when the rows at least double the tier, so that rebuilding the stored ones at most doubles the work. Without that, 1B rows appended to a
cluster with one partition would be built by one builder, for two nodes.

Two rules assumed that a partition's first segment is its largest. With a small one in front, the controller would have merged the
whole partition after each append. They now use the base segment.

## Which rows are skipped

Builders replay the log from the base position, which alone would be right. The command filters too, at the cost of a third read of the
files: otherwise it would write erased vectors to the store, and a repetition would use up positions and rebuild segments.

The log does not know the IDs of earlier imports. Row files do, at 176 bytes per image. Search nodes list them at under 9, and skip to the next
requested ID, so the command asks those. That cost grows with the stored IDs in the input's range: for random IDs, with the corpus. Partitions follow
vectors, so no lookup by ID can avoid that, except the gateways' filters, which need an API key.

**A wrong guess.** "Replaying a record twice is harmless" holds only for rows that precede the record in time. A merge replays from its oldest row set, which
for a first import is position 0. It would have deleted rows that were appended with a later `--base-position`. The manifest therefore keeps each append's
range and base position. Test: `test_base_position_spares_rows_from_earlier_writes_for_good`.

**Found by the simulation** (seed 143): an append that divides a partition was refused if the controller had staged a split of it, because no update may
change a routing node. The command now cancels that job in an update of its own.

**Left open.** A staged delisting reaches only segments that the import builds. The command sends the delistings again after the commit, for the images that their
products already had. Sending them before the commit would outlast an abort.

## Open: an imported image that was removed through its product

A row is skipped if a search node lists its ID, or a record names its ID, product or merchant. An imported image whose product was deleted meets neither condition when the new row has another product.
Test: `test_append_restores_moved_image.py`. These options were judged on paper:

| Option | Verdict |
|---|---|
| Search nodes list masked rows too | Rejected. A rebuild drops them, and an erasure forces one, so the result would depend on timing |
| Read the earlier import's row files | Rejected. Merges drop the masked rows there too, and garbage collection deletes the originals |
| Skip every unknown ID after a product's deletion | Rejected. It would drop new images |
| Keep each append's input signature, and end a repeated command at once | Needs a field in `AppendedImport`, and misses other files with the same row |
| Store the IDs that masks remove from imported rows | Complete, but a new format |

The last needs each build that drops imported rows to write their IDs with the masking position, for `--base-position`. Merges, splits, backups and garbage collection must carry those sets, and the ID listing must
return them with the rows that are still masked. They cost up to 16 bytes per removed image, and an erasure would leave the IDs of its product's images behind.

## Measured

1,000,000 rows in four `.npy` files with CSV, into 4 cold partitions, with `--threads 4` and one builder of 4 threads. All processes shared 6 vCPUs of a busy AMD EPYC virtual
machine. The append went into a cluster of 1,000,000 other images. Three alternating runs:

| | Seconds | CPU seconds of the command | Of all nodes |
|---|---|---|---|
| First import | 17.7, 21.8, 16.0 | 14.1, 16.1, 15.0 | 28.0, 29.5, 27.1 |
| Append | 16.3, 15.6, 18.8 | 8.7, 8.8, 8.2 | 28.0, 28.8, 31.6 |
| Its repetition | 4.8, 3.4, 3.3 | 5.8, 5.4, 5.5 | 9.5, 9.6, 9.1 |

The append trains no routing. During the third, all of 322 searches were complete.

A repetition's nodes were merging the two segments meanwhile, as they do once the added rows exceed an eighth of a partition. Nothing larger was measured.

## Versions

`--versions` stores 19 bytes per item for 7 days, and the table holds 44M of 750M products. A snapshot version is one number in the manifest, so the commit, checkpoints and
backups carry it without a new record. The log rejects lower versions from the start of the command, so one check of the earlier records has no race. `--versions`
now stops at 36M items, while it reads them. That leaves a day of a feed's writes below the 41.25M at which uploads are refused.

An import used to fail if a client had written a product with a lower version, and the feed could need the import's modes to catch up. Letting builders ignore those writes
would put versions into every replay, repair and export. The command instead raises the stored version, deletes the lower version's images, and uploads the product's
rows with the conditional writes of `--as-uploads`. The price: those rows get the current time, and a first import must be repeated if it is killed after its commit. It
stages no version for such a product, so until then the feed can still repair it.

## Identical uploads during a first import

A hot partition of more identical uploads than a builder holds blocked the import, which blocked the handoff that would shrink it. If a split fails too, the
builder now leaves the uploads out, and the hot nodes replay them from the log.

## Further rules for versions

- A replacement with a version equal to the files' also loses the images that the files lack, if they have a higher version of another product that no client
  has sent: the images may have moved there. An upload without a version stays.
- An import fails on a client's `PUT` of an image that the files delete or move, and on a row that is older than a deletion in an earlier import's versions.
- `--as-uploads` stores a snapshot version before its first row, because it has no commit.
