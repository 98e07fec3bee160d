# The load generator and endpoint timing

Unless stated otherwise, figures are measured on a 32-vCPU AMD EPYC virtual machine with a load
average of 80 to 190 from other work, in single runs.

## Checking every answer

The promise allows 5 s for a removal. A checker that allowed the same would miss most bugs in
masking. But every answer names its `as_of_position`, and every write returns its position, so the
generator keeps each flag's history by position and checks answers exactly. Freshness is a separate
check on `as_of_position`.

An answer can reflect a write whose acknowledgement is still in flight. So a failing answer is kept
and judged again when all writes have ended.

A uniformly random delete among 300M images is almost never in a later result, which would make the
removal check vacuous. Removals therefore target recent hits. Taking hits in proportion to traffic
would delist about 3 products a second around the most popular query, so the 256 most popular
products supply targets at equal rates.

For recall, the scores of the returned products bound the tenth-best score from below. The exact
pass therefore consults the model only for the few products above that bound, and is otherwise a
matrix product over regenerated vectors: 0.3 s for 990 queries on 2M images.

## Bugs in the generator

| Symptom | How it was found | Cause and fix |
|---|---|---|
| At 8,000 searches/s nearly everything failed, without recovery | Profile: 60% kernel time | Nearly expired requests timed out at once, and each timeout closed a connection. A sent request now gets at least 1 s |
| 40 answers/s of 10,000 over HTTPS | First run on separate machines | The fix above was not enough. Each request without an idle connection made its own handshake. The pool now grows in the background, two handshakes at a time |
| Minutes of reconnection after a 1 s gateway stall | Fault tests | A timed-out request now keeps its connection for 10 s. After a 3 s pause of both gateways, latency is normal within 5 s |
| False `removed` violations | Fault tests | A delete overtook the retried upload of its image, so the image was rightly live. The model now compares the two positions |
| Write latency up to 2.6 s, while an independent client saw 109 ms | Separate machines | Probably stalls in writing the state file, which moved to its own thread. Not reproduced locally |
| "Largest merchant" had recall 1.000 | Its hit count of 0.0 | An earlier run had left the merchant suspended. The case now selects a visible one |

The generator uses about 45 us of CPU per search here, so 100,000 searches/s would need 4 to 5 cores
(extrapolated).

## 50,000 searches per second

Over HTTPS the generator took 101 to 124 us per search at 4,000 to 8,000 per second on one thread. With
the epoll loop, batches of 0.5 ms and a vectorized embedding function, it took 58 to 71 us at 6,000, which
is about 3.3 cores at 50,000 (extrapolated). These changes were not timed apart.

The recall check regenerated the corpus once per class, and scored every image. It now makes one pass, and
tests a ball around each product's images. For 2,500 samples on 30M images with AVX-512:

| Version | Core-seconds |
|---|---|
| One pass per class | 69 |
| One pass with balls | 204 |
| Also skipping products that precede a sample's tiers | 20 |

The second row was my mistake: hot samples that shared a SIMD panel with cold ones looked up every near cold
product in the model. On 10M images the last version took 9 core-seconds with AVX-512 and 16 with AVX2.

## Gaps that endpoint timing found

The first run had 2M images, the second 4.6M. Medians are in milliseconds; a default search took 0.4
(`hot`) and 3 (`all`) in both.

| Case | First run | Second run | Change between them |
|---|---|---|---|
| Buyer sees 1%, `hot` | 25 | 11 | A flatter rule table and changes to filtered walks, not measured separately |
| Buyer sees 1%, `all` | 36 | 32 | The same; still the worst search |
| Largest merchant, `all` | 13, p99 270 | 6, p99 24 | Not comparable: the second run used the next largest merchant |
| List 1,000 images | 46 | 36 | Open |
| 1,000 rule changes | 61 | 106 | Open. Each version copied 2.9 MB, now 1.5 MB; the latency did not improve under this load |
| Applying a 100,000-product delisting, after its last acknowledgement | 1,276 | 646 | See [search-node.md](search-node.md) |

15,000 uploads/s beside 2,000 searches/s failed on this machine (82% of hot answers complete,
upload-to-searchable p95 6.3 s, no wrong answer). The default workload also misses its p99 limit
under the same external load, so that run does not show the service's capacity.

