# Comparing the hot index with published libraries

The targets, at 16M rows and equal recall by product, were 4 times hnswlib and twice the fastest of
Faiss HNSW-SQ, USearch, Intel SVS and Glass. `docs/index-performance.md` has the results. The first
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
