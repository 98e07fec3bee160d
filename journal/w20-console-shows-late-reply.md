# W20: The console showed another product's images

Found by an independent model tester, on real processes.

**Symptom.** A slow reply replaced the list of the product that was requested after it.

**Cause.** Replies were rendered in the order of their arrival.

**Fix.** Only the latest request is rendered. An earlier one's error names its product.

**Test.** `test_late_reply_does_not_replace_a_newer_product`.

**Cost.** None.
