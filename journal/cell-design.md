# Cells with short codes and true bounds

`experiments/cells` compares designs for the wide searches of both tiers. Figures are measured counts
on a partition of `dense-750m` with 15.5M rows, after the plain graph search.

| Design | Calibrated best match: MB read with a match; without | Proof of the first hit, likewise |
|---|---|---|
| k-means cells of 200 nodes with sign codes | 1.8; 4.5 | 27; 56 |
| k-means cells of 1,024 nodes, without groups | 2.4; 6.6 | 21; 84 |
| k-d blocks with boxes and axis codes | 3.5; 13.1 | 9.5; 33 |

These are first runs, whose miss rates and query counts differ between the rows.
