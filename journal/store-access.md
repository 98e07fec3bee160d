# Store credentials and what each role may do

## Problem

The manual of release 0.2.0 prescribed read-only credentials for search nodes, but these had begun to store
deltas and mask checkpoints. A cluster that followed it raised a critical alert after 250,000 positions.
Every test had used MinIO's root key. The same release added `:SESSION_TOKEN` to the credentials file, and so
broke secret keys that contain a colon.

## Policies

| Option | Verdict |
|---|---|
| Only correct the manual | Clusters that followed it stay unhealthy. It also forces a risk on them: builders load deltas, so a search node that writes them can alter a snapshot |
| Only builders write deltas | Not built. The hot node already holds their contents, and a builder would have to follow the log for every partition |
| A setting that turns the writes off | Repeats what the policy says, and the two can disagree |
| **A search node's failed write is a warning, and its policy allows only its own key suffix** | Chosen. Both files can be recomputed from the log, and the other roles report a store that is full or down |

The price is that a mistaken policy for search nodes shows only in their logs.

Gateways never used the store, but refused to start without a credentials file. They no longer open it.
Listing is not limited by prefix, because a node must get 404 and not 403 for an absent marker or delta.
The policies ran only against MinIO, as session policies, and not against Amazon's S3.

## Colons

`A:B:C` is a secret `B:C` to release 0.1.0, and a secret `B` with a token `C` to 0.2.0. Both were documented.

| Option | Verdict |
|---|---|
| A new file format, or a setting for the token | Breaks the files of one of the two releases |
| Try one reading, and the other after a refusal | Right for every input, but a wrong or revoked key would send the tail of the secret in a header |
| **The last field is a token if it has 100 characters or more** | Chosen. Real tokens have hundreds and no colon. A secret that defeats the rule fits in `AWS_SECRET_ACCESS_KEY` |

## The store of a new cluster

Nodes allowed 5 s for the owner marker to appear, and then logged an error, although they may start in any
order. A longer delay would only move the limit, and a node cannot tell a new store from an empty mount
point. The log can, and claims the store before it opens. So the periodic check now starts when the log
first answers.
