# W5: Routing skipped the round for the best match

Found by an independent model tester, on real processes. With 8 partitions and one replica, 82 of 400 complete answers
lacked a garment on another background, in both tiers.

**Cause.** The round for the [best match](w5-match-on-another-background.md) follows the calibrated rounds, and only a response
started it. If the first node had already searched a calibrated round's partitions as optional ones, that round sent nothing,
and the read ended. The recall suite cannot show that, because each of its nodes holds every partition.

**Fix.** A round without an open target is followed by the next one at once.

**Test.** `ExactSearchTest.FindsABestMatchInAnyPartitionThatCanHoldIt`, which fails without the fix.

**Cost.** Those searches now take the round that they had skipped. It was not measured.
