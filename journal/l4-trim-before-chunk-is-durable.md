# L4: replicas trimmed records whose chunk was not durable

Found by an independent model tester, who made a directory store's device fail between the rename of
a chunk and the sync of its directory. About 3,600 acknowledged uploads were lost on all replicas.

**Cause.** The chunk stayed readable from the page cache, and the archiver took a successful read
for durability. A leader that is killed at that step leaves the same state.

**Fix.** Each replica calls `ObjectStore::sync_object` after it has verified a chunk and before it
permits trimming. A directory store syncs the file and its directory; S3 shows only durable objects.
`DirectoryStore::delete_object` now syncs the directory too.

**Twins.** `claim_store` trusts a marker that it only sees, but `log/created` or `log/restore` is put
into the same directory afterwards, which syncs it.

**Test.** The log simulation's store has the fault `PutFault::kUnsynced`, and its retention check
counts only durable chunks.

**Cost.** Two syncs for each chunk and replica, and one for each deleted object, in a directory store.
