# Cache misses in the scan of cells

A profile of a local cluster showed that the scan waited for lines that it had prefetched. With the caches and the TLB flushed before each search,
prefetching into the L1 cache instead of the L2 cache, and larger batches, save 18% to 30% of a scan's CPU time (measured, on Zen 5).
