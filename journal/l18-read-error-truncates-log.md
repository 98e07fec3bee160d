# L18: a read error during a start deleted intact entries

Found by an independent model tester, who injected EIO into two reads of each replica's segment.
1,600 of 3,500 acknowledged uploads were gone. One failed read of a snapshot stopped a trimmed log.

**Cause.** `FrameReader` reported every failed read as invalid bytes, and skipped 256 KiB after a
second one. The scan then truncated the unread bytes as a torn tail, ignored the snapshot, or took
`term` for a rolled-back one.

**Fix.** `FrameReader` returns an I/O error unchanged, and the start fails. A truncation is logged.

**Twins.** From a search of `src/` for reads, `stat` calls, listings and uses of `kNotFound`:

| Place | Mistake | Now |
|---|---|---|
| `make_file_error` | ENXIO, ENODEV and ENOMEDIUM became `kNotFound`, so a detached device looked like a missing object | Only ENOENT does |
| `DirectoryStore::list_objects` | Omitted an object whose `stat` failed | Fails |
| `check_data_directory`, `check_store_is_not_managed` | An unreadable marker counted as absent | Fail |
| Listings of the replica, the revocation list and the search node | A failed `getdents` threw an exception that no node thread catches | `list_directory` returns an error |

Unchanged: a search node treats an unreadable cached index, delta or checkpoint as absent, and a
running replica rewrites an unreadable entry from a peer. Both replace a copy with an equal one.

The first version kept a running replica from replacing an unreadable snapshot, which a tester
noticed (`ScrubberReadErrorTest`). A failed read-ahead is repeated with
the exact size, so that a bad sector affects only its own entry.

A tester also found that 10 s of EIO on a row file made a builder replace imported vectors with the hot
index's quantized ones. That recovery now reads an unreadable file again for 10 minutes first
(`TaskRunnerTest.TransientReadErrorsKeepImportedVectorsExact`).

**Tests.** `StorageDurabilityTest.ReadErrorsFailTheStartAndChangeNoFile` fails each pair of reads of
a start in turn. `DirectoryStoreTest.FailedStatFailsTheListing` and `DetachedDeviceIsNotAMissingFile`.

**Cost.** A replica with a permanently unreadable sector in the files that a start verifies needs a
new disk. It was repaired from a peer before, unless the sector was near the log's end.
