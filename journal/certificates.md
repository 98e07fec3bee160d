# Certificate roles and revocation

## Problem

Any certificate of the cluster's authority could make any call. A hot node's could create an admin key,
also after the node's removal. Certificates of 0.1.0 hold a name, a host and a random serial, and no role.

## Where the role comes from

| Option | Outcome |
|---|---|
| Each server's `cluster.toml` | Stale: running nodes learn of new ones from the log |
| The manifest | Raft needs it before the log can be read |
| The certificate's subject | Chosen. `cluster.toml` is the fallback for certificates without one, which costs one upgrade step: copy the file |

A table of methods was not enough. Gateways, controllers and builders all write the whole manifest with
the same call, so the leader compares the update with its applied manifest: it reverts the fields that
the role may change, and requires equality. A field added later is thus refused to gateways and builders
by default. An update of a version that the leader has not applied is refused, or a client could have
it checked against nothing and applied a moment later. The check is in admission, not in the state
machine, so replicas of both releases decide the same outcomes.

Clients check servers too. A removed log replica stays in every node's seed addresses, and could
otherwise claim a high term and serve a manifest with its own admin key.

## How to name a revoked certificate

| Option | Outcome |
|---|---|
| By name | A later node with that name could never work |
| By name and a generation in the certificate | Needs no certificate file. But a restore brings the old cluster's list to new nodes of generation 0, and would cut the replicas off while they replay it |
| By serial | Chosen. Serials are random, so a list is harmless in any other cluster. `node remove` takes the serial from the file and from the last heartbeat, and fails if it has neither |

A log replica applies nothing until recovery ends, which is when it most needs to refuse a removed peer.
So each node also keeps the serials on its disk, as empty files: there is no content to corrupt. A call
costs one atomic load, and takes the lock only after the list has grown.

## A gateway's certificate, and the operator's

A gateway serves `/v1/admin/keys`, so its certificate could create a key that outlived its revocation.

| Option | Outcome |
|---|---|
| Only `kestrel key` changes keys | Removes a documented endpoint of 0.1.0 |
| The log verifies the client's key on every write | A hash per append, and the gateway could still replay any key that it has seen. Not built |
| The log verifies it on a gateway's manifest updates | Chosen. The manifest holds only hashes, so the certificate does not yield a key. The secret is in the request, not in the stored command. Gateways of 0.1.0 send none, so the check starts at feature level 1 |

The operator's certificate is revoked by serial like any other. `kestrel rotate-certificate` issues
the new one first and revokes with it, so it also works after a thief has revoked the old one. It
keeps a copy of the old certificate until the revocation commits, because a repeated run would
otherwise revoke the wrong serial.

## What remains

- The authority cannot be revoked. A thief of the operator's key can do any damage before the rotation.
- A gateway's certificate can write the catalog and the visibility rules.
- A node with an empty disk accepts revoked certificates until it has caught up.
- Store credentials are separate, and every node has some.

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Revocation

`kestrel node remove` and `replace` record the certificate's serial number in the manifest. They
find it there even if the operator's `tls/` is outdated, and so does `rotate-certificate`. Every node
refuses that certificate as soon as it has applied the change, also on open connections, and remembers
it in `DATA_DIRECTORY/revoked`. A node that is cut off from the log, or starts with an empty disk,
learns of it when it catches up. A forced recovery needs a majority of the log replicas to accept the
certificate.

| Leaked key | Remedy |
|---|---|
| A node's | `kestrel node replace`, or `remove` and then `add` under the same name, which issues a new certificate. If a gateway's process was compromised, replace the API keys too. Replace that machine's store credentials |
| A log replica's, if it may have been used | Restore a backup into a new cluster |
| `tls/admin.key` | `kestrel rotate-certificate --config FILE`, where `tls/ca.key` is. It replaces `tls/admin.*` and revokes the previous certificate, also for other operators who hold a copy. Then check `kestrel key list` and `kestrel status` for changes that are not yours |
| `tls/ca.key` | Restore a backup into a new cluster: the authority cannot be revoked |

HTTPS clients do not see revocations.
