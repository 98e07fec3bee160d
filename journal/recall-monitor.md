# Recall that operators can see

## Problem

Every recall figure so far came from generated data or one public encoder. A real encoder can differ,
and a search with low recall still reports full coverage. The cluster has to measure itself, without
exposing buyers' vectors, delaying searches or taking over 2% of a tier's CPU.

## Where the measurement runs

| Option | Verdict |
|---|---|
| The command searches the nodes itself | It would need the recent queries, so vectors would leave the gateway, and operators would need `search.*`. It would not measure the gateway's `search.effort` |
| An HTTP endpoint on gateways | The command has no API key, and a gateway's HTTPS certificate may be a public one for another name |
| An RPC service on gateways | A gateway has one port, so every deployment would need a second |
| **A request in the manifest, sums in heartbeats** | Chosen. Both channels exist and are authenticated. It costs one log position per command. Every gateway answers, so the sample covers all traffic |

These were reasoned, not built.

## One sample

The ordinary search goes through a `ReadCoordinator` of its own, with a work allowance of 0. The scan
then reads the same position and watermark, so writes and handoffs cannot cause a false miss. Nodes
keep a position for 10 s. Spreading one scan over minutes would be smoother, but would compare two
states, so a scan runs on all nodes at once, one partition per node at a time, and the pause comes
afterwards. A tier whose nodes need over 10 s for their partitions would drop its samples under
writes. A sample of a stored image in one partition of 1.5M reference rows cost 3.5 ms in the hot tier
and 14 ms in the cold tier (measured). At that rate a full cold machine scans its half of 780M rows in
3.5 s of CPU, and a sample of 2.25B cold rows costs 20 s, so 56 cores give 300 samples in 6 hours
(extrapolated; disk waits are not included). That is why samples are kept for 6 hours.

Reusing the answer that the buyer got would save one search, but its position expires before a
paced scan is due.

## Agreement with float32 exact search

Measured through `kestrel local` with 200,000 rows in 4 partitions and 600 queries, on 2 cores of a
32-core machine at a load average of 100 to 200. `exact` is numpy on the answers that a client got;
`command` is `kestrel recall` on the same queries. The last three columns use stored images (100 to
700 samples each), without their own product, displaced by 0, 0.5 and 1 times the distance to their
tenth product. The hot rows are of the 0.1.0 index, which stores 10 bits per component.

| Data | Tier | Effort | Exact | Command | Stored, 0 | 0.5 | 1 |
|---|---|---|---|---|---|---|---|
| long-tail | hot | 1 | 0.987 | 0.989 | 0.989 | 0.990 | 0.990 |
| long-tail | hot | 0.2 | 0.956 | 0.957 | 0.952 | 0.954 | 0.928 |
| long-tail | cold | 1 | 0.993 | 0.994 | 0.990 | 0.992 | 0.998 |
| long-tail | cold | 0.2 | 0.927 | 0.927 | 0.920 | 0.913 | 0.901 |
| one-photo | hot | 1 | 0.993 | 0.996 | 0.995 | 0.994 | 0.995 |
| one-photo | hot | 0.2 | 0.977 | 0.980 | 0.981 | 0.974 | 0.951 |
| one-photo | cold | 1 | 0.987 | 0.988 | 0.983 | 0.990 | 0.996 |
| one-photo | cold | 0.2 | 0.923 | 0.924 | 0.927 | 0.911 | 0.906 |
| reposts | hot | 1 | 0.972 | 0.985 | 0.990 | 0.993 | 0.986 |
| reposts | hot | 0.2 | 0.948 | 0.960 | 0.985 | 0.980 | 0.958 |
| reposts | cold | 1 | 0.997 | 1.000 | 1.000 | 0.999 | 1.000 |
| reposts | cold | 0.2 | 0.976 | 0.978 | 0.993 | 0.992 | 0.986 |
| clusters | hot | 1 | 0.956 | 0.959 | 0.997 | 0.998 | 0.990 |
| clusters | hot | 0.2 | 0.919 | 0.923 | 0.997 | 0.995 | 0.991 |
| clusters | cold | 1 | 0.997 | 0.998 | 1.000 | 1.000 | 0.999 |
| clusters | cold | 0.2 | 0.943 | 0.944 | 0.985 | 0.981 | 0.982 |
| photos | hot | 1 | 0.993 | 0.995 | 0.996 | 0.995 | 0.997 |
| photos | hot | 0.2 | 0.976 | 0.977 | 0.981 | 0.981 | 0.980 |
| photos | cold | 1 | 0.982 | 0.983 | 0.988 | 0.983 | 0.992 |
| photos | cold | 0.2 | 0.959 | 0.960 | 0.955 | 0.948 | 0.942 |

The command is always a little high, because both of its searches see rounded vectors. With the 0.1.0
hot index that came to 0.013 on reposts, which misses the target of 0.01. With the new hot index,
reposts give 0.996 exact and 0.998 by the command, and brands 0.996 and 0.997 (cold: 0.994 and 0.995).

