# Where the time goes at 3 billion images, with the cell indexes

## Question

The [last run](time-at-3b.md) failed at 500 searches/s, in the search for the best match. Since then both indexes scan cells, a clear
match skips that search, and the work allowance is fixed. One machine of 32 cores passes 16,000 searches/s at 48M images, but in 4 partitions, where a search takes
one or two messages. Do fan-out, the network and the disks keep the limits in over 200 partitions, through the loss of a machine, of a zone and of power,
and up to what rate? No single machine holds 3B images. The smallest cluster that does has 512 GiB for its search nodes.
