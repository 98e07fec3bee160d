# H8: damage in the log and its archive was not repaired from an intact copy

Found by independent model testers.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Chunks copied from a backup did not help | A read tried only the first chunk with the position | It tries all, after a new listing. The archiver rewrites the corrupt chunk from them | `ArchiverStepTest.FollowerReportsADamagedChunkFromItsFirstReadUntilItsRepair` |
| A corrupt chunk at the trim boundary stopped archiving after a restart | Its verification failed at every step | The chunk is reported and skipped, and its untrimmed records go into a new one | `ArchiverStepTest.ArchivingPassesADamagedChunkThatIsPartlyTrimmed` |
| A chunk with a bad sector stopped archiving | Its I/O error was taken for an outage | It is rewritten from the log or other chunks, or else reported and skipped | `ArchiverStepTest.UnreadableChunksAreReplacedOrReported` |
| A damaged entry behind one that all peers had trimmed stayed damaged | Reads reported the earlier entry, and no entry could be located across damage | The requested entry is reported, and located from its predecessor | `StorageTest.DamagedEntryBehindAnAbandonedOneIsRepaired` |
| One damaged range held both the last abandoned entry and the next one | That one had no valid predecessor | It is located from the next valid frame or the segment's end, and the fetch grows until it reaches that | `StorageTest.EntryNextToADamagedAbandonedOneIsRepaired` |
| By reading: a chunk whose reads kept failing was rewritten without a pause | Each rewrite counted as progress | One rewrite per scrub interval | `ArchiverStepTest.ChunkThatStaysUnreadableIsRewrittenOncePerScrubInterval` |