On an idle machine with 4M images, a buyer who sees 1% took 3.7 (`hot`) and 11 ms (`all`), with p99s
of 38 and 40 ms against 117 and 152 ms under load. Listing 1,000 images and 1,000 rule changes took
17 ms each.

## Against release 0.1.0

The tables below have the figures. The run's time limit cut the new release's second round short,
so most reads and all writes have one run. The restricted buyers showed a recall of about 0.1 with both
releases: the benchmark's buyer IDs lay in the range that the model had since reserved for the mixed workload.
With other IDs it is 0.982 to 0.998 on 100,000 images. Nothing that is slower was fixed.

Figures are medians in milliseconds, measured at commit
`9a4a89f` and alternately with release 0.1.0, on 6 cores of a 32-vCPU AMD EPYC virtual machine whose other
cores ran benchmarks. A cell lists one or two runs. Runs of one release differ by up to 2 times, so only
larger differences count. Bold cells are [slower](#slower-than-010).

### Searches

256 requests per case. No p99 exceeded 12 ms.

| Case | `hot` | 0.1.0 | `all` | 0.1.0 | Page reads | 0.1.0 |
|---|---|---|---|---|---|---|
| default | 0.47, 0.65 | 0.50, 0.55 | 1.43, 1.27 | 1.69, 1.76 | 12 | 17 |
| limit 1 | 0.37, 0.38 | 0.41, 0.39 | 0.86, 0.80 | 0.99, 1.01 | 1 | 2 |
| limit 100 | 1.00, 0.94 | 0.83, 1.02 | 4.18, 3.75 | 4.57, 5.20 | 89 | 133 |
| group_by none | 0.51, 0.40 | 0.38, 0.40 | 1.36, 0.99 | 1.24, 1.22 | 6 | 11 |
| min_score 0.95 | 0.47, 0.40 | 0.40, 0.45 | 1.55, 1.12 | 1.44, 1.58 | 12 | 17 |
| 1,000 excluded products | 0.59, 0.50 | 0.51, 0.56 | 1.67, 1.31 | 1.74, 1.62 | 12 | 18 |
| by image ID | 1.02, 0.81 | 1.07, 1.07 | 2.26, 1.56 | 2.28, 2.08 | 11 | 18 |
| last day | **1.09, 1.05** | 0.50, 0.50 | **1.05, 1.05** | 0.47, 0.46 | 0 | 0 |
| last 30 days | 0.58, 0.66 | 0.61, 0.53 | 0.58, 0.61 | 0.58, 0.49 | 0 | 0 |
| one day a year ago | 0.15, 0.15 | 0.14, 0.13 | 2.19, 1.59 | 2.32, 1.66 | 18 | 18 |
| 30 days a year ago | 0.16, 0.17 | 0.16, 0.15 | 2.42, 2.00 | 2.13, 1.59 | 17 | 19 |
| buyer sees 50% | 0.61, 0.43 | 0.51, 0.43 | 1.79, 1.43 | 2.13, 1.43 | 12 | 18 |
| buyer sees 10% | 0.94, 0.70 | 0.75, 0.62 | 2.35, 1.85 | 3.04, 2.21 | 11 | 18 |
| buyer sees 1% | 1.39, 1.37 | 13.39, 8.91 | 3.39, 2.98 | 14.08, 11.31 | 10 | 16 |
| largest merchant | 0.72, 0.63 | 0.71, 0.61 | 2.21, 1.69 | 7.67, 5.20 | 11 | 36 |
| smallest merchant | 0.37, 0.25 | 0.39, 0.28 | 1.12, 0.77 | 1.27, 0.82 | 3 | 6 |
| 10 merchants | 0.47, 0.41 | 0.54, 0.39 | 1.83, 1.25 | 3.23, 1.85 | 10 | 21 |
| 1,000 small merchants | 1.32, 0.69 | 1.07, 0.79 | 3.90, 2.40 | 5.26, 3.71 | 10 | 15 |
| 1,000 largest merchants | 1.40, 1.06 | 2.19, 1.09 | 2.59, 2.89 | 3.04, 1.69 | 12 | 18 |
| 1 per merchant | 0.46 | | 1.89 | | 15 | |
| an empty category | 0.98 | | 1.24 | | 0 | |
| 1,000 categories | 0.49 | | 1.59 | | 12 | |

Recall@10 by product was 0.977 or more in the default and merchant cases, and 0.993 or more with 0.1.0.

### Other reads

| Case | `9a4a89f` | 0.1.0 |
|---|---|---|
| list, unknown merchant | 0.35, 0.39 | 0.42, 0.32 |
| list 100, smallest merchant | 1.37, 1.14 | 1.91, 1.03 |
| list 100, largest merchant | **8.82** | 6.54, 3.86 |
| list 1,000, largest merchant | 28.82 | 26.35, 15.24 |
| list a product's 1 image; 1,000 images | 0.34; 7.83 | |
| merchant rules | 0.15 | 0.14, 0.11 |
| count | 0.73 | 0.63, 0.49 |
| status | 1.23 | 1.12, 0.90 |
| keys | 0.91 | 0.92, 0.70 |
| metrics | **2.37** | 1.69, 1.28 |
| readiness | 0.13 | 0.11, 0.10 |
| image | 0.67 | 0.75, 0.56 |

### Writes

100 requests per case. The last two columns are for 100,000 items in 100 requests: the time to
acknowledge all of them, plus the further time until every partition has applied them.

| Case | 1 item | 0.1.0 | 1,000 items | 0.1.0 | Saved + applied | 0.1.0 |
|---|---|---|---|---|---|---|
| rule changes | 1.79 | 1.76, 1.28 | 9.18 | 23.38, 17.01 | 998 + 13 | 2306 + 20 |
| uploads | 1.72 | 1.69, 1.34 | 11.65 | 10.14, 7.67 | **3755** + 9 | 1154 + 7 |
| replacements | 1.41 | 1.69, 1.43 | 10.65 | 10.24, 7.37 | 1138 + 12 | 1082 + 8 |
| image deletes | 1.36 | 1.67, 1.31 | 4.06 | 3.75, 1.72 | 480 + 4 | 424 + 5 |
| uploads of deleted IDs | 1.39 | 1.76, 1.27 | 14.94 | 14.36, 9.18 | 1732 + 33 | 1512 + 7 |
| product deletes | 1.37 | 1.74, 1.25 | 4.27 | 5.86, 1.96 | 623 + 17 | 672 + 6 |
| merchant deletes | 1.43 | 1.79, 1.29 | 4.76 | 4.53, 2.35 | 522 + 22 | 529 + 8 |
| delistings | 1.41 | 1.69, 1.37 | 6.35 | 7.16, 3.60 | 801 + 41 | 836 + 390 |
| relistings | 1.49 | 1.96, 1.29 | **10.44** | 6.88, 3.01 | **1823** + 16 | 814 + 559 |
| a product's images | 1.61 | | 14.22 | | | |
| all of a merchant's rules | 1.87 | | | | | |

### Slower than 0.1.0

The reasons follow from the design, and were not confirmed by a profile.

| Case | Reason |
|---|---|
| Bursts of uploads and relistings | They are [paced](../docs/scheduling.md#write-pacing) to the speed of the search nodes, so that removals do not wait |
| Last day | The hot index scores far more images for a narrow time range than for a plain search |
| Metrics | There are more series |
| List 100, largest merchant | Unknown, and seen in one run |

## Bulk writes against 0.2.0

One comparison showed 7.4 instead of 4.7 ms for a delisting of 1,000 products, and 15% more for uploads. Neither
reproduced clearly. Measured on 6 otherwise idle cores with 100,000 images, in three alternating rounds of 100
delistings and 20 uploads from a sequential Python client, with 1,000 items each:

| | 0.2.0 | Current |
|---|---|---|
| Delisting, median, ms | 2.97, 2.96, 3.20 | 3.13, 2.31, 2.77 |
| Delisting, mean, ms | 6.9, 6.9, 7.1 | 6.8, 7.6, 6.6 |
| Delisting, CPU of all log replicas, ms | 4.7, 4.9, 5.1 | 5.1, 4.1, 4.6 |
| Upload, median, ms | 7.3, 5.7, 6.5 | 7.9, 5.6, 6.9 |
| Upload, CPU of all log replicas, ms | 7.7, 7.4, 8.5 | 8.9, 7.5, 9.5 |

The log's CPU per upload may be 10% higher; it was not profiled. Larger corpora and `PUT` of a product's images
were not measured.
