# Attributes: the schema, merchants' values and versions

Filtering in the client filled none of 100 pages at a selectivity of 0.8%, so searches need filters on
values that change 5,000 times a second. This entry covers the log and the gateway. Figures are measured
on 6 cores of a busy 32-vCPU AMD EPYC virtual machine.

## Names or indexes

| Option | For | Against |
|---|---|---|
| Records hold names and tags as text | No agreement on numbers | Every record, row file and hit repeats the names, and every segment needs a dictionary |
| A manifest update registers tags before the write | The manifest is everywhere already | Not atomic: a write that then gets 409 has used up tags. A key with the scope `write` would edit the manifest |
| The log numbers the tags | No retries | Each record differs from its command, and the index must store how |
| **The gateway numbers new tags, and the log checks the numbers** | Atomic. Nodes and builders need no schema | Writers that add different tags at once conflict, and the gateway encodes the request again |

A conflict means that another write has added a tag, which happens at most 256 times for an attribute.
In the worst case, 256 writes each add another tag:

| Concurrent writers | Total | Slowest write | Result |
|---|---|---|---|
| 8 | 1.7 s | 0.4 s | All 200 |
| 64 | 2.9 s | 2.5 s | All 200 |
| 256 | 5.2 s | 5.0 s | 6 get a retryable 503 |

Numbering in the log would remove those 503s, if anyone meets them.

A gateway's schema can be behind in two ways. For an undeclared name, it confirms the commit position,
waits for it and parses again, so a declaration holds everywhere once it has replied. Waiting for all
gateways in the declaration would stall on a dead one. For a filter's unknown tag, confirming would
cost every search for an unused tag a round trip. The gateway instead searches, and repeats the search only if its
schema, which by then covers the read position, has gained the tag.

## Merchants

A filter on merchants narrows the bitmap that visibility already produces, so the indexes see no
difference. Each node evaluates it for each request. Microseconds for 40,000 merchants, from `attribute_benchmark`, in three runs:

| Condition | Each merchant's message | Columns by ordinal |
|---|---|---|
| A range | 510 to 1,870 | 8 to 12 |
| Any of 3 tags | 810 to 1,020 | 2.4 to 2.6 |
| `in`, 10 values | 930 to 1,080 | 740 with a binary search; 41 to 54 with a bitmap of the low 16 bits |
| `in`, 500 values | 2,250 to 2,400 | 2,080; 41 to 42 |

That is cheap enough to need no cache of bitmaps. The columns hold the newest values, and an earlier read
position evaluates the replaced values of the later changes. Storing the values in `MerchantRule` would have
reused the rules' history, but a `PUT` of the rules replaces that whole, and imports and versions treat it differently.

## Versions of products

5,000 changes a second fill the version table in 2.3 hours, after which versioned uploads get 507.
Seven days of them are 3B changes.

| Option | Why not |
|---|---|
| A second table that refuses when it is full | Prices stop changing after two hours |
| The same with overflow buckets, as for removals | With a counter per product, each bucket soon exceeds every new version, and all writes are refused. With one sequence and writers 1 s apart, a batch of 1,000 meets about 5 higher buckets (calculated) |
| The version in each row | Only the search nodes could tell that a change is stale, so the reply could not list it |
| **A second table that drops its oldest generation** | A write that is later than the retention applies |

The last is a stated limit. A replay in order still ends at the newest values. The table takes 985 MB for 25.9M
changes of one integer, which is 86 minutes at the peak rate, and 1.3 to 1.4 us for each change. Generations are
append-only byte strings with a hash map, so a snapshot shares all but the last. A `PersistentSet` of variable-length entries
would copy a leaf of strings for each change.

A first plan stored only versions. But a late `PUT` must keep newer values, and the rows that hold them lie in other
partitions, or do not exist yet. So an entry also has each changed value with its version, and the log merges
the newer ones into the record. The result equals that of the events in order.

## Pacing

Changes of products have the priority of uploads. Eight clients that sent batches of 1,000 as fast as they could reached 91,000 to
105,000 changes a second on 400,000 images. Delistings beside them were acknowledged within 114 ms and
searchable within 0.87 s, against 29 ms and 0.5 s without the flood (three alternating runs of 8 s).

The pacer counts a change as one unit, which was wrong for large products. Eight clients that changed one product with
25,000 images in each tier left the cold tier lagging, and no complete answer included a later delisting for over 60 s. The window
of 4,000 units was many seconds of work, and the cold tier may not slow writes below that rate at all. The rule for toggles, at most 4
unapplied, would limit every product to 8 changes a second. `ChangeTracker` instead admits two runs of 64, so the next run
is admitted while a heartbeat confirms the last. The same flood then runs at about 200 writes a second, and delistings are searchable within 0.24 s. A product
with a million images, or many large ones at once, can still delay the nodes for seconds (extrapolated).

## An import's version after an older change

Found by reading, and reproduced in the state machine for both targets. `--as-uploads` reads the log, finds no change older than its files, and
sends their versions. A change with a lower version in between kept its value, and the imported version then made the newer event stale for good.
The log already rejected such a write after a replacement, but its window held no versions of attribute changes. It now does, at up to 11 bytes
per change, so the import reads the log again and refuses. Test: `VersionIsRejectedAfterAnUncheckedOlderChangeOfAttributes`.

## Tags of a stale change

They counted toward an attribute's 256. The log could renumber the other changes' tags itself, but its records would then depend on values, which an
erasure overwrites. It instead returns the write with the stale indexes, and the gateway sends it again without their values. That costs one more append, only for a write with a new tag.

## An import beside new tags

An import numbered an export's attributes and tags at its start, and failed if a client took one of those indexes while it read the rows. Storing the
schema first would have left permanent declarations behind after bad input. The import now adds its names once the input is checked, and adopts the cluster's indexes.

## The builder's tables

A build holds 8 B per value, and up to 2 KB per row, which the row limits did not count. Counting them would make partitions depend on their values, and a full cold
one would be divided again at each rebuild. Arrays above 1/256 of the budget instead lie in scratch files, which stay cached while memory is free. The bit planes that the build writes are
still uncounted. They are as large as on a search node.

## Removals beside versioned changes

Measured on 20,000 images, on 6 cores of a machine at a load average of 60 to 75, in three alternating runs of 8 s. Eight clients send versioned changes with idempotency keys. Cells
are the worst run's median and maximum in ms. Nothing was refused, and after 3.2M changes the table of uploads' versions held only the 1,226 of the replacements.

| Changes per second | Delisting acknowledged | Delisting searchable | `PUT` of 4 images | With `keep_unchanged` |
|---|---|---|---|---|
| 0 | 4, 60 | 12, 70 | 3, 17 | 5, 20 |
| 5,000 | 18, 39 | 29, 49 | 18, 40 | 23, 54 |
| 122,000 to 132,000, unthrottled | 53, 119 | 85, 166 | 54, 90 | 123, 224 |
