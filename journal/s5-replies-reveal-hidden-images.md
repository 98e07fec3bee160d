# S5: replies revealed hidden images

Found by an independent model tester.

**How it showed.** `stats.distances` counted the hidden images of a category. While a partition was down, a search
by `image_id` got 404 for a hidden image and 503 for an unknown one.

**Cause.** Every key got the counts of work, and a lookup ended at the first copy, visible or not.

**Fix.** Keys without the `read` scope get 0 for every count. That includes partitions, nodes and attempts,
because hidden rows widen a route. A lookup discards a hidden image and continues as for an unknown one.
A second model tester showed that the 503 named another tier for a hidden image, so its message is now constant.
The duration of a search still depends on all stored images.

**Tests.** `test_search_key_cannot_tell_a_hidden_image_from_an_unknown_one`,
`ReadTest.LookupOfAHiddenImageEndsLikeThatOfAnUnknownOne`. **Cost.** A hidden image's lookup asks every partition.
