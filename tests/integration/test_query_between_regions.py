"""A query between a sparse cluster and the dense rows has hits in both."""

import numpy as np
import pytest

from bench.recall.corpus import Corpus, normalize_vectors
from bench.recall.shapes import sample_directions
from bench.recall.suite import import_rows, wait_until_indexed
from tests.integration.test_later_hits_beside_a_near_match import measure_recall

QUERY_COUNT = 200


def measure_recall_between_regions(cluster, dense_weight):
    random = np.random.default_rng(2)
    dense = sample_directions(random, 100_000, 1.0)
    sparse = normalize_vectors(sample_directions(random, 1) + sample_directions(random, 4000))
    rows = np.vstack([dense, sparse])
    position = cluster.gateway.change_visibility([1], mode="public")
    ids = np.arange(len(rows), dtype=np.uint64)
    import_rows(cluster, Corpus(rows, sparse, ids, ids, np.ones_like(ids)), len(rows), 1)
    wait_until_indexed(cluster, 1, "hot")
    queries = normalize_vectors(sparse[:QUERY_COUNT] + dense_weight * dense[:QUERY_COUNT])
    return measure_recall(cluster.gateway, rows, queries, position)


@pytest.mark.parametrize("dense_weight", [0.8, 0.95, 1.15])
def test_hot_tier_finds_the_hits_of_both_regions(cluster, dense_weight):
    assert measure_recall_between_regions(cluster, dense_weight) >= 0.96
