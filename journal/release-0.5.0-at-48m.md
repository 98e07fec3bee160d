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

## Earlier hedging, prefetching and the calibration fix

`0364ae9e` against `afcd308d`, **measured** on 32 vCPUs of an AMD EPYC (family 25, model 1). The search path gained earlier hedging (`61125d2f`), prefetching
(`5ab90969`, `2159654e`, `a150e4e4`) and a calibration fix (`c6301698`). The commits differ in other changes too, and none was measured by itself here.
The method is the same, except that each import preceded the runs. The commits alternated three times, `0364ae9e` first, without a warm-up run.
Each run took 79 to 82 s, in which the vCPUs waited for 0.6 to 2.1 s, so all six are comparable.

| Peak, searches/s | Commit | Run | Result | p99, ms | Complete, % | CPU us per search | Hot; cold; gateway | Recall | Missing best matches | Smaller classes: lowest recall; missing | Extra attempts |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Evening, 2,000 | `0364ae9e` | 1 | Passed | 5.0 / 10.0 | 100 / 100 | 1,694 | 837; 393; 354 | 0.9851 / 0.9922 | 0 / 0 | 0.994; 0 | 1 / 0 |
| | | 2 | Passed | 5.2 / 10.2 | 100 / 100 | 1,709 | 831; 413; 354 | 0.9854 / 0.9930 | 0 / 1 | 0.994; 0 | 1 / 0 |
| | | 3 | Passed | 5.4 / 10.1 | 100 / 100 | 1,919 | 876; 499; 412 | 0.9843 / 0.9937 | 0 / 0 | 0.993; 0 | 0 / 0 |
| | `afcd308d` | 1 | Passed | 5.4 / 10.0 | 100 / 100 | 1,716 | 853; 365; 380 | 0.9866 / 0.9936 | 0 / 0 | 0.991; 0 | 0 / 0 |
| | | 2 | Passed | 4.7 / 8.9 | 100 / 100 | 1,606 | 784; 349; 363 | 0.9847 / 0.9941 | 0 / 0 | 0.994; 0 | 0 / 0 |
| | | 3 | Passed | 5.1 / 10.1 | 100 / 100 | 1,734 | 795; 438; 375 | 0.9844 / 0.9942 | 0 / 0 | 0.995; 0 | 0 / 0 |
| Evening, 6,000 | `0364ae9e` | 1 | Passed | 6.2 / 10.5 | 100 / 99.979 | 1,297 | 676; 333; 247 | 0.9838 / 0.9931 | 0 / 0 | 0.994; 0 | 32 / 32 |
| | | 2 | Passed | 6.5 / 11.0 | 100 / 99.990 | 1,297 | 677; 343; 237 | 0.9834 / 0.9930 | 0 / 0 | 0.992; 0 | 28 / 22 |
| | | 3 | Passed | 6.8 / 12.0 | 100 / 100 | 1,404 | 737; 364; 258 | 0.9840 / 0.9926 | 0 / 0 | 0.993; 0 | 24 / 18 |
| | `afcd308d` | 1 | Passed | 6.4 / 10.4 | 100 / 100 | 1,273 | 652; 331; 248 | 0.9830 / 0.9930 | 0 / 0 | 0.994; 0 | 28 / 28 |
| | | 2 | Passed | 6.8 / 11.4 | 100 / 99.990 | 1,306 | 675; 338; 249 | 0.9861 / 0.9940 | 0 / 0 | 0.990; 0 | 39 / 29 |
| | | 3 | Passed | 6.3 / 10.7 | 100 / 100 | 1,298 | 681; 326; 248 | 0.9839 / 0.9929 | 0 / 0 | 0.993; 0 | 34 / 31 |
| Evening, 16,000 | `0364ae9e` | 1 | Passed | 9.7 / 16.5 | 99.999 / 99.977 | 1,384 | 758; 411; 195 | 0.9828 / 0.9942 | 0 / 0 | 0.993; 0 | 19 / 33 |
| | | 2 | Passed | 7.9 / 13.8 | 100 / 99.984 | 1,329 | 727; 384; 198 | 0.9822 / 0.9920 | 0 / 0 | 0.992; 0 | 17 / 56 |
| | | 3 | Passed | 10.3 / 16.3 | 100 / 99.988 | 1,388 | 775; 395; 197 | 0.9835 / 0.9936 | 0 / 0 | 0.994; 0 | 10 / 9 |
| | `afcd308d` | 1 | Passed | 8.2 / 15.2 | 100 / 99.988 | 1,319 | 707; 385; 205 | 0.9830 / 0.9932 | 0 / 0 | 0.993; 0 | 25 / 64 |
| | | 2 | Passed | 8.8 / 14.2 | 100 / 99.980 | 1,349 | 740; 386; 201 | 0.9852 / 0.9938 | 0 / 0 | 0.990; 0 | 41 / 40 |
| | | 3 | Passed | 8.2 / 14.4 | 99.998 / 99.988 | 1,321 | 727; 374; 200 | 0.9859 / 0.9929 | 0 / 0 | 0.994; 0 | 22 / 40 |
| Mixed, 2,000 | `0364ae9e` | 1 | Passed | 6.9 / 12.0 | 99.992 / 99.968 | 2,568 | 1,077; 1,002; 367 | 0.9853 / 0.9933 | 0 / 0 | 0.988; 0 | 9 / 0 |
| | | 2 | Passed | 8.2 / 13.9 | 100 / 100 | 2,793 | 1,104; 1,178; 381 | 0.9827 / 0.9939 | 0 / 0 | 0.990; 0 | 9 / 0 |
| | | 3 | Passed | 7.3 / 12.5 | 100 / 99.968 | 2,544 | 1,089; 964; 367 | 0.9858 / 0.9931 | 0 / 0 | 0.990; 0 | 5 / 1 |
| | `afcd308d` | 1 | Passed | 7.4 / 12.5 | 100 / 100 | 2,705 | 1,087; 1,093; 393 | 0.9859 / 0.9939 | 0 / 0 | 0.991; 1 | 4 / 0 |
| | | 2 | Passed | 7.8 / 13.4 | 100 / 100 | 2,703 | 1,067; 1,130; 377 | 0.9869 / 0.9929 | 0 / 0 | 0.990; 0 | 7 / 1 |
| | | 3 | Passed | 7.7 / 12.2 | 100 / 100 | 2,522 | 1,035; 982; 377 | 0.9862 / 0.9923 | 0 / 0 | 0.988; 0 | 5 / 2 |
| Mixed, 16,000 | `0364ae9e` | 1 | Passed | 20.3 / 30.6 | 99.992 / 99.920 | 1,607 | 914; 491; 177 | 0.9870 / 0.9944 | 0 / 0 | 0.990; 0 | 4 / 2 |
| | | 2 | Passed | 21.6 / 31.5 | 99.992 / 99.948 | 1,663 | 951; 516; 176 | 0.9839 / 0.9915 | 0 / 0 | 0.990; 0 | 0 / 1 |
| | | 3 | **Failed** | 22.5 / 31.2 | 99.995 / 99.944 | 1,654 | 949; 508; 175 | 0.9836 / 0.9916 | 0 / 0 | 0.989; 0 | 0 / 2 |
| | `afcd308d` | 1 | **Failed** | 20.1 / 30.9 | 99.997 / 99.956 | 1,621 | 901; 512; 182 | 0.9866 / 0.9924 | 0 / 0 | 0.988; 0 | 0 / 28 |
| | | 2 | Passed | 17.5 / 26.1 | 99.998 / 99.969 | 1,569 | 881; 481; 185 | 0.9850 / 0.9936 | 0 / 0 | 0.989; 0 | 2 / 40 |
| | | 3 | Passed | 19.0 / 29.1 | 99.995 / 99.948 | 1,608 | 921; 485; 182 | 0.9854 / 0.9927 | 0 / 0 | 0.990; 1 | 2 / 20 |

