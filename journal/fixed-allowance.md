# A work allowance that follows only the size of a tier

## Problem

The [allowance](one-allowance.md) was 32 times the 20th percentile of recent searches' work. That percentile describes the cheapest
searches, so every costlier ordinary class needed a correction: 64 times as much for the match round, none after hit rounds of over four
allowances, an eighth of the hot match walk's work, half for the first node of a wide search, and no two samples in a row from one key.
The mixed peak at 48M images still failed its completeness limits in two of three runs at 2,000 searches/s.

## Rule

- The hit rounds of a tier share 4 us times the square root of its rows, and at least 8 ms. The match round or proof gets four times that.
- A query that the index reports as far from all rows, with a prediction above 8 ms, has no allowance.

The mean work of a plain hot search grows about fivefold from 12M to 750M rows (the latter simulated), a little slower than the square root.
No key's traffic changes another key's allowance now.

## Options

Measured with `IMAGES=48000000 PARTITIONS=4 bench/local_peak.sh --mixed --duration-s 8` on 32 vCPUs of an AMD EPYC, one run per
cell unless stated. The first three rows had the indexes before the cell scan.

| Option | Result |
|---|---|
| The percentile, release 0.3.0, at 16,000/s | Fails twice: 0.6% of restricted buyers' answers, and 1.3% and 2.3% of hot ones with `limit` 100, are partial. 1,202 and 1,124 us per search |
| The square root, with the match round | Every ordinary class is complete at 2,000/s and at 4,000/s |
| The square root, and far queries stopped from twice the allowance as before; no match round | **Wrong guess.** The larger allowance admitted random vectors. At 16,000/s they took 1.3 of 2.2 ms per search, and saturated the cores |
| The rule above, with the cell scan, three runs | Passes three times at 2,000/s, where the percentile with the earlier indexes passed once, and twice at 16,000/s. About 5% of the random vectors still complete there, and an earlier run charged them 4.3 ms each on average |
| One constant for all sizes | Not built. One that suits the match round at 3B images is over 100 ms, which is more than a scan of 48M |
| An allowance per partition | Not built. It would have to cover a scan of the partition, so nothing would bound a wide search |

`SearchLoadTest` holds unchanged without the halved first allowance, which had gained 7% to 12% of capacity there.

The rule no longer adapts to a corpus on which every search is expensive. Such searches are all beyond their allowance, so no ordinary
traffic competes with them, and they get the whole capacity.
