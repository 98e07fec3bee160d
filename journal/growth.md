# Four years of handoffs

## Question

Do segments per partition, partitions per search and CPU time per search stay bounded while the cold tier grows to 10B images?

## Method

**Simulated** with the real planner and the sizes of `SizedClusterFixture`: 34 machines of 8 cores and 31 GiB, separate builders, 750M hot images, and 192 handoffs of 37.5M images. It has no vectors, and takes six minutes.

```sh
build/release/bin/planner_test --gtest_also_run_disabled_tests --gtest_filter='GrowthTest.*'
```

## Results

| Handoff | Cold images | Cold partitions | Segments per partition, mean |
|---|---|---|---|
| 22 | 3.6B | 69 | 1.8 |
| 94 | 6.3B | 126 | 1.9 |
| 192 | 9.97B | 286 | 1.9 |

**Segments are bounded**: no partition had more than 3 after any handoff. Partitions stayed at 48% or more of their limit on average, so their number is linear in the images.

**Partitions and CPU time per search are not shown to be bounded, and probably grow.** [Routing](routing.md) needed 2.8 of 21 partitions at 225M cold images and 6.8 of 190 at 2.25B. That is
the power 0.38 of the size, and gives about 12 at 10B with partitions of that size (extrapolated). The match round, which asks far more partitions, was not simulated.

With a builder on each of the 34 machines, the 129th handoff, at 7.6B cold images, did not settle within two simulated hours. The partition limits had just fallen, so memory was probably short. The cause was not traced.
