"""The best match of a later page can lie outside the groups of cells that every scan includes."""

import numpy as np

from bench.recall.held_out_shapes import make_activations
from bench.recall.query_classes import make_page_class
from bench.recall.suite import (
    MAX_MISSING_BEST_SHARE,
    MIN_RECALL,
    import_rows,
    measure_class,
    wait_until_indexed,
)

# With 150,000 rows, an exact scan is cheaper than a scan of the cells, and misses nothing.
ROW_COUNT = 200_000
QUERY_COUNT = 100


def test_fifth_page_has_its_best_match(cluster):
    corpus = make_activations(np.random.default_rng(1), ROW_COUNT)
    cluster.gateway.change_visibility(np.unique(corpus.merchant_ids).tolist(), mode="public")
    import_rows(cluster, corpus, ROW_COUNT, 1)
    wait_until_indexed(cluster, 1, "hot")
    searches = make_page_class(corpus.queries[:QUERY_COUNT])

    measurement = measure_class(cluster, corpus, "hot", searches)

    assert measurement.recall >= MIN_RECALL
    assert measurement.missing_best_share < MAX_MISSING_BEST_SHARE
