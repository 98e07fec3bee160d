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

`docs/endpoint-performance.md` has the figures. The run's time limit cut the new release's second round short,
so most reads and all writes have one run. The restricted buyers showed a recall of about 0.1 with both
releases: the benchmark's buyer IDs lay in the range that the model had since reserved for the mixed workload.
With other IDs it is 0.982 to 0.998 on 100,000 images. Nothing that is slower was fixed.
