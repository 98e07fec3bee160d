# The photo search example

Problem: every documented search used synthetic vectors, so nothing showed how to get from a photo
to 64 dimensions, or that catalog and queries must share one fitted reduction.

## Decisions

- Two commands, `upload` and `search`, so that the reduction really passes through its file.
- `upload` refuses a cluster with images. A second run with fewer photos would otherwise leave
  vectors of the earlier fit beside the new ones, and overwrite a real catalog's low IDs.
- The page writes its own PNG data (10 lines), so that the test covers it without Pillow. The cost:
  `photo_files.py`, `encoder.py` and `__main__.py` have no automated test.
- `bench/recall/photos.py` imports the example's reader, encoder and reduction, so its corpus needs
  `PYTHONPATH=clients/python/examples`. On 700 augmented photos its features differ from the previous
  code's by at most 1.2e-5, with values up to 12 (measured).

## Measured

One run each, on 2 AMD EPYC cores shared with the cluster, at a load average of 60 on 32 cores.
No other encoder or input size was tried.

| `python -m photo_search ...` | Result |
|---|---|
| `upload` (10,000 photos, with the model download) | 31 s |
| `search` (100 queries) | 6 s; 76.0% of the hits in the query's category |
| `search --query-count 2000` | 75.1% |
| `search` with 4 files | 40 of 40 hits in the expected category |

The 4 files were test photos, enlarged and colored: off center on white, rotated by EXIF on gray, on
black, and with transparency. No camera photo was available.
