# Product attributes: columns, changes and the cost of filters

A buyer could not ask for an item in stock under 12 euros, and filtering in the client filled no page at a
selectivity of 0.8%. [attribute-writes](attribute-writes.md) covers the schema and the log. This entry covers
the values of images, from a record to a hit.

All times are measured on a shared 32-vCPU machine at a load average of 40 to 140, where equal runs differ by up to
a third. Counts of distances repeat exactly. Nothing was measured at 48M images.

## Where the values live

| Option | Verdict |
|---|---|
| A column by slot in each index format, as [cell-design](cell-design.md) planned | Not built. A change must find a product's slots, cells are rebuilt online, and rows need the exact values a second time |
| A bucket in memory and the value in the cold page | Not built. Pages are immutable, so changed values need a second store |
| A map from product to values | Not built. A cold search knows a row's product only after a read, a product's images may differ, and the key alone takes 8 B |
| **A store beside each index, addressed by row** | Built. Neither index format changed |

Consecutive rows of one product with equal values form a run. A change names a product, so it never splits one.
Values are bit planes that take memory only once a bit is set. An index without values allocates no page. A change
overwrites the planes and keeps the replaced values for older read positions, as row masks do.

| Measured: a 17-bit price, a minimum order, a flag and 16 tags | Runs per product | Bytes per product |
|---|---|---|
| Hot, `dense-750m`, 15.3M images | 1.00 | 8.5 |
| Cold, `dense-2250m`, 11.7M images | 1.16 | 9.6 |

By calculation, a run takes 7.6 B and a row 2 bits. If uploads interleave the products, each hot image is a run, and four
photos take 31 B. Values of a cold checkpoint are about 8 times its flags, so such checkpoints are 8 times rarer.

In builders, imports and exports, a row stays 176 B and names an entry of a table that travels with its batch. An import
learns its tags while it scans, and the log numbers them before the second reading. Row checksums therefore hash names.

## Cost of a filter

`search_cost_benchmark --attributes --methods two-steps`, on one full partition, with 100 queries. Cells are CPU
microseconds of two runs. `price` passes a random share of the products. `elsewhere` also excludes the half of 16 regions
that is nearest to the query.

| Class | Hot | Recall | Cold | Recall |
|---|---|---|---|---|
| No filter, with a match | 207, 214 | 0.980 | 1,224, 1,394 | 0.991 |
| No filter, without a match | 1,010, 1,090 | 1.000 | 2,628, 3,443 | 0.996 |
| `price-50` | 772, 853 | 0.988 | 2,285, 2,468 | 0.986 |
| `price-5` | 3,098, 3,315 | 1.000 | 6,329, 6,902 | 0.997 |
| `price-1` | 6,532, 6,633 | 0.998 | 12,639, 13,261 | 0.993 |
| `price-0.1` | 3,399, 4,118 | 1.000 | 4,839, 4,968 | 0.996 |
| `price-0.01` | 2,678, 2,745 | 1.000 | 4,216, 4,484 | 0.998 |
| `elsewhere-50` | 30,189, 30,499 | 0.996 | 13,668, 14,570 | 0.980 |
| `elsewhere-5` | 61,884, 67,420 | 0.999 | 33,567, 36,411 | 0.995 |
| `elsewhere-0.1` | 5,762, 6,011 | 1.000 | 6,149, 6,187 | 0.994 |

No answer lacked its best match. The goals were 1.5, 3 and 10 times an unfiltered search at 50%, 5% and 0.1%. Against
the evening peak's mix, in which a tenth has no match, hot costs 2.8, 11 and 13 times as much, and cold 1.6, 4.5 and 3.3 times. **Five of the six
miss.** A filter usually hides the photographed product, so the search becomes one without a match, in a wider ball.

| Single change | Effect |
|---|---|
| Cold: attributes are tested after a row's estimate, and their rejections do not make the scanner filter first | `price-5` 88.9 to 9.8 ms, `price-1` 128 to 27. The same step made the test of one row read its value directly |
| Integer scan in batches of 128 words, from the highest line down | Hot `price-0.01` 4.7 to 3.3 ms |
| Instead from the lowest bit up, with a function for each 4-bit digit of a bound, and a prefetch | 1.1M images: 248 to 386 us before, 145 to 251 after. A full cold partition: within the noise |

**Wrong guess:** the column scan would take under 1 ms on a full partition. It reads three lines for 64 runs, 14 MB in all,
and took 2.7 ms beside other memory traffic.

### A cluster

`ATTRIBUTES=1 IMAGES=4000000 bench/local_peak.sh`, on 6 shared cores, before the last change above. Each cell has two runs
at 400 searches/s. CPU time is that of the search nodes, idle work included.

| `--filter-percent` | None | 50 | 5 | 1 | 0.1 | 0.01 |
|---|---|---|---|---|---|---|
| CPU us per search | 777, 1,022 | 1,148, 1,350 | 2,512, 3,017 | 2,452, 2,735 | 1,525, 1,610 | 1,309, 1,425 |
| Lowest recall | 0.990 | 0.990 | 0.992 | 0.998 | 1.000 | 0.999 |

Every answer was complete, except 17% of one run at 5%, whose p99 was 354 ms while other jobs used the same cores.
At 1,000 searches/s, 5,000 unversioned price changes a second raised the CPU time of all roles from 1.72 and 1.73 ms per search to 1.97 and
2.15. The p99 of removals was 240 and 247 ms, against 250 and 340. One run with the changes and one without failed the hot p99, at 53 and 71 ms.
A mixed peak with attributes failed it too, at 98 ms. No run had a wrong price or another violation.

### Qdrant

`bench/peers/measure_qdrant.py`: Qdrant Edge 0.10.0 with an indexed price, int8 vectors and rescoring, on 1.1M images of `dense-750m`.
Ranges are CPU microseconds of three runs on one thread. The two programs draw different queries. Qdrant's runs preceded Kestrel's by 25 minutes.

| Passing | Kestrel | Recall | Qdrant | Recall |
|---|---|---|---|---|
| 50% | 252 to 372 | 0.984 | 2,387 to 2,669 | 0.984 |
| 5% | 1,299 to 1,852 | 0.999 | 1,491 to 2,490 | 0.991 |
| 1% | 590 to 1,078 | 1.000 | 404 to 502 | 0.993 |
| 0.1% | 247 to 537 | 1.000 | 100 to 131 | 1.000 |
| 0.01% | 180 to 324 | 1.000 | 72 to 91 | 1.000 |

The goal was 2 times faster at each selectivity, which only 50% reaches. From 1% down, Qdrant's sorted index beats a scan of the column.
With its default thread pool, Qdrant spent about 800 us more on every search, so it runs with `max_search_threads=1`.

## Next

- A bitmap of passing slots for `cells::SlotFilter`, so that a filter that excludes the query's region skips those cells.
- A sorted list of runs for narrow ranges. It costs 4 B per product and integer, and needs an overlay for changes.
