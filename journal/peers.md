# Comparing the hot index with published libraries

The targets, at 16M rows and equal recall by product, were 4 times hnswlib and twice the fastest of
Faiss HNSW-SQ, USearch, Intel SVS and Glass. [release-0.1.0.md](release-0.1.0.md) has the results. The first
target is met. The second is not established: the median against SVS is 2.0 at recall 0.95, one of three
rounds gave 1.5, and the other three libraries were measured only at 4M, where each is at least twice
as far behind as SVS. The authors' AVX-512 Glass wheel, which was close to SVS at 2M, ran in neither.

## Method

- A peer returns up to 40 rows per query in one batched call. Reducing them to 10 products is not timed.
- Each peer runs in its own process, with glibc's huge-page tunable, and is timed in CPU time.
- Rates are interpolated log-linearly between beam widths. Kestrel's parameters were tuned on another
  query set.

## Choosing settings

Measured once each on 2M rows, on a 32-vCPU AMD EPYC (Zen 5) virtual machine whose load average moved
between 20 and 190, so differences under about 40% mean little. Microseconds per search at recall 0.95 /
0.98:

| Peer | Degree 32 | Degree 48 | Degree 64 |
|---|---|---|---|
| SVS float16 | 84 / 148 | 105 / 146 | |
| SVS int8, one global scale | 85 / never | 103 / never | |
| Glass 1.0 (authors' AVX-512 wheel), SQ8 | | 107 / 155 | |
| Glass 2.1 (third-party AVX2 wheel), SQ8 + float16 rerank | 143 / 223 | 146 / 246 | 83 / 176 |
| Glass 2.1, SQ4 + float16 rerank | 149 / 373 | 191 / 496 | |
| Faiss SQ8 + float32 rerank | | 128 / 181 | |
| Faiss SQ8 | | 141 / 1,159 | |
| hnswlib | 151 / 165 | 152 / 300 | |
| USearch int8 | | 442 / 1,108 | |

The 16M run started before this table was complete, and uses degree 48 for every peer. That is probably
not the best setting for each.

## What failed

- SVS refuses LVQ and LeanVec on CPUs other than Intel's, so its fastest encodings are unmeasured.
- The authors' Glass wheel does not install on Python 3.11, but does on 3.10. Its SQ4 mode stays at recall
  0.33. Translating the data to non-negative values did not bring it to 0.95, and lowered SQ8's recall.
- Glass 2.1 SQ8 without a rerank stays at recall 0.94.
- The 16M run allowed 21 minutes on 32 cores for building SVS, hnswlib, Glass and Faiss, estimated from
  the 2M builds. The first two took 1.5 to 1.8 times as long per row, so the others did not finish.

## The first version against the final one

The same idle machine ran both alternately, three times. Microseconds per search:

| | Recall 0.95 | Recall 0.98 |
|---|---|---|
| First version | 62, 61, 71 | 145, 145, 177 |
| Final version | 60, 66, 62 | 91, 100, 94 |

The later changes gain nothing measurable at recall 0.95, although each looked like a gain on the loaded
machine, where caches are shared. At 0.98 they gain 1.5 times, which matches the distances that the
refinement bits save.

## The reworked comparison

Each point is now the cheapest setting that reaches the recall, timed for 5 s. `docs/index-performance.md`
has the results. The target of twice the fastest peer at recall 0.95 is missed: 1.1 to 1.3 times on the
reference data and 1.5 to 1.6 with one photo per product, at 2M rows with AVX2. Reposts are three times
slower than SVS, because the calibration makes every search scan an upper layer. Scanning it only for far
queries is the next thing to try.

At recall 0.95 a reference search visits only 800 nodes. Callgrind counts 223,000 instructions with AVX2, of
which the walk's two kernels are 41,000; groups and rows take about 80,000.
[hot-speed.md](hot-speed.md) has the attempts and the roofline.

One round at 1M reference rows on the loaded Zen 5 machine, in us at recall 0.95 / 0.98: Kestrel 35 / 47
with AVX-512 and 38 / 51 with AVX2; SVS int8 51, 61 and 67 / never at degrees 24, 32 and 64; SVS float16
76 / 124, 74 / 100 and 66 / 85. So other degrees may narrow the published gap.

My first run on the idle machine was to compare SVS and Glass at two degrees, and measured neither: the driver
asked for AVX-512, which that machine lacks. The time that remained allowed one degree of SVS at 2M, and no
16M run.
