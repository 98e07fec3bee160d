# Erasure

**How it was known.** In release 0.4.0, a deleted merchant's vectors stayed in the log's segments, the archive and every new backup, also after a rebuild.

## The log

Rebuilds and garbage collection already removed rows from everything but the log. These options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Expire every record before the erasure | Rejected. Without `log.trim`, the store would become the only copy of all other uploads, and imports and restores would lose the history |
| A key for each merchant, and destroy it | Rejected. Images and products are erased too, and existing files are not encrypted |
| Remove the items from their commands | Rejected. A new replica replays commands, and would reach other positions |
| Empty the fields, and pad the command | Rejected. The state has tables that evict by size, so a replay could judge a later write differently |
| Never replay a redacted entry: install a snapshot | Rejected. It changes consensus, and a sole replica with a corrupt snapshot could not start |
| **Placeholders of the same encoded size** | Chosen. Outcomes and offsets stay, so a redacted and an original copy repair each other, and replicas need no agreement on who has redacted what |

The price is that the size of a value remains, and a rule for all later code: no outcome may depend on a vector or a value. One exception exists.
Which imported buyers a write overrides depends on their IDs, but that changes no position, and the erasure replaces those rules.

Overwriting frames in place would write less. A power loss of all replicas could then tear the same entry everywhere, so a segment is copied and renamed.
A replica stores no progress, because a marker would have to be invalidated by each repair, and an old disk brings back an old marker anyway.
Each start therefore takes a snapshot and reads the log once, as the scrubber does.

A restored log holds its checkpoint in commands. Parts used to end anywhere, and now end between blocks, so that each can be redacted alone.

## Knowing when it is done

The first draft asked nodes and the store at the same time, and required their answers to hold for 3 s. A paused builder or a deposed leader can write after any such wait.
The manifest now orders the two: the store is examined again after every node has reported, and a log node reports only once each thread that writes to the store has begun a new step.
That reads the archive twice. The first reading is not needed for `done`, but without it one dead node would keep the data in the archive.

## Batches

Finding the partitions of an ID would save rebuilds for a single image. But a partition can hold a replaced or deleted copy that no lookup finds, and a merchant is in all of them.
So every batch rebuilds everything, through the rule that retention uses. An interval in proportion to the rows keeps a steady stream of requests from rebuilding without a pause.

Measured with `python -m bench.lifecycle.erasure` on 6 cores of an AMD EPYC virtual machine at a load average of 70: 750,000 imported and 250,000 uploaded images,
8 partitions, a directory store, and 135,640 images erased.

| Run | Rebuilds | Done | Builder CPU | CPU of three log replicas |
|---|---|---|---|---|
| 1 | 13.7 s | 21.4 s | 19.4 s | 4.3 s |
| 2 | 14.2 s | 21.8 s | 18.6 s | 4.1 s |
| 3 | 12.4 s | 19.3 s | 21.1 s | 3.8 s |

Builders read 608 MB and wrote 458 MB. Search nodes keep a replaced segment for 5 s, which is most of the time after the rebuilds.

## What the tests found

`simulate erasure` gives every vector, value and buyer unique bytes, and searches all disks and the store whenever an erasure becomes done.
Four of its first 1,000 seeds never finished: a tail object whose put had timed out arrived after the writer's only listing, and was never deleted. The writer now lists again at each scrub interval.
A review found that a leader sent a new replica the original entries from its memory, after `done`. The simulation now searches messages too.
No seed lost or kept data wrongly. Three tests of merchant scans failed because their uploads had vectors of zeros, which no gateway accepts.

Three more bugs appeared on real processes, where a command overlapped the erasure.

| Trigger | Result | Fix |
|---|---|---|
| A backup pinned a position before the erasure, and read the log after the rebuilds | It succeeded with placeholders and without the erasure. Restored, the merchant was public and had lost its blocked buyers | A pin delays the redaction too, and not only `done`. Pins have no position, so every pin does. A backup or export whose pin expired fails |
| The restore of a lost site copied older records after the erasure was `done` | The new store held the data again. The erasure could be one that the old site had begun, so the runbook's step did not help | The leader reports the missing records as remaining |
| That restore was repeated after the new cluster had erased and expired those records | Their chunks returned, until the leader's next listing | The restore skips what the new store's checkpoint has expired |

Redacting in the restore was rejected: it cannot know of an erasure that begins while it copies.

## A merchant's products (K70)

A change of a product's attributes names no merchant, so a merchant's erasure reported `done` and left its values. No stored format could be added for the fix.

| Source of the merchant's products | Verdict |
|---|---|
| The uploads in the log | Rejected. It lacks imported products and expired records, and a year's log takes hours to read |
| The rows that the rebuilds drop | Rejected. It lacks what earlier rebuilds dropped, and a builder's list would have to be stored |
| None: redact every change that no live row precedes | Rejected. It alone is complete, but erases other merchants' values, and each start of a replica would ask about every product |
| **The gateway lists the merchant's images, and names their products in the erasure** | Chosen. The stored commands are those of a user who names the products |

A named product loses all of its images, so the gateway also lists each product's images, and omits one with another merchant. That merchant could still upload between the read
and the append. The state machine cannot tell, because its window of recent writes has no product IDs of uploads. So the leader keeps the last 250,000 uploaded images in memory,
and compares them just before it proposes the erasure. A new term accepts only reads after its start.
Without that comparison, `test_concurrent_uploads_of_another_merchant_to_the_products_remain` lost 161 to 181 of 2,000 acknowledged images. Its first version, with one upload every 50 ms, lost none.

Each page of 1,000 images is an erasure of its own, which deletes them. A retry therefore continues without a cursor. Such a page also names the merchant's images in shared products, or a merchant
with only shared products would never finish. The first page would have started a batch, and at 3B the others would have waited a day for a second one. A batch now waits a hundredth of its interval.

Measured three times on 4 shared cores at a load average of about 45, for one merchant with 400,000 imported images in 100,000 products and one partition in each tier: the 202 took
4.3 to 5.5 s and two requests, `done` took 40 to 43 s, and each log replica grew by 10 to 13 MB. More partitions were not measured.

Three things are worse, and only once an attribute of products is declared. A merchant's erasure needs every partition, and gets 409 during the first bulk import. Refusing it during an append too failed an existing test, and appends are frequent. The log keeps each erased product for good.
The history checker cannot know which products a read found, so with attributes its erasures of a merchant name all of them.

**Not solved:** products in which the merchant has no image any more. After a rebuild, no file says whose a deleted imported product was. A moved one needs an erasure that ends at the move,
and `StoredErasure` has only its own position. A merchant ID in each change would solve both, but needs a new field, and a client that sends it.

## The price of erasing a merchant's products (K92)

The fix of K70 records a merchant's products as erased products. Imports skip every row of an erased product, so they also skip another merchant's rows with that product ID.
A narrower rule must know why a product was erased, which needs a new stored field. We kept the fix: every merchant that has changed a price met K70, while K92 needs a product ID
that passes to another merchant through an import, deletes nothing, and is avoided by an upload.
