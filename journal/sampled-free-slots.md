# The estimate of a walk's remaining work read free slots

**Symptom.** Both cases of `ConcurrentEvictionTest` failed under ThreadSanitizer, with a race between `Layer::add_node` and
`GraphSearch::predict_remaining_work`.

**Cause.** The estimate samples evenly spaced slots of the bottom layer, and read their vectors directly. Eviction frees slots, and
an upload may rewrite a free one at any time. A torn vector could only change the choice between a walk and a scan, never a hit.

**Fix.** The sample goes through `Layer::compute_cosines`, which skips free slots, as every scan does. Evicted nodes then no longer
count as near either. No test has changed.
