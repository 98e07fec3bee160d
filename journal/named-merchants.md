# Searches of named merchants

Figures are measured on 4 shared cores of an AMD EPYC virtual machine under a load average of about 60,
once each, unless stated. Counts are exact. CPU times vary by up to 2 times between runs.

## Problem

In the mixed peak, 2% of the searches name 1 to 20 merchants, drawn in proportion to their images. At 300M
images on real machines, release 0.2.0 took 83,600 hot distances for one, against 9,000 for an ordinary
search, with a p99 of 82 ms, and of 308 ms with the cold tier. A merchant was either scanned whole, or found
by a walk that passed 30 to 1,000 hidden rows for each visible one.

## Hot tier: lists by region

An index trains 1,024 centroids on a sample, and sorts the rows of each merchant with at least 2,048 of them
by their nearest centroid. A search reads the regions in order, and scans appended rows and smaller merchants
exactly. An entry is 4 bytes, for adjacent rows with one node.

| Option | Why not (reasoned, not built) |
|---|---|
| Rank a merchant's runs by their node indexes, which follow a k-means order | Reading a run's node index costs the same cache miss as reading its vector. Appended nodes and reused slots have no such order |
| A merchant tag per node, scanned in the near regions | The cost follows the corpus, and a node can have many merchants |
| Lists of nodes instead of rows | One miss fewer per entry, but a viral photo leads through every other merchant's copies |
| Storing the lists in the snapshot | With eviction in place, an index outlives its snapshot's rows. So it rebuilds the lists in steps, whenever it has grown by 1/32 |

The stop rule needs no calibration. A node is near if it is within the bound, whatever the filters, or among
the scan's 10 nearest, or if it tightens the bound. The scan stops at a multiple of the entries and regions
that it had read at the last near node. On data without locality it therefore reads everything.
