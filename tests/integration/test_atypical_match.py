"""A best match that resembles no other product, for a query near a tight cluster of lookalikes."""

import numpy as np

from bench.recall.corpus import Corpus, normalize_vectors
from bench.recall.shapes import sample_directions
from bench.recall.suite import import_rows, wait_until_indexed
from tests.harness.images import get_hit_ids
from tests.integration.test_later_hits_beside_a_near_match import make_photos

CLUSTER_COUNT = 20
CLUSTER_ROW_COUNT = 500
QUERY_COUNT = 500


def test_both_tiers_find_an_atypical_match_beside_a_tight_cluster(cluster):
    random = np.random.default_rng(1)
    photos, _ = make_photos(random)
    centers = photos[-CLUSTER_COUNT:]
    offsets = 0.4 * sample_directions(random, CLUSTER_COUNT * CLUSTER_ROW_COUNT)
    lookalikes = normalize_vectors(np.repeat(centers, CLUSTER_ROW_COUNT, 0) + offsets)
    atypical = sample_directions(random, QUERY_COUNT)
    rows = np.vstack([photos, lookalikes, atypical])
    near_centers = centers[random.integers(CLUSTER_COUNT, size=QUERY_COUNT)]
    queries = normalize_vectors(atypical + 0.9 * near_centers)

    cluster.gateway.change_visibility([1], mode="public")
    ids = np.arange(len(rows), dtype=np.uint64)
    import_rows(cluster, Corpus(rows, queries, ids, ids, np.ones_like(ids)), len(rows), 1)
    min_scores = [(rows @ query).max() - 1e-4 for query in queries]
    for tier in ("hot", "cold"):
        if tier == "cold":
            cluster.gateway.run_handoff(cluster.gateway.change_visibility([2], mode="public"))
        wait_until_indexed(cluster, 1, tier)
        miss_count = 0
        for query, min_score in zip(queries, min_scores, strict=True):
            answer = cluster.gateway.search_until_complete(query.tolist(), timeout_ms=3000)
            miss_count += (rows[get_hit_ids(answer)] @ query).max() < min_score
        assert miss_count < 0.01 * QUERY_COUNT, tier


def test_cold_tier_finds_a_rare_atypical_match_beside_rows_of_few_dimensions(cluster):
    random = np.random.default_rng(1)
    center = sample_directions(random, 1)
    typical = sample_directions(random, 250_000, 2.0)
    minority = normalize_vectors(center + sample_directions(random, 1500))
    atypical = sample_directions(random, 300)
    rows = np.vstack([typical, atypical, minority])
    queries = normalize_vectors(atypical + 0.9 * typical[: len(atypical)])

    cluster.gateway.change_visibility([1], mode="public")
    ids = np.arange(len(rows), dtype=np.uint64)
    import_rows(cluster, Corpus(rows, queries, ids, ids, np.ones_like(ids)), len(rows), 1)
    cluster.gateway.run_handoff(cluster.gateway.change_visibility([2], mode="public"))
    wait_until_indexed(cluster, 1, "cold")
    miss_count = 0
    for query in queries:
        scores = rows @ query
        answer = cluster.gateway.search_until_complete(query.tolist(), timeout_ms=3000)
        miss_count += scores[get_hit_ids(answer)].max() < scores.max() - 1e-4
    assert miss_count < 0.01 * len(queries)
