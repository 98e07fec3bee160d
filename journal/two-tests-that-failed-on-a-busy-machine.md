# Two tests that failed on a busy machine

One run of `make test` failed two tests that had passed in the runs before it. Both were wrong, and the product behaved as documented.

| Test | Cause | Replacement |
|---|---|---|
| `test_garbage_collection_removes_replaced_segments_only` | It waited until the store had no more objects than at its start. The log's tail adds one every few seconds until a chunk is full. A fast run began with enough garbage to cover that, and a slow one did not: 19 objects at once, 17 after 10 s, and 20 or 21 at the end (measured) | It waits for the exact number of build and checkpoint objects, and checks that none is an old one |
| `test_searches_among_delisted_rows_fit_a_hot_node` | Its set-up uploads 130,000 images, and took write pacing's 429 for a failure | Bulk set-ups repeat a batch that gets 429. Other writes of the tests still do not |

The machine was busy mostly because NumPy's BLAS spun on 32 threads in each of 24 workers: single workers took up to 5.6 cores. `make test` now gives it one thread.
