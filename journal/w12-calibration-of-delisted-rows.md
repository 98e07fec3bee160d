# W12: An index of delisted products kept a low recall after their relisting

Found by an independent model tester: 0.86 on isotropic data, for a snapshot and for uploads.

**Cause.** Calibration searched only listed rows. Without ten of them no sample was usable, and the index kept the
default margin. A relisting starts no new sample.

**Fix.** Hot calibration includes delisted rows, in builds and online. A snapshot does not record how it was calibrated,
so a node calibrates it again at load if over 90% of its rows are delisted. The tester measured 0.998 at 97%.

**Twin.** A cold build without listed rows took the widest scan, but one with a few calibrated on those alone. It now
ignores the listing state too. No loss was shown there, and it has no test.

**Test.** `DelistedCalibrationTest`.

**Cost.** Loading such a snapshot takes 600 to 1,800 more scans of it, on one thread. Searches get the margin that their data needs.
