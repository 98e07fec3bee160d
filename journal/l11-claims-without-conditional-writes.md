# L11: claims on a store without conditional writes

## Problem

`create_object` fell back to a plain write after status 501. Two commands that both found a key absent then both
succeeded: with a proxy that held each write of `log/owner` for the other, two clusters claimed one bucket. A server
that answered `400 NotImplemented`, as Alibaba OSS documents, let no cluster start. One that ignores
`If-None-Match` was not noticed at all. A directory without hard links failed every claim, so no backup could be written to many
SMB shares and mounted buckets.

## Options

| Option | Verdict |
|---|---|
| Refuse such stores | Clusters that run on them could no longer import or restore |
| Write, wait and read back | A stalled writer outlasts any wait |
| Fence through the log | `bootstrap` and `restore` run before it exists, and two clusters share no log |
| Proposals on every store | No detection, but 6 requests in place of 1, and a listing of the whole directory for each claim in a directory store |
| Proposals where creation is not atomic | Chosen |

## Protocol

A writer stores its bytes under a new key beside the target, and lists those keys. If all proposals agree, it checks that the
target is absent, writes it, and deletes its proposal. Of two writers with different bytes, the later listing shows the other's
proposal, or the target if that proposal is gone. So only one value is ever written, however long a writer stalls.

A writer that sees another value withdraws, waits a random time and proposes that value. Without this adoption, a run that crashed
after its proposal would leave an import task that could never get a result. Reads and writes alone cannot guarantee progress:
two crashed writers with different proposals block the key. The error after 8 rounds names the objects to delete.
A withdrawal overwrites the proposal if it cannot delete it, because the `operator` policy has no deletes.

## Detection

Classifying error codes would miss the next server, and those that ignore the header. Each S3 handle therefore writes an empty
object, and writes it again conditionally. Only 412 counts as support; a transient error decides nothing. This costs three
requests per process.

At first, any other response counted as a lack of support. A test then answered one probe with 403, as a server does while a key is replaced.
That command used proposals and a plain write, the other a conditional write, and both claimed the store.

| Option | Verdict |
|---|---|
| Treat 401 and 403 as errors | Misses a 400 for an expired token, and the 200 after the probe object was deleted |
| Always use proposals, and end with a conditional write | Needs no agreement, but gives every store their cost and their blocked keys |
| Require the response 8 times, each after a plain write that succeeds | Chosen. 17 requests per process, only without support. An error that hits requests at random misleads at most 1 probe in 65,536 |

A directory tries `link`, which NFS has, then `RENAME_NOREPLACE`, which SMB and FAT have, and then proposals.
`EINVAL` from the `fsync` of a directory, which such file systems can also return, is no longer an error.

## Tests and limits

`ExclusiveCreationTest` and `test_store_claims.py`. Before the fix, both simultaneous claims succeeded with status 501, and the
backups without hard links failed. The servers and file systems are simulated, by a proxy and by `strace`. All writers of a location
must see the same capability, and listings must be consistent, which a mount that caches them does not guarantee.
