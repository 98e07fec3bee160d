# The time and memory of a large hot build

At 300M images one hot task of 75M rows took about 16 minutes on 8 cores, and 330 B per row. The targets were
6 minutes, and less memory than the partition.

## Time

The import also scheduled that task after all cold ones. It now starts tasks by descending row count.

These are measured seconds of the whole task, from row files in a directory store to the stored snapshot: 10M
reference rows on 6 vCPUs of a loaded AMD EPYC virtual machine with AVX-512. The old code ran once, at a
higher load. The new code ran twice, and the worse total was 70 s. Pairs are wall and CPU time. Phases that
did not change were up to 17% faster too, so only large differences count.

| Phase | Before | After | Change |
|---|---|---|---|
| Read rows | 2.0, 3 | 4.4, 6 | Huge pages, which is the suspected cause of the loss |
| Sort and check | 4.7, 5 | 1.0, 3 | Parallel, in place |
| Write row files | 3.0, 8 | 3.0, 6 | |
| Encode, group, order | 5.1, 21 | 2.8, 13 | Parallel loops and sort |
| Crowded groups | 5.0, 28 | 3.5, 19 | A bit mask per photo instead of a neighbor list |
| Add nodes | 11.8, 12 | 4.8, 11 | Encoded in parallel, copied serially |
| Add rows | 6.3, 6 | Hidden | Reads no group, and overlaps linking |
| Lists and edges | 14.8, 79 | 14.8, 80 | |
| Verify, rank, merge | 20.4, 121 | 17.3, 102 | |
| Calibrate | 10.3, 61 | 7.2, 42 | 18 exact scans share each block of nodes |
| Write, verify, store | 6.2, 8 | 4.8, 10 | Checksums are streamed, instead of loading the index |
| **Total** | **90, 351** | **64, 292** | |

**The 6 minutes are probably missed.** 29 core-us per row are 4.6 minutes for 75M rows on 8 busy cores, before
transfers, the remaining serial parts and the longer walks of a larger graph. We extrapolate 7 to 11 minutes.
Linking is now 62% of the CPU time. Of the three attempts (parallel stages, no lists for crowds, shared scans),
the last gained less than expected: the scan is bound by its kernel, at about 3 ns per node, not by memory.
Not tried: a narrower beam for ranking, and verifying only a sample of the nodes.

Loading the snapshot with its region lists took 0.35 core-us per row, or 26 s for 75M (extrapolated). So most
of the two minutes that nodes needed is probably the download.

Distances at recall 0.98, on 600,000 rows built in memory, before and after (measured once): `originals` 988,
988; `reposts` 8,616, 8,648; `clustered` 699, 699; `one-photo` 2,195, 2,154; `dense-225m` 3,339, 3,176.

## Memory

| Option | Result |
|---|---|
| Read the row files again for each pass | Rejected on paper: about six downloads of 13 GB |
| Keep the input in a scratch file throughout | Rejected on paper: 290 B of disk per row, or 22 GB |
| Always use scratch files | Rejected: 88 s against 70 s, lost while reading and encoding rows |
| **Scratch files that each stage frees as it reads them, if memory is short** | Chosen. The code is the same, and only the arrays' storage differs |

With scratch files, the measured peak of anonymous memory is 128 B per row for the 10M rows, whose snapshot
has 139 B. That peak is the neighbor lists, which use what the bound of 200 B leaves, because building them
by range [costs distances](large-partitions.md). No other phase exceeds 114 B. With one photo per product, 1M
rows took 197 B while linking, the whole process included, against a snapshot of 214 B. The graph alone is
about 160 B there, so a lower bound needs a graph that is linked in parts.

Calibration then peaked at 224 B, because its longest walks have large buffers on every thread: 190 MB for
2.5M nodes on 6 threads. So the graph now returns to scratch files before it.

The disk holds 176 to about 200 B per row, or the snapshot if that is larger (calculated). Not measured: a
build whose page cache is really limited, and the distances of a one-photo graph built with scratch files,
which has about one more range of lists.

A builder of 8 GiB can now build 36M rows instead of 21M. The simulated 3B cluster of 16 machines still has 49
hot partitions, so the builder was not the bound that applies there.
