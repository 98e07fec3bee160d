# W12: An index of delisted products kept a low recall after their relisting

Found by an independent model tester: 0.86 on isotropic data, for a snapshot and for uploads.

**Cause.** Calibration searched only listed rows. Without ten of them no sample was usable, and the index kept the
default margin. A relisting starts no new sample.

**Fix.** Hot calibration includes delisted rows, in builds and online. A snapshot does not record how it was calibrated,
so a node calibrates it again at load if over 90% of its rows are delisted. The tester measured 0.998 at 97%.

**Twin.** A cold build without listed rows took the widest scan, but one with a few calibrated on those alone. It now
ignores the listing state too. Segments of earlier releases keep such widths, though. With 3% or 0.1% of 300,000 rows listed,
`one-photo` got the lowest width, 5.5, instead of 5.7, and `listings` needs 12.3 with all rows. So a cold node too calibrates again at
load if over 90% of the rows are delisted, and its conversion of a version 1 file ignores the listing state. The loss of recall was not measured.

**Test.** `DelistedCalibrationTest`, `ColdCalibrationTest`.

**Cost.** Loading such a snapshot takes 600 to 1,800 more scans of it. Searches get the margin that their data needs.

**A slow load**, suspected by an independent model tester. Calibrating 9.8M rows of `dense-2250m` took 82 core-s, or 25 us per graph node, and ran on
one thread. By extrapolation, 36M nodes would exceed the 15 minutes after which the controller moves a load elsewhere, and a partition may have 120M. It now uses
`node.threads`, so four cores suffice for the largest. Test: `LoadSharesTheSamplesAmongItsThreads`. No load of that size was run.