- **Failures.** Each commit failed the mixed peak at 16,000/s once, on the completeness of small classes with `tiers=all`: `0364ae9e` with 99.6% for `limit_100`
  and for `by_id`, and `afcd308d` with 99.84% for `restricted`. The host did not withhold CPU time then. No run had a violation.
- **CPU.** In the table's order, the medians are 1.00, 1.00, 0.95, 1.05 and 0.97 times those of `0364ae9e`. The ranges overlap in all five trials.
  Only the median of the evening peak at 16,000/s lies outside the baseline's range (1,321 us against 1,329 to 1,388), so a gain is small at most.
- **Better.** The hot p99 of the mixed peak at 16,000/s is 17.5 to 20.1 ms against 20.3 to 22.5. The ranges of the other p99s overlap.
- **Worse.** Gateways take 2% to 3% more CPU at 16,000/s by the medians, 4 to 6 us per search, and the ranges do not overlap. The mixed peak at that rate makes
  20 to 40 extra attempts with `tiers=all`, against 1 to 2. Earlier hedging would explain the attempts; that was not isolated.
- **Recall** was 0.982 to 0.987 / 0.992 to 0.994 before, and 0.983 to 0.987 / 0.992 to 0.994 after. Of 30,024 sampled answers each, one lacked the best match
  before, and none after. In the smaller classes' samples, none did before, and two after.
- **The target of 1.25 times the CPU of release 0.3.0 stays missed.** At 16,000/s, that release took 812 to 868 us (evening) and 1,124 to 1,202 us (mixed) in two runs
  on another machine, so the ratios are 1.5 to 1.7 and 1.3 to 1.4. It passed the evening peak there, and failed the mixed one with up to 2.3% of a class partial.
  In one run at 2,000/s it passed both, the mixed peak with 1,957 us. Release 0.4.0 failed at 2,000/s, with 8,328 to 9,363 us.
