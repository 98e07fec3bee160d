"""A near match skips the search for the best match, and later hits must not depend on that."""

import numpy as np

from bench.recall.corpus import Corpus, normalize_vectors
from bench.recall.shapes import sample_directions
from bench.recall.suite import import_rows, wait_until_indexed
from tests.harness.images import get_hit_ids

ROW_COUNT = 200_000
QUERY_COUNT = 400
LISTING_COUNT = 6
BACKGROUND_COUNT = 150


def make_photos(random):
    """Return rows and queries. LISTING_COUNT rows show each query's garment, on any background."""
    backgrounds = sample_directions(random, BACKGROUND_COUNT)
    categories = sample_directions(random, 30)[random.integers(30, size=ROW_COUNT)]
    styles = normalize_vectors(random.normal(size=(ROW_COUNT, 64)) * np.arange(1, 65) ** -0.6)
    garments = normalize_vectors(styles + 0.6 * categories)
    garments[: LISTING_COUNT * QUERY_COUNT] = np.tile(garments[:QUERY_COUNT], (LISTING_COUNT, 1))

    def draw_photos(background_indexes):
        count = len(background_indexes)
        noise = 0.08 * sample_directions(random, count)
        return normalize_vectors(garments[:count] + 0.6 * backgrounds[background_indexes] + noise)

    weights = 1 / np.arange(1, BACKGROUND_COUNT + 1)
    rows = draw_photos(random.choice(BACKGROUND_COUNT, ROW_COUNT, p=weights / weights.sum()))
    return rows, draw_photos(random.integers(10, size=QUERY_COUNT))


def measure_recall(gateway, rows, queries, position):
    found_count = 0
    for query in queries:
        scores = rows @ query
        answer = gateway.search_until_complete(
            query.tolist(), timeout_ms=3000, min_log_position=position
        )
        found_count += np.sum(scores[get_hit_ids(answer)] >= np.partition(scores, -10)[-10] - 1e-4)
    return found_count / (10 * len(queries))


def test_repost_keeps_the_recall_of_hits_on_other_backgrounds(cluster):
    random = np.random.default_rng(1)
    rows, queries = make_photos(random)
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    ids = np.arange(ROW_COUNT, dtype=np.uint64)
    import_rows(cluster, Corpus(rows, queries, ids, ids, np.ones_like(ids)), ROW_COUNT, 1)
    position = gateway.change_visibility([2], mode="public")
    gateway.run_handoff(position)
    wait_until_indexed(cluster, 1, "cold")
    assert measure_recall(gateway, rows, queries, position) >= 0.95

    reposts = normalize_vectors(queries + 0.05 * sample_directions(random, QUERY_COUNT))
    position = gateway.upload_images(
        {"image_id": index, "product_id": index, "merchant_id": 1, "vector": vector}
        for index, vector in enumerate(reposts.tolist(), ROW_COUNT)
    )
    assert measure_recall(gateway, np.vstack([rows, reposts]), queries, position) >= 0.95
