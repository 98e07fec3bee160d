# Hits in another region

Two known misses of recall had one shape: the later hits lay apart from where the search began. Figures are measured on a shared
32-vCPU virtual machine. Work is counted, in microseconds.

## Hot: a query between two regions (K56)

The walk stays in one region. [hot-cells](hot-cells.md) scanned for all hits if the bound was far, but a query nearer to the dense
rows has an ordinary bound. A walk is now followed by a scan of the nearest cells, whatever region they lie in.

Recall@10 is the lowest over seven weights from 0.8 to 1.5 and three seeds, two with 100,000 rows and one with 400,000.
The work is that of a full partition of `dense-750m`.

| Rule | Recall | Work with a match; without |
|---|---|---|
| Before | 0.929 | 145; 1,604 |
| 16 cells, and a whole scan if they add a hit | 0.973 | 208; 1,657 |
| 32 cells, likewise | 0.986 | 240; 1,676 |
| 32 cells, and a whole scan if they add two hits | 0.982 | 202; 1,661 |
| 32 cells alone | 0.979 | 202; 1,657 |
| And none if the best match is within 0.75 of the bound | 0.942 | Not measured |
| Within 0.7 | 0.972 | 150 |
| Within 0.65 | 0.979 | 155 |
| And without the nodes that the walk has visited (in use) | 0.979 | 153; 1,642 |

**Wrong guess:** a clear match rules out a second region. It rules out a better first hit, at a share of 0.72 to 0.8, but these queries have
one and still lose later hits. So scanning for all hits whenever no match is clear would not have sufficed.

The step costs 20 to 40 us in any index. On the slice of `SearchWorkTest`, that is 9% of a search with a match and 18% of one without.
Without the step for the best match, it is 13% and 58%.

## Cold: a tight cluster in another partition (K59)

With 10 cold partitions of `brands`, the class "hidden neighborhood" had a recall of 0.941, and 4.8% of its answers were below 0.5. With 8
it had 0.971, and single segments had 0.995 or more. The missing hits were all in a second brand.

A gap is measured from the base distance, and the query's own partition lowers that of the others. Its base was the hidden brand, so the
other brand's gaps began at the ball's surface. A tight cluster lies wholly beyond that surface, and its calibration had used its own base, where
the gaps are nearly 0. Another partition's base now counts only down to the distance at which a cell of this index's radius has photos in the ball.
That takes the cosine between a hit's offset from its centroid and the query's:

| Cosine | Recall | Below 0.5 |
|---|---|---|
| No limit | 0.941 | 4.8% |
| 0.3 | 0.993 | 0% |
| 0.5 (in use) | 0.993 | 0% |
| 0.7 | 0.996 | 0% |

An index never uses more than its own base, so its calibration and the searches of the own partition are unchanged. In another full
partition, the counted work grows by 0% to 8%, most for a buyer who sees a tenth.

## The size of a hot row (K58)

The hot capacity now assumes 252 B for the rows to come. Raising the size of an unmeasured row too would lower the row limit of partitions
and the hot part of an import, for a bound that the capacity already keeps.
