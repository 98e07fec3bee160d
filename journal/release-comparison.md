# Four releases on one machine

**Measured** on an otherwise idle machine with 32 vCPUs of an AMD EPYC, which also sent the load. The vCPUs waited for the host for under 5 s per round.
The corpus had 8M images, so that four imports and three rounds took six minutes. The cost of 0.4.0 and 0.5.0 grows with the density, so larger corpora rank them lower.

As in [baseline](baseline.md), the baseline's `bench/local_peak.sh` started every release, which gave 4 hot and 10 cold partitions. Each imported once into a kept `DATA_DIR`.
A round started the releases in the table's order, and ran `kestrel bench --duration-s 5` at 2,000 and then at 16,000 searches/s. One load generator drove all four: that of
`02bdd8e0`, changed to accept a status without `first_position` and `evicted_position`. So today's limits apply, including that on missing best matches.

Cells list the three rounds. Pairs are `tiers=hot` / `tiers=all`. No trial had a violation, and all passed at 2,000/s.

| | Baseline `131920c` | 0.3.0 `4a3cfa1` | 0.4.0 `b1dfd25` | 0.5.0 at `02bdd8e0` |
|---|---|---|---|---|
| Import, s | 14.5 | 38.3 | 41.9 | 47.2 |
| 2,000/s: CPU per search, us | 1,639; 1,676; 1,629 | 951; 1,006; 936 | 3,099; 2,812; 3,077 | 1,400; 1,574; 1,316 |
| p99 `hot`, ms | 1.9; 1.8; 1.8 | 3.4; 3.4; 3.2 | 13.4; 13.5; 14.1 | 3.6; 3.8; 3.2 |
| p99 `all`, ms | 5.0; 5.4; 5.1 | 5.9; 4.9; 5.8 | 20.8; 21.0; 21.0 | 6.7; 7.8; 6.7 |
| 16,000/s: CPU per search, us | 744; 818; 726 | 555; 569; 574 | 2,920; 2,836; 2,915 | 909; 967; 912 |
| p99 `hot`, ms | 3.7; 18.1; 3.5 | 3.3; 3.5; 3.4 | **215; 213; 211** | 4.4; 5.3; 4.4 |
| p99 `all`, ms | 7.3; **305**; 6.9 | 5.6; 5.9; 5.7 | **215; 213; 211** | 8.5; **153**; 8.6 |
| Complete, `all` | 100%; **84.7%**; 100% | 100% | **62%; 66%; 63%** | 99.99%; **98.7%**; 99.99% |
| Other failed checks | Round 1: one of `all_no_match` | Round 3: one of `all_no_match` | Hot completeness; round 3: upload delay | None |
| Recall, all six trials | 0.972 to 0.978 / 0.965 to 0.968 | 0.982 to 0.987 / 0.982 to 0.985 | 0.990 to 0.993 / 0.996 to 0.997 | 0.987 to 0.989 / 0.993 to 0.995 |
| Missing best matches, of about 12,000 | 36 | 9 | 0 | 0 |

At 16,000/s, 0.5.0 takes 0.31 times the CPU of 0.4.0, **1.6 times that of 0.3.0 and 1.2 times the baseline's**. It is not faster than those two, which miss best matches.
The baseline and 0.5.0 both failed in round 2, only in the cold tier. The cause is unknown; the shared disk limited earlier runs in the same way.
The highest passing rate was not searched for.
