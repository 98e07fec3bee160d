# U: The hot capacity is lower after outages

Suspected from earlier work, in which `capacity_rows` was 9% lower after outages of hot nodes. That run's script was not kept.

**Verdict.** No bug found. The capacity follows each node's `reserved_memory_bytes`: its [margins](../docs/operations.md#memory), plus the highest memory besides indexes that
has lasted for 30 s in the last 5 to 10 minutes. That rises by about 15 MB once a node has indexed uploads and swapped partitions, which is a large share of a small node.

Three hot nodes of 160 MB, with 300,000 uploads and `controller.node_timeout_s = 15`, in one run:

| State | Reserved MB | `capacity_rows` |
|---|---|---|
| Empty | 49, 49, 49 | 692,042 |
| After the uploads and splits, before any fault | 70, 66, 56 | 649,403 |
| After a pause of the first node for 60 s, and the repair | 70, 67, 56 | 646,581 |
| While the second node was down for 60 s | 70, 67, 56 | 646,581 |
| 40 s after its start | 70, 52, 56 | 678,734 |
| 4 minutes after its start, and still after 9 | 66, 52, 55 | 689,258 |

The fall of 6% preceded the faults, the pause cost 0.4%, and the capacity rose with the freed memory. No image became cold. With nodes of 80 MB and no fault at all, it fell by 25%.

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Hot capacity

The hot tier gets what cold partitions and a swap reserve of a sixteenth of the memory leave, divided by the
replica count. The capacity is the present rows plus those that fit in the rest at the same size, but
no more than could take half of the reserve at the largest size, 252 bytes. `hot.capacity_rows`
overrides it.

A lost hot node lowers the capacity, which can start handoffs. They cannot be undone, so the capacity stays
until 15 minutes after the last hot node has started or reached `controller.node_timeout_s`. Raise that setting
before a longer downtime in a full cluster. While a whole zone is down, there is no such time limit until its nodes are
drained or removed. It falls sooner if a running node's indexes exceed their limit, or it has stopped
indexing. It also does if a replica has refused a segment for 12 s, and either one hot node is silent or fewer than a quarter are.
Both require that running nodes have loaded every hot partition, and that no hot node started in the last 2 minutes.

The headroom is 20% of the capacity, between 2,000 and 65 million rows, and never more than half of it.
If builds stall until the capacity is reached, uploads get 429, while deletes, delistings and searches
continue.
