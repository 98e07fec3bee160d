# Originals among reposts, later pages and category filters

Figures are measured on a shared 32-vCPU AMD EPYC (Zen 5) virtual machine, so only counts are given.

## Originals

With 500 edited reposts of a product's first photo, the hot tier of 0.2.0 missed the original in a
third of the answers. The product's node lies at its centroid, about 0.22 from each photo. The reposts
lie 0.1 from that photo, so the walk converges among them, and pruning drops their edges to the
centroid. The grouping rule used one distance for the whole partition, which a few dense spots do not
move.

| Option | Verdict |
|---|---|
| More effort | The centroid is never scored, so no margin reaches it |
| Link by the distance to a group's nearest photo | Not built. It costs no memory, but the graph library would need the photos, and only the first reposts would get an edge to an original that arrives late |
| Search for every photo after a build, and repair the failures | Not built. Four more searches per node, about 20 core-us per row, and a later repost can undo the result |
| Ungroup only if the nearer nodes are single photos | Not built. In a crowd that mixes single photos with copies of whole products, most groups would stay hidden behind the single photos |
| **Ungroup a product if 8 photos of other products are nearer to one of its photos than its centroid is** | Chosen |

A build finds those photos with one cheap pass of neighbor lists, 2 leaves per photo, which adds about
3 core-us per row. A live index cannot move rows to another node, so it adds an alias node for each
photo when a new node completes a crowd. Aliases last until the next snapshot. Snapshot version 3 has
the layout of version 2; the number only makes the controller rebuild older files.

`hot_benchmark` on 1M rows, 2,000 queries. Cells are recall / share without the best match / B per image.

| Corpus | 0.2.0 | Now |
|---|---|---|
| `originals`, built | 0.982 / 3.8% / 147.3 | 0.999 / 0% / 152.6 |
| `originals`, 90% uploaded | 0.957 / 7.3% / 146.7 | 0.993 / 0.2% / 159.9 |
| `reference` | 0.992 / 0.1% / 143.8 | The same index |
| `reposts` | 0.995 / 0% / 184.5 | The same index |
| `long-tail` | 0.991 / 0% / 149.7 | 0.990 / 0% / 149.8 |
| `turntables` | 0.989 / 0.1% / 134.9 | 0.990 / 0% / 136.9 |

A seventh of `originals` are edited copies, and each of those now costs what a product with one photo
does. Its searches take 1,550 distances instead of 2,600, because they no longer open whole crowds of groups.

Two mistakes:

- Counting a product's own photos ungrouped adjacent frames of `turntables`: 141.7 B.
- Aliases took part in the online estimate of the neighbor distance. They pulled it down until nothing
  was grouped, and `originals` took 172.6 B.

### Memory

**`originals` misses the limit of 2% more memory than 0.2.0**: it now takes 152.9 B built (+3.8%) and 161.6 B
uploaded (+10%). The reference data takes 144.0 B, as before. Uploads add 84,000 aliases of 144 B, and the limit
allows 20,000.

| Attempt, 90% uploaded | Aliases | B per image | Recall |
|---|---|---|---|
| None | 84,150 | 161.6 | 0.995 |
| A crowd's photos must be within 0.77 of the distance to the centroid | 69,800 | 159.3 | 0.995 |
| That, and only nodes count, not the members of groups | 68,900 | 159.2 | 0.991 |

Neither was kept. I expected the second to leave crowds of whole-product copies grouped, and it saved 1% of the
aliases. One alias per original photo, shared by all its copies, might meet the limit; it is not built.

## Later pages

A product that one page misses is the best match of every later page, and what hid it once usually
hides it again. Through real nodes, on 300,000 rows of `one-photo` in 32 partitions, fifth page of 100:

| | Hot recall | Best match missing | Partitions | Cold recall |
|---|---|---|---|---|
| 0.2.0 | 0.955 | 64% to 72% | 10 | 0.916 |
| Routing ratios widened | 0.996 | 8% to 14% | 20 | 0.998 |
| **The hot margin too** | 0.998 | 0% | 20 | 0.998 |

The factor follows from a normal tail: 1.35 after 10 products and 1.74 after 400. The exact routing
bound would ask 103 of 142 partitions at 3B for a second page.

## Category filters

My first drifting corpus had separate categories and scored 0.995: its other categories were so far
that routing used the exact bound. The loss needs overlapping categories. Their nearest rows are only
a little farther than usual, but all lie in one direction, which the calibration on all rows does not
expect. With the query's category excluded, in 16 partitions, as recall / partitions:

| Routing ratios | 12 categories | 30 categories, now the corpus `drift` |
|---|---|---|
| Calibrated | 0.962 / 5.4 | 0.956 / 4.8 |
| 1.6 times | 0.986 / 6.5 | 0.974 / 6.0 |
| Exact bound | 0.994 / 14.5 | 0.983 / 13.0 |

Searches with `category_ids` use 2 times.
