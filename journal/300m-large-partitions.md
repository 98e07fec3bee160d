# 300 million images: the scheduler, then one hot graph

All figures are measured with `kestrel bench`, one run of 20 to 60 s each, without recall samples. Eight
AMD EPYC (Zen 5) virtual machines of 8 cores each ran a hot node, a cold node and a gateway. Three more
sent the load. The network's tunnels took 1 to 1.5 cores of each machine, which the CPU column omits.
Pairs are `tiers=hot` / `tiers=all`.

| Code; hot + cold partitions | Searches/s | p99, ms | CPU us (hot, cold, gateway) | Hot distances | Result |
|---|---|---|---|---|---|
| 0.2.0; 6 + 18 | 20,000 | 33 / 53 | 1,108 (637, 305, 144) | 8,800 | Pass |
| | 26,000 | 74 / 95 | 1,166 (712, 301, 135) | 8,810 | Fail, while hot partitions gained replicas |
| | 32,000 | 53 / 81 | 1,055 (623, 294, 125) | 9,320 | Fail |
| | 30,000 | 34 / 57 | 951 (562, 267, 107) | 10,260 | Pass |
| | 14,000, all cold | 50 | 2,064 (680, 1,165, 185) | | Pass |
| `12354ba`, the same data | 30,000 | 23 / 39 | 1,039 (563, 275, 189) | 9,460 | Pass |
| | 40,000 | 41 / 58 | 929 (518, 249, 153) | 10,360 | Pass |
| | 6,000 | 8 / 15 | 1,522 (782, 344, 335) | 10,530 | Pass |
| | 47,000 | 66 / 94 | 866 (488, 236, 135) | 10,760 | Fail |
| About `b291ce0`; 1 + 11 | 50,000 | 62 / 92 | 766 (423, 226, 109) | 5,850 | Fail; 99.997% complete |
| | 66,000 | 866 / 919 | 719 (391, 218, 103) | | Fail; 63,700/s complete |

- The scheduler alone raised the highest passing rate from 30,000 to 40,000, without saving CPU. Without
  the batch timer the gateway costs more, mostly in wakeups.
- The one graph saves a third of the distances but only 13% of the hot CPU at a similar rate: 72 ns per
  distance. Its profile is led by `score_rows`, `visit_edges` and `select_nodes`, which wait for memory.
  Interleaving walks is the next thing to try.
- During the last row the machines lost 3% to 14% of their time to their hosts, against 0.3% earlier. Six
  other machines of ours ran tests during both rows. That was a mistake, and it may explain the first one's p99.
- No rate below 50,000 was tried on the one graph, so its highest passing rate and its recall are unknown.
  Its indexes were built before the last changes to both tiers' calibration.

## The mixed peak

| Code | Searches/s | Complete | Named merchants, p99 ms | CPU us | Codes per random vector |
|---|---|---|---|---|---|
| 0.2.0 | 16,000 | 99.99% / 99.91% | 82 / 308 | 2,426 | 4.3M |
| `12354ba` | 21,000 | 99.7% / **62%** | 189 / 305 | 1,895 | 3.1M |

The simulation had passed. On real machines the cold node's pauses and the gateway's limit refused
ordinary searches at 56% of the cores. [read-scheduler.md](read-scheduler.md),
[one-allowance.md](one-allowance.md) and [named-merchants.md](named-merchants.md) describe the changes
that followed. Their results are in the last section.

## Import and restart

| | 0.2.0, 3 builders | One hot partition, 6 builders |
|---|---|---|
| Import | 821 s | 1,287 s |

The one hot build ended about 11 minutes after the last cold one, and its builder held at most 16.5 GB
in the readings taken. Eight nodes then took about 2 minutes to load it. With no room for the snapshot on
their 24 GB disks, a restart of all of them read it from the store in about 100 s.

## Drift

Hot distances rose from 8,800 to 10,760 over about 10 minutes of load. They fell at a restart of every node,
to 9,460, but not to the start. A restart resets the calibration and keeps the removals, so both probably
contribute: the online margin could only rise, and the workload removes the hits of popular queries. The
margin now rises only on significant evidence, and deleted rows leave the graph. Whether that ends the
drift is not measured.

One search machine was lost while the cluster was idle, on `12354ba`. Whether it was withdrawn or ran out
of memory is unknown.

## On Zen 3 machines

The same layout, with one hot and 11 cold partitions, on slower machines without AVX-512. Release 0.2.0 did not
run on them, so no ratio to it follows. One machine lost up to 20% of its time to its host, and six other machines
of ours ran tests during the longer runs.

| Commit | Searches/s; seconds | p99, ms | CPU us (hot, cold, gateway) | Hot distances | Result |
|---|---|---|---|---|---|
| `f2118dc` | 30,000; 40 | 19 / 56 | 1,136 (669, 299, 156) | 6,059 | Pass |
| | Mixed 21,000; 40 | 26 / 63 | 1,707 (1,016, 476, 195) | 58,600 with merchants | Fail: 8% of those partial |
| `8e6b5e9` | Mixed 28,000; 40 | 45 / 175 | 1,428 (791, 467, 156) | 17,200 with merchants | Fail on ten checks |
| | 42,000; 30 | 46 / 191 | 937 (532, 280, 118) | 6,132 | Fail |
| | 35,000; 300, handoff | 30 / 136 | 1,087 (630, 301, 135) | 6,209 | Pass |

- A node that streamed its snapshot had no region lists, and built them during the load. That was a tenth of
  the hot profile, and the cause of the first mixed failure. No local test had a disk too small for the snapshot.
- At 35,000/s the machines were evenly loaded and about 20% idle. The tunnels took 1.4 cores of each.
- The import took 52 minutes. Sharing a store of 32 one-core machines with an import of 750M images was a mistake:
  it moved about 250 MB/s. The hot task also started last; its build took 670 s. It now starts first.
- Three more machines were lost, one of them a load generator and one a store machine. So the earlier loss was
  probably a withdrawal too.
