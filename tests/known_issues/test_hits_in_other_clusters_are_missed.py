"""A print-on-demand catalog, whose products with one artwork lie in separate clusters."""

import numpy as np
import pytest

from bench.recall.corpus import Corpus, normalize_vectors
from bench.recall.query_classes import QueryClass
from bench.recall.shapes import add_noise, sample_directions
from bench.recall.suite import (
    MAX_MISSING_BEST_SHARE,
    MIN_RECALL,
    import_rows,
    measure_class,
    wait_until_indexed,
)
from tests.known_issues.expectation import check_promise, known_issue

ROW_COUNT = 100_000
QUERY_COUNT = 400
GARMENT_COUNT = 12

SHARED = pytest.param(
    GARMENT_COUNT, marks=known_issue(reason="later hits are calibrated on ordinary neighbors")
)


def make_catalog(garments_per_artwork):
    """Each row is a blank garment plus an artwork. A query is cropped toward the artwork."""
    random = np.random.default_rng(1)
    indexes = np.arange(ROW_COUNT)
    blanks = sample_directions(random, GARMENT_COUNT)[indexes % GARMENT_COUNT]
    artworks = sample_directions(random, ROW_COUNT)[indexes // garments_per_artwork]
    rows = random.integers(ROW_COUNT, size=QUERY_COUNT)
    photos = random.uniform(0.5, 0.9, (QUERY_COUNT, 1)) * blanks[rows] + artworks[rows]
    queries = add_noise(random, normalize_vectors(photos), 0.15)
    ids = indexes.astype(np.uint64)
    return Corpus(normalize_vectors(blanks + artworks), queries, ids, ids, np.ones_like(ids))


@pytest.mark.parametrize("tier", ["hot", "cold"])
@pytest.mark.parametrize("garments_per_artwork", [1, SHARED])
def test_search_finds_an_artwork_on_other_garments(cluster, tier, garments_per_artwork):
    corpus = make_catalog(garments_per_artwork)
    cluster.gateway.change_visibility([1], mode="public")
    import_rows(cluster, corpus, ROW_COUNT, 1)
    if tier == "cold":
        cluster.gateway.run_handoff(cluster.gateway.change_visibility([2], mode="public"))
    wait_until_indexed(cluster, 1, tier)
    searches = QueryClass("match").add_searches(corpus, corpus.queries, lambda *_: ({}, None))

    measurement = measure_class(cluster, corpus, tier, searches)

    assert measurement.missing_best_share < MAX_MISSING_BEST_SHARE
    check_promise(measurement.recall >= MIN_RECALL, f"recall={measurement.recall}")
