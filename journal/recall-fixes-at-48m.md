# The cost of the recall fixes at 48M images

Between `e1c4a18` and `e4d65d7`, both indexes got fixes of recall whose cost in a cluster was unknown. **Measured** on 32 vCPUs of an AMD EPYC,
with `IMAGES=48000000 PARTITIONS=4 bench/local_peak.sh --duration-s 8 --search-rate RATE [--mixed]`. The commits alternated three times, each
with one import and a kept `DATA_DIR`. A run started the cluster once and ran the five trials in the table's order, with `BENCH` set to a loop.
They differ in other changes too, and no fix was measured by itself. Pairs are `tiers=hot` / `tiers=all`.

| Peak, searches/s | Commit | Passed | CPU us per search, by run | Hot; cold; gateway | p99, ms |
|---|---|---|---|---|---|
| Evening, 2,000 | `e1c4a18` | 3 of 3 | 2,668; 2,571; 2,536 | 828 to 898; 684 to 816; 826 to 857 | 6.3 to 6.5 / 15.1 to 17.0 |
| | `e4d65d7` | 3 of 3 | 2,749; 2,637; 2,531 | 861 to 933; 726 to 823; 801 to 899 | 6.5 to 7.3 / 15.4 to 19.5 |
| Evening, 6,000 | `e1c4a18` | 3 of 3 | 1,367; 1,309; 1,335 | 670 to 686; 345 to 374; 252 to 266 | 6.5 to 6.8 / 11.0 to 11.9 |
| | `e4d65d7` | 3 of 3 | 1,451; 1,288; 1,380 | 655 to 731; 346 to 397; 246 to 276 | 6.4 to 6.9 / 10.8 to 12.5 |
| Evening, 16,000 | `e1c4a18` | 3 of 3 | 1,332; 1,332; 1,315 | 702 to 714; 380 to 407; 202 to 203 | 7.8 to 9.2 / 13.7 to 18.6 |
| | `e4d65d7` | 3 of 3 | 1,313; 1,294; 1,388 | 696 to 761; 377 to 409; 198 to 203 | 7.0 to 10.5 / 12.1 to 16.8 |
| Mixed, 2,000 | `e1c4a18` | 3 of 3 | 2,899; 2,783; 2,697 | 1,080 to 1,121; 1,108 to 1,232; 382 to 412 | 7.7 to 8.6 / 12.7 to 14.5 |
| | `e4d65d7` | 3 of 3 | 2,777; 2,830; 3,036 | 1,076 to 1,160; 1,167 to 1,313; 371 to 422 | 8.1 to 8.5 / 12.2 to 14.9 |
| Mixed, 16,000 | `e1c4a18` | 3 of 3 | 1,541; 1,491; 1,541 | 815 to 849; 469 to 488; 183 to 187 | 15.4 to 19.4 / 24.1 to 44.6 |
| | `e4d65d7` | **2 of 3** | 1,535; 1,555; 1,587 | 854 to 902; 473 to 486; 180 to 184 | 17.0 to 19.0 / 25.1 to 28.0 |

- **Cost.** The medians of CPU per search are 0.99 to 1.03 times those of `e1c4a18`, and the ranges overlap in all five trials.
- **The failure** was one check of the third run: 99.21% of the answers with `tiers=all` and `limit` 100 were complete.
- **Recall** was 0.979 to 0.984 / 0.989 to 0.993 before, and 0.980 to 0.985 / 0.991 to 0.995 after. One sampled answer lacked the best match
  before (mixed, 2,000, `tiers=all`), and none after, of 30,000 each. The small classes of the mixed peak passed these checks; their figures were not kept.
- **Three runs do not rank the commits at 16,000/s.** In an earlier measurement on another machine, `e1c4a18` failed one of three runs of each peak there:
  the evening peak with a p99 of 166 ms for `tiers=all`, and the mixed peak with p99s of up to 68 ms and 0.4% of partial answers in some classes.
- **Unexplained.** That measurement had 1,654 to 1,856 us for the evening peak at 2,000/s, where the same commit now took 2,536 to 2,668.
  The trial came first after each start, and its gateway CPU is twice that of the mixed peak at that rate. Startup work may be included; that was not tested.
