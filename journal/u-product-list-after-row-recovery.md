# U: a product's list after a row file's recovery

## Verdict

Refuted by reading; not run. A recovery keeps every row in its partition, because builds do not route
stored rows. A row can move only in a split, whose children have new partition IDs, or in a handoff,
whose segments have new IDs. Gateways key hot filters by partition ID and cold filters by segment ID,
ask every source that has no filter, and fill a new filter from the IDs that the node holds.
