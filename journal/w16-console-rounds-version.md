# W16: The console rounded a version

Found by an independent model tester, on real processes.

**Symptom.** A version above 2^53 was stored rounded, so a later deletion was stale. A stale replacement
showed no message.

**Cause.** Only names that end in `_id` were checked, and `stale_ids` was ignored.

**Fix.** `version` is checked too, and a stale replacement is reported.

**Test.** `test_product_images_are_listed_and_replaced`.

**Cost.** A large version must be written as a string.
