# Where the time goes at 3 billion images

## Question

One machine of 32 cores holds 48M images in a few partitions, where a search takes one or two messages. It cannot show
what 3B images add. Apart from the search for the best match, whose cost is known, what stands between commit `97d5939f`
and the target: rounds, partitions and messages per search, gateways, the network, disks, the slowest machines, or memory?
And where does the time go in an import, and in a start after a power loss?

The smallest cluster that holds 3B images has 512 GiB for its search nodes. With disks of 24 GB, that is 64 machines
of 2 cores, and 80 more for the object store.
