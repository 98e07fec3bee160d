# The cost of the changes for 0.5.0 at 48M images

`1d0e476` against `1617fe0`, **measured** on 32 vCPUs of an AMD EPYC with the method of [recall-fixes-at-48m](recall-fixes-at-48m.md).
The commits alternated three times, `1d0e476` first, and run 1 of each includes its import. Pairs are `tiers=hot` / `tiers=all`. Failures are bold.

**The host withheld CPU time in the first three runs.** The vCPUs waited for 783, 243 and 0.8 s in the runs of `1d0e476` (290, 87 and 80 s long),
and for 1,781, 6.4 and 1.5 s in those of `1617fe0` (402, 80 and 81 s long). So only run 3 of `1d0e476` and runs 2 and 3 of `1617fe0` are comparable.

| Peak, searches/s | Commit | Passed | CPU us per search, by run | p99 in ms, by run |
|---|---|---|---|---|
| Evening, 2,000 | `1d0e476` | 3 of 3 | 3,057; 3,237; 2,399 | 7.9 / 21.8; 17.2 / 34.5; 6.0 / 13.3 |
| | `1617fe0` | 3 of 3 | 3,120; 1,662; 1,634 | 19.5 / 46.9; 5.2 / 9.6; 4.9 / 10.4 |
| Evening, 6,000 | `1d0e476` | **2 of 3** | 1,892; 1,612; 1,271 | **82.7** / 105.1; 12.2 / 19.4; 6.4 / 10.5 |
| | `1617fe0` | 3 of 3 | 1,952; 1,435; 1,374 | 35.5 / 55.0; 7.0 / 11.9; 6.7 / 11.7 |
| Evening, 16,000 | `1d0e476` | **1 of 3** | 1,568; 1,613; 1,317 | **901 / 966**; **311 / 411**; 8.7 / 14.1 |
| | `1617fe0` | **2 of 3** | 1,519; 1,362; 1,441 | **305 / 372**; 11.4 / 18.6; 12.9 / 19.7 |
| Mixed, 2,000 | `1d0e476` | 3 of 3 | 5,267; 5,917; 2,658 | 35.2 / 51.8; 11.9 / 18.8; 7.3 / 12.7 |
| | `1617fe0` | 3 of 3 | 4,742; 2,540; 2,851 | 22.2 / 31.2; 7.2 / 12.1; 8.0 / 13.5 |
| Mixed, 16,000 | `1d0e476` | **1 of 3** | 2,306; 2,073; 1,554 | **746 / 761**; **333 / 372**; 17.0 / 25.8 |
| | `1617fe0` | **2 of 3** | 2,045; 1,541; 1,687 | **383 / 387**; 19.5 / 30.0; 26.3 / 38.1 |

- **Failures.** All occurred while the host withheld CPU time, so the pass counts do not rank the commits. No run had a violation. At 16,000/s, the complete
  shares of `1d0e476` were 77% / 50% and 94% / 67% (evening), and 49% / 45% and 72% / 62% (mixed). Those of `1617fe0` were 93% / 68% and 68% / 62%.
- **Possibly worse.** In the comparable runs, the evening peak takes 8% to 13% more CPU at 6,000/s and 3% to 9% more at 16,000/s, mostly on hot nodes
  (717 to 739 us against 659, and 750 to 807 against 719). The mixed peak takes 4% less to 9% more. Both p99s at 16,000/s are 15% to 55% higher.
  The baseline is one run, and the two runs of `1617fe0` differ by up to 12% in CPU, so a regression is neither established nor excluded.
- **Better.** The first trial after a start takes 31% to 32% less CPU: 331 to 395 us on gateways against 814, and 348 to 371 on cold nodes against 634. The cause was not isolated.
- **Recall** was 0.980 to 0.986 / 0.991 to 0.995 before, and 0.982 to 0.987 / 0.992 to 0.995 after. Of 30,024 sampled answers each, one lacked the best match
  before (run 3, evening, 16,000, `tiers=hot`), and none after. The other classes had a recall of at least 0.987 before and 0.985 after,
  and one missing best match for each commit (run 2, mixed, 16,000).
