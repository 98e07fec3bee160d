"""The first hit of searches whose match is hard to reach."""

import numpy as np

from bench.recall.corpus import normalize_vectors
from bench.recall.shapes import make_one_photo, sample_directions
from bench.recall.suite import import_rows, wait_until_indexed


def test_small_limit_returns_a_prefix_of_the_default_answer(cluster):
    random = np.random.default_rng(1)
    corpus = make_one_photo(random, 40_000)
    cluster.gateway.change_visibility(np.unique(corpus.merchant_ids).tolist(), mode="public")
    import_rows(cluster, corpus, len(corpus.vectors), 2)
    wait_until_indexed(cluster, 2, "hot")
    queries = normalize_vectors(corpus.vectors[:300] + 0.6 * sample_directions(random, 300, 1.5))

    for index, query in enumerate(queries.tolist()):
        fields = {"timeout_ms": 3000} | ({"max_per_merchant": 1} if index % 3 == 2 else {})
        limit = 1 + index % 3
        expected = cluster.gateway.search_until_complete(query, **fields)["hits"][:limit]
        answer = cluster.gateway.search_until_complete(query, limit=limit, **fields)
        assert answer["hits"] == expected
