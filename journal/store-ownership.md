# Store ownership and retries

## Problem

In 0.1.0 a cluster restarted with another cluster's `store.url` deleted that cluster's imported rows.
The marker `log/created` held the cluster ID, but only its existence was ever tested. Reading the code
showed more of the kind: the archiver and builders overwrote objects of the same name, a backup
directory passed as an unused store, an empty mount point made every object look lost, and a builder
whose `data_dir` was the store emptied `builds/` at its start.

## Options

| Option | Verdict |
|---|---|
| Check in the garbage collector | Fixes the reproduction only. Seven other callers write |
| Check once at process start | A node must start during an outage, and a mount can vanish later |
| Put the cluster ID into every key | Safe without a marker, but needs a migration of 0.1.0 stores, and writes to an empty mount point |
| A wrapper around the store, which is the only handle in `ClusterContext` | Chosen |

Details that were not obvious at first:

- Reads need the check too. Build keys repeat between clusters (`builds/12-...`), so a foreign row file
  passes its own checksums. A `kNotFound` from an empty mount point would request rebuilds.
- I first meant to claim in `is_cluster_new`. That also runs on one wiped replica of a live cluster,
  which would then have adopted the empty mount point for everyone. Only a leader whose log is empty
  claims.
- `log/created` cannot be the claim: `restore` needs ownership before the log exists, and the marker's
  existence forbids creating a log. Hence `log/owner`, with `log/created` taking precedence.
- An ownership error is `kUnavailable`. `kFailedPrecondition` would make a search node delete its cached
  segment, and means "not the leader" to log clients.
- Nested stores conflict only under `log/` and `builds/`. A backup at `STORE/backups/x` stays legal.

Cost, by counting: two small GETs per upload, one per delete, one or two per listing, at most about one
per second for reads, and one per node every 5 s for monitoring. Not measured on real S3.

## Retries

0.1.0 gave up after 0.6 s. One long timeout for everyone was rejected: a search node reads an optional
mask checkpoint before serving a cached segment, and the log's workers read the archive, so both would
hang for the length of an outage. Commands and builders, whose work is expensive to repeat, retry each
request for 30 minutes. Other nodes keep three attempts and their own retry loops. That alone is not
enough under partial throttling: with half of all requests refused, a 200-part download survives three
attempts per part with probability 0.875^200 (calculated). A download that has received a part
therefore retries the others for a minute.

`Content-MD5` was chosen over `x-amz-checksum-sha256`, although the SHA-256 is computed anyway: it needs
no change to multipart completion, and older S3-compatible servers know it.

Measured once, with a throwaway script around `tests/harness/s3_proxy.py` and MinIO on loopback (two
local clusters on 2 shared cores, load average about 10): every request failed for 150 s, in turn with
429, 503, 30 s stalls and dropped connections. A backup, an import of 5,000 images and a handoff,
all started with the outage, finished within 7 s of its end. The slowest of 294 upload-and-search pairs
during the outage took 113 ms. Slow name lookups were not injected; the connect timeout, which includes
them, rose from 5 to 20 s.
