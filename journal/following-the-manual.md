# Following the manual as a new operator

A tester who had read only the README and `docs/` followed them with the package of `a64db985`.

## Setup

The 24 nodes of `deploy/init-cluster.sh` ran in one network namespace, with one address per host and only the files that the manual
gives each node. MinIO served HTTPS, with one user per supplied policy. HAProxy ran the supplied configuration. The catalog had 60,000
images in 15,000 products with three attributes, converted from Parquet. Retention and the archive's repair used `kestrel local`.

## What held

| Procedure | Check |
|---|---|
| `make demo`, `make package`, the Python client in a new virtual environment | The demo, the example in the package's README and the client's first example gave the documented results |
| Deployment, import, a filtered search | Healthy; all 60,000 images counted |
| A repeated first import, append and `--as-uploads` | Nothing changed |
| A full backup restored into three zones, and an incremental one from S3 into a local cluster | Both healthy. The first gave the same filtered hits |
| Restore to a time between two deletions | The first applied, and the second did not. Keys were disabled until enabled |
| Erasure of a merchant | Before: 5 to 7 files each held its sampled vectors, an upload, a price and a buyer ID. At `done`: none, nor the backup after `--keep 1`. Another merchant's vectors were still found in 5 |
| `node replace` of a dead search machine and a dead log replica, then a rolling restart of all nodes | 814 of 814 searches through HAProxy were complete |
| Forced recovery with two of five replicas dead and one erased | It continued at the last acknowledged position |
| An export in two shards, imported into a new cluster | Equal counts. One shard alone was refused |
| Retention of 17 s | Records expired, and the errors of `import` and `restore` named a remedy |
| A deleted archive chunk, copied back from a backup | `corruption` was reported, and then cleared |

## What did not

| Finding | Change |
|---|---|
| A lost site could not be restored with any role's key. The command first reads the object `backup`, which `operator` did not permit, and `log` cannot read `builds/`. The existing test used a policy that reads everything | `operator.json` permits it. Test: `test_lost_site_is_restored_with_the_operator_policy`. Treating 403 as absence was rejected, because it would misreport a wrong key for a real backup |
| After that failure, `status` advised only `bootstrap`, which creates an empty cluster | It also names `restore` |
| The Python page's second example got 409 and lacked an import. Its test supplied both | The example has both, and the test neither |
| `recover-log` needs a running majority, but the runbook said so after its steps, and never said to start empty replicas | It is step 2 |
| `node replace` is refused while two log replicas are dead, which is the loss of a zone | The runbook gives the order that works |
| `node replace` of a search machine printed each start instruction twice, once after the node was running | Once |
| A backup printed nothing while it copied the log | A line every 10 s. Checked by pausing the command; no automated test |
| Two errors lacked their remedy: a used backup output, and an attribute in a dry run | They have it |
| Omitted steps: declaring attributes before an import, which key `old.key` is, a new backup output and distributing `ca.crt` after a restore | Added |

One backup succeeded while all three replicas reported 1,000 missing records, and it restored all 30,000 images. Where the log read them was
not traced. The manual now says that backups can fail.

## Comparison with the earlier manual

Of the pages on the API, import, guarantees, backup, erasure, security and upgrading at `0364ae9e`, three warnings stood nowhere, and are back:
`--append` ignores an export's versions, `--as-uploads` also needs `--base-position` after expiry, and an erasure deletes a bucket's
noncurrent versions. The API's dropped details that were looked up are in the OpenAPI file.

## Not tried

The systemd unit, firewalls, Prometheus, moving a store, an unreadable log entry, and interrupted commands.
