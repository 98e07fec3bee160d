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

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### S3

| Subject | Configuration | Option of `backup` and `restore` |
|---|---|---|
| Path-style URL | `https://HOST[:PORT]/BUCKET[/PREFIX]` | |
| Virtual-host URL | `https://BUCKET.HOST[/PREFIX]`. With a prefix and outside `amazonaws.com`, also set `store.virtual_host` | `--virtual-host` |
| Region | `store.region` | `--region` |
| Credentials | `store.credentials_file` holds `ACCESS_KEY:SECRET_KEY[:SESSION_TOKEN]`. Without it: `AWS_ACCESS_KEY_ID`, `AWS_SECRET_ACCESS_KEY` and `AWS_SESSION_TOKEN` | `--credentials-file` |
| Trusted authorities | `store.ca_file`, else `AWS_CA_BUNDLE`, else the system's bundle | `--ca-file` |

A secret key may contain colons: the text after the last one is a session token only if it has 100
characters or more. The credentials file is read for each request and the authorities for each
connection, so replacing either needs no restart. Kestrel does not query an instance metadata service.
Each upload carries an MD5 and a SHA-256 checksum, so buckets with Object Lock accept it. Requests
use HTTP/1.1, and are signed with the server's time once it has refused the local one.

The log replaces and deletes small objects every few seconds. In a bucket with versioning, let a rule expire noncurrent versions and delete markers under `log/`.
No rule may expire current objects.

### Throttling and outages

Statuses 408, 409, 429 and 5xx (except 501 and 507), connection errors and 20 s stalls are transient.
Any other error, such as a wrong key, bucket, region or certificate, fails at once with its cause.

| Caller | After a transient error |
|---|---|
| Commands and builders | Retry each request for 30 minutes, with delays of up to 10 s or the server's `Retry-After`, and log their progress. A multipart upload whose completion fails for a minute starts again |
| Other nodes | Make three attempts, then repeat the work later. A download that has begun retries each part for a minute |

Commands also wait 30 minutes for a directory store that is absent or has no marker.

Searches and writes do not wait for the store, but a restart of the whole log does.
Status shows each node's
store error.

### Ownership

`kestrel bootstrap`, `restore` and `backup` each claim their location by creating the object `log/owner`.
They refuse a location that has another owner, holds a backup or objects under `log/` or `builds/`,
or lies under those prefixes of another store. Only one of two commands that claim a location together
succeeds.

Claims use conditional writes. Each process first tests whether the server honors them. If it does not, a command stores its claim
as `KEY.proposal-*`, lists the other proposals, and writes `KEY` only if they agree. That needs a server whose reads and listings
show every finished write. If two interrupted commands have left different proposals, the next one fails and names the objects to delete.

Nodes and commands compare the marker with `cluster_id` before each write and delete, and within a
second before each read. With a foreign, missing or unreadable marker, the store counts as
unavailable and stays unchanged. That is the case after a wrong `store.url` or a failed mount.

To move a store, stop every node and command, copy all of it, `log/` included, change `store.url` on
every machine, and start the nodes. A copy that was made while they ran lacks their later objects, and
the log refuses it until you accept that.

Before a build or an import commits its files, the log's leader lists them in its own store, so listings must show every finished write.
If one machine has written them to a copy, the build runs again, and the import fails and commits nothing.
While the leader's store is unreachable or outdated, builds wait. An outdated store also stops garbage collection, and
`import`, `export` and `backup` refuse it.

Status reports `corruption` while the store lacks a file that the manifest names, and the missing segments are rebuilt where
possible. Until then, garbage collection keeps all earlier builds, which may hold the only copy of imported images.

If the markers were deleted, and you are sure that
the store is this cluster's, write the `cluster_id` to the object `log/created`.
