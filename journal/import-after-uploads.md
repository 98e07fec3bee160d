# An import that follows uploads

## Problem

Release 0.1.0 reserved positions only in a cluster without uploads, because that kept upload time
ordered by position. After one upload, the command sent ordinary uploads instead and exited with 0.
Those restored deleted images, overwrote newer ones and lost `uploaded_at`. A smoke test was enough.
In the reproduction, 100 images are deleted between an aborted attempt and the next; none returns now.

The difficulty is that tiers are divided by position. Imported rows get positions after the earlier
uploads, but are older.

## Options

None but the chosen one was built.

| Option | Result |
|---|---|
| Refuse the import | Safe, but one test upload would cost a new cluster |
| Start new clusters at position 2^38, and import below it | No help for existing clusters, and every position that users see changes |
| Give the earlier uploads new positions among the imported rows | Time stays ordered and fresh uploads stay hot. But a client that was told position 5 would find that image in the hot tier above a watermark of a billion, and a `covered` cold range would not contain it |
| **Keep every position, and record the one discontinuity** | Chosen. The import's partitions take over the earlier uploads, which the command copies from the log once |

The price is that earlier uploads go to the cold tier with the oldest imported row. For the same
reason a second bulk import is refused: its old rows would take the whole hot tier with them.

## What depended on the order

| Use | Change |
|---|---|
| A time filter skipped a tier by the watermark's time | The cold tier's upper bound includes the earlier uploads |
| Coverage had one time range per tier | The earlier uploads are a range of their own until the watermark's time passes them |
| Equal scores ranked by position | They rank by time, then position |
| A handoff by time stopped at the first newer item | One test upload would have held 150 days of imported rows hot for another 150 days. Earlier uploads count with the oldest imported time, which makes the order monotonic again |
| A mask affects lower positions | For an imported row, any upload of its ID counts, and any delete after the first attempt began |

An ID that was uploaded and deleted before the import stays absent. The other reading, that the
imported row appears, would bring back an ID that a user deleted after writing it.

The log still rejects a reservation after uploads unless the update has a new flag, so stored entries
keep their outcome. For the same reason, routing trees are checked at the leader's admission.

## Mistakes

- The start position was first read before the source was opened, but stored only afterwards. An
  independent check killed the command while it copied a pipe, and the next attempt restored a
  deleted image. It is now stored first.
- With the watermark inside the earlier uploads, both tiers' ranges stated all of their times, so a
  hot answer claimed times that only the cold tier held. My test checked only that each image lies
  in its range; an independent campaign found it. The manifest now keeps the watermark's real time.
- Merchant modes were checked and then written, so the import could overwrite a mode set in between.
  The log now rejects that write if a merchant has a mode.
- Hot import tasks no longer keep their input files. The builder had used that flag to know that the
  log cannot replace a lost file, and would have built an empty partition. Found by reading;
  `ImportBuildFailsIfItsFilesAreLost` covers it.

## Input that was silently wrong

| Input | Decision |
|---|---|
| Bytes after a gzip member | `gzread` drops them by design, so the reader calls `inflate`. Zero padding is an error too: a zeroed tail can be lost members |
| `202601311900` | Unix times start at 10 digits of seconds. That excludes 8, 12, 14 and 17 digits without guessing at calendars |
| `listed=false` | Refused. Delisting from the file would hide live uploads of the product, and could undo a relisting made during the import |
| Other unknown columns | Refusing all would break files with names and prices. Those that look like state are checked by value, and the rest are listed |

A generator of real-world file variants made 55 of a CSV file and 50 of a JSON Lines file. None was
misread; 4 and 10 were rejected, all of them invalid input. Four of the latter had a vague message,
and now name the enclosing array, comment, fence or comma.

## Checks

With the 0.1.0 binary, an import of 140,000 images was left with its files written, with half of them
written, and aborted, each after two deletes and a replacing upload. The new binary then ran the same
command. All three ended with 139,998 images and the live replacement (measured once, by hand).
