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

## An imported image that was removed through its product (K85)

A row was skipped if a search node listed its ID, or a record named its ID, product or merchant. A bulk-imported image whose product was deleted meets neither condition when the new row has
another product. The right answer depends on the case:

| The same row | Answer |
|---|---|
| As an upload, with any version | Accepted: the version of the removed product says nothing about the row's product, and an upload is newer than the removal |
| In a repeated append | Skipped: "repeating it changes nothing" |
| In other files | Skipped: an import is older than every write, so the row met an existing ID, and the removal came afterwards |

| Option | Verdict |
|---|---|
| **Recognize a repetition by the manifest's updates in the log** | Built, and independent of timing. The command reads those records anyway. An append that skips every row has no plan, so it puts the checksum of its rows into the preparation before it commits |
| The same with the preparation's signature alone | Rejected. It covers 4 KiB at each end of a file, so a file with other rows between them would be skipped whole |
| **Search nodes list masked rows too** | Built, although it was first rejected because a rebuild drops them: it only ever skips rows that must be skipped. The first listing has all rows, and a second one only the IDs that it found, so new images cost no more requests |
| The same for segments older than `--base-position` | Not built. A mask has no position, and one before the base must not count. Files that reflect the base have the stored product anyway |
| Read the earlier import's row files | Rejected. Merges drop the masked rows there too, and garbage collection deletes the originals |
| Skip or refuse every unknown ID once a build has dropped imported rows | Rejected. That holds in every cluster with a feed, and the way out, `--base-position`, would drop the remaining protection |
| Builders append a deletion of the imported IDs that they drop | Rejected. It has a later position than the removal, so it would delete an upload or an append with a base between the two, and builds would depend on space in the log |
| Store the IDs that masks remove from imported rows | Complete, but a new format |

**The remainder needs that format.** Import either image 1 or image 2 into product 5, delete the product and rebuild. After garbage collection the two clusters differ only in a checksum of the whole input,
yet a row with image 1 must be skipped in one and added in the other. Test: `test_append_restores_moved_image.py`.

**Nearly a loss of data:** a first version stored the base position of an empty append in `AppendedImport`. Builders search the appends with a base by their first position, which is 0 for
an empty one, so the search could have missed a real one and applied old deletions to its rows. The detector reads that position from the logged preparation instead.

The format needs each build that drops imported rows to write their IDs with the masking position, for `--base-position`. Merges, splits, backups and garbage collection must carry those sets, and the ID listing must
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
