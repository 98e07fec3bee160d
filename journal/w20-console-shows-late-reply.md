# W20: The console showed another product's images

Found by an independent model tester, on real processes.

**Symptom.** A slow reply replaced the list of the product that was requested after it.

**Cause.** Replies were rendered in the order of their arrival.

**Fix.** Only the latest request is rendered. An earlier one's error names its product.

**Test.** `test_late_reply_does_not_replace_a_newer_product`.

**Cost.** None.

**A saved replacement looked failed,** found by another independent model tester. With the cold tier down, the list after the `PUT` failed,
and the form showed only that error, so the operator sent the write again. The message now starts with the write's outcome.
Test: `test_failed_list_does_not_hide_the_outcome_of_a_replacement`.
