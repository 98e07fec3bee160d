# Expiring the log

**How it was known.** With `log.trim` and a constant catalog, each million delisted and deleted products added 33 MB to the archive, for good.
Every backup held all of it, and its restore replayed it.

## Where the bound lives

| Option | Verdict |
|---|---|
| The leader deletes what its checkpoint does not need | Rejected. A backup or an import could not check the bound and hold it in one step, and replicas could not drop their index alike |
| A position in the manifest, and in each pin | Dropped on paper. A backup needs every retained record anyway |
| A position in the manifest, which no pin or import lets rise | **Chosen.** Backups that overlap without a pause stop expiry |

It takes two checkpoints. The first lets the position rise, after which replicas trim without a chunk. The second contains the position, so that a
restore from the store does not look for the deleted chunks. Replicas refuse an expired read even if they could serve it, so that a forgotten reader fails in a small test too.

## Idle segments

A node replays the masks after its segment's build, so an idle segment keeps every later record.

| Option | Verdict |
|---|---|
| Let the mask checkpoints stand for those records | Rejected. Search nodes may not write to the store, and builders replay onto row files |
| Store the masks of each partition, and advance the segment without a build | Not built. It needs another format and reader, but would save the rebuilds of a short retention |
| Rebuild the partition | **Chosen.** The planner does that after 512M positions anyway, and an erasure needs the same rule |

Rebuilds write manifest updates, which would age and cause the next rebuilds, so only another write counts.

## Readers of old records

| Reader | Now |
|---|---|
| A handoff, to keep a replacement whole | Finds its end in the row files. That fallback read every file twice; it now reads the sections around the position once |
| The repair of row files | Reads the log only after the bound, and the index file before it. Builders therefore read each row file back |
| Backups | With `log.trim`, copy a checkpoint. An incremental one shares it until the later records are as large |
| A running node that fell behind | Exits, like one whose records a forced recovery gave up. Its bootstrap cannot run twice in a process. A live node holds the bound back |
| A lagging log replica | Reads the bound from the store's checkpoint before it reports a gap |
| Export, masks, deltas and late deletions | Unchanged: they begin at a segment's position, or read the search nodes |

## An import that outlives its commit

**Symptom.** A first import with `--versions` supersedes clients' lower versions after its commit, from the whole log. The commit ends the preparation that prevented expiry, and
the command took an expired log as proof that the change feed had caught up. It succeeded, and the lower versions stayed.

**Fix.** The update that completes the files adds the pin `import-versions`, which keeps no builds. The command renews it hourly while it waits, and shard 0 removes it after the uploads. An expired log is an error.

**Cost.** Every pin delays erasures, so this one lasts 25 hours: a backup's 30 minutes would end before an operator repeats a killed command. The manifest does not record that a run
succeeded, so repeating a finished command after expiry fails too.

**Test.** `test_repeated_import_supersedes_the_lower_version`. Without the pin it failed in 2 of 2 runs, with the new error. No test covers the renewal.

## Measured

One run on 6 busy cores of an AMD EPYC virtual machine: 200,000 images, a retention of 1.7 s, and cycles that delist and delete a million products, a tenth with an image.

| After cycle | 1 | 2 | 3 | 4 |
|---|---|---|---|---|
| `log/` in the store, MB | 44 | 53 | 65 | 75 |
| A log replica's disk, MB | 33 | 42 | 50 | 59 |

The remaining 9 to 10 MB per cycle match the delisted set, which never expires, at 8 bytes for each product and an envelope. Nothing larger was measured.

## What the simulation found

- Tail objects that a deposed leader wrote late stayed for good, in 5 of 250 seeds. The deletion now lists them, and repeats with each scrub.
- A wrong guess: that the replay position never falls. A build that began earlier can commit later. The check demanded that of every checkpoint, and failed in 2 of 120 seeds.
  A restore needs only that the checkpoint's own position is not below the bound, which is now checked.

## Garbage collection during a store outage

It waits for a checkpoint, so it stops while the log cannot write to the store. That stays: the builds that it would delete are those of the only state
that the store can restore. A full store therefore needs more space from its operator; the status reports a `store_error` after 10 s.

## Two wrong results of `restore`

`--to-time` ended at the store's last record and exited with 0, although a lagging store lacked earlier writes than that time. It now needs a later record.
An idle cluster has none, and the error names the position; a time in each head would have cost an idle cluster a write every 2 s.
A restore from a lost store did not compare `embedding.model`, which the head now records.
