# A new log did not recover in one simulated run

**Open.** `simulate replacement --first-seed 878 --seeds 1` reports "the log did not recover within 20000 ms". It repeats. The other 999 of the first 1,000 seeds pass.
The simulation had run only 400 seeds before it joined `make test`.

**What the trace shows.** Crashes, a full disk and the loss of B's disk all precede the first commit. When the faults end, all five replicas hold entries 1:1 to 1:3, have a
commit index of 0, and stay in recovery. They log that they wait for the commit marker, although the simulated store is up. No write was acknowledged, so nothing is lost.

**Not known.** Whether the wait for the marker, a majority that counts as having lost its logs, or the simulation is at fault. No fix was tried.

**Test.** `make test-seeds` runs the same 1,000 seeds, and requires this violation from seed 878 and none from the others.