I expected an undisplaced stored image to flatter the figure badly, since its graph node links to its
neighbors. Once its product is excluded, it mostly does not. A displacement of 0.5 removes a little
more, and 1 is too low by up to 0.03 at a low effort. No displacement helps where queries are unlike
the catalog: on `clusters`, whose queries lie between the clusters, stored images show 0.995 where
the truth is 0.920. So 20 samples of real queries replace all stored images, and every output says
which kind it used.

## Cost

Nodes report the thread CPU time of each scan. The gateway adds a constant per request, and sleeps
for that time divided by its share: `cpu_percent` of the tier's threads over the live gateways.
Measured from the nodes' scheduler statistics on reference data, as a percentage of each tier's 4
threads, less that of the idle cluster, one run each:

| Constant | Rows, partitions, gateways | Background (0.5), hot / cold | Command (1.5), hot / cold |
|---|---|---|---|
| 200 us | 400,000, 4, 2 | 0.75 / 0.62 | 1.40 / 1.54 |
| **400 us** | 1,500,000, 16, 5 | 0.41 / 0.53 | 1.15 / 1.42 |

200 us was a guess, and too low for a request that wakes an idle node. The effect on buyers' latency
was not measured: the machine was too loaded to resolve it.

## Missing best matches

The hot index of 0.2.0 missed the original photo in 34 of 100 searches when 500 edited reposts surrounded
it, and the command reported 0.98 to 0.99 from stored images. Reposts were already sampled in proportion
to their number, but the photos with 500 of them are under 5% of that catalog's 430,000 rows, so their
losses were within the usual range of the mean.

Measured on that catalog with the faulty index, before any query, on 3 cores at a load average of 55:

| Signal from stored images | Hot | Cold, which has no such fault |
|---|---|---|
| Recall@10 | 0.990 to 0.994 | 0.995 to 0.997 |
| The sample's own answer lacks its best match | 1.6% of 1,093 | 0 |
| **A second query, near that best match, lacks it** | 0.8% to 2.1% in six runs of 732 to 1,603 | 0 |

The first kind of miss also occurs on healthy data (0.3% with one photo per product), because the nearest
other product is seldom clearly the best. The second query has a clear answer: with the repaired index it
missed in none of 3,600 samples of five corpora. It costs a lookup and a search, and a scan only after a miss.

I expected the second query to raise the rate, and first alerted at 1%. It does not: a third of 4% is 1.3%
however it is measured. What it lowers is the noise, so stored images have a limit of 0.2%, and the command
then warned in three runs of three. Buyers' queries keep the limit of 1%, and showed 17% once the searches
for originals had arrived. The command used 0.6% to 0.9% of the hot tier's threads and 1.2% to 1.4% of the
cold tier's, idle load included. No corpus above 500,000 rows was measured.

## Details that the manual omits

The manual states what an operator needs. These are the exact rules and figures as of commit `0364ae9`.

### Recall

Recall depends on your encoder and catalog, so the cluster measures its own. One sample runs a search
of one tier with the gateway's routing and `search.effort`, and then an exact search at the
same log position. Its recall is the share of the 10 nearest products that the search found, ties
included. The best match counts separately, because its loss lowers that share by only a tenth. A sample
is dropped if either step is incomplete.

```sh
kestrel recall --config cluster.toml
```

This measures now, and prints each tier's recall and the share of answers that lack the best match,
with their standard errors. It needs `tls/admin.key`,
but no API key and no route to a gateway. It stops at errors of about 0.002 and 0.003, when it has
used every recent query, or after `--timeout-s` (45). It fails if every sample of a tier is dropped.
`--json` prints `{"hot": {"recall", "standard_error", "best_match_miss_rate",
"best_match_miss_rate_standard_error", "is_best_match_miss_rate_high", "sample_count",
"query_sample_count", "dropped_count"}, "cold": {...}}`, where the first four are null for an empty tier.
The miss rate is high, and the command warns, if it is a standard error above 1% for queries, or above
0.2% for stored images.

The console, `/v1/status` and the metrics show the same measurement, repeated in
the background: about the last 1,000 samples, none older than 6 hours.

- **Queries.** Each gateway keeps up to 1,000 random searches of the last hour, with their buyers and
  filters, in memory only. No endpoint, heartbeat or log holds them. A sample uses a `limit` of 10 and
  no `max_per_merchant`.
- **Stored images** stand in while there are fewer than 20 samples of queries. Such a query is a random
  image, displaced by noise, that excludes its own product and sees every merchant. The best match is checked
  with a second query, near the nearest photo of another product. For a repost that is the original, so
  originals are checked in proportion to their copies. Neither query can show the effect of filters,
  or of photos unlike the catalog's.
- **Cost.** Samples run on idle capacity, paced by the CPU time that they
  use. All gateways together take `recall.cpu_percent` (0.5) of a tier's `node.threads`, or
  `--cpu-percent` (1.5) while the command runs. An exact search's cost grows with the tier, so on billions of
  images raise `--timeout-s` or `--cpu-percent` to get a few hundred samples.
- **Limit.** The exact search uses the stored vectors, so it does not see misses that their rounding causes.

If recall is low, raise `search.effort` on the gateways and measure again.
