"""An exact `accuracy` equals brute force, as does every first hit that is reported as proved."""

import itertools
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from bench.recall.corpus import normalize_vectors
from bench.recall.shapes import make_backgrounds, sample_directions
from bench.recall.suite import import_rows, wait_until_indexed
from tests.harness.gateway import Gateway
from tests.harness.images import get_hit_ids
from tests.harness.polling import wait_until

COLD_COUNT = 80_000
STORED_COUNT = 160_000  # The rest are uploaded during the searches.
ROW_COUNT = 170_000
MERCHANT_COUNT = 50
SUSPENDED_MERCHANT_ID = 3
NEVER = np.iinfo(np.int64).max
# Each of two compared scores has the error of a stored vector.
SCORE_TOLERANCE = 2e-4


class Catalog:
    """Row i has image ID i, and is visible at the positions in [added_at[i], removed_at[i])."""

    def __init__(self, random):
        self.corpus = make_backgrounds(random, ROW_COUNT)
        self.corpus.merchant_ids = self.corpus.product_ids % np.uint64(MERCHANT_COUNT)
        self.corpus.category_ids = self.corpus.product_ids % np.uint64(7)
        # A calibrated search does not expect these outliers.
        self.outlier_rows = random.choice(ROW_COUNT, 300, replace=False)
        self.corpus.vectors[self.outlier_rows] = sample_directions(random, 300)
        self.added_at = np.where(np.arange(ROW_COUNT) < STORED_COUNT, 0, NEVER)
        self.removed_at = np.where(self.corpus.merchant_ids == SUSPENDED_MERCHANT_ID, 0, NEVER)

    def upload_rows(self, gateway, rows):
        images = [
            {
                "image_id": row,
                "product_id": int(self.corpus.product_ids[row]),
                "merchant_id": int(self.corpus.merchant_ids[row]),
                "category_id": int(self.corpus.category_ids[row]),
                "vector": self.corpus.vectors[row].tolist(),
            }
            for row in rows
        ]
        position = wait_until(lambda: gateway.upload_images(images), "an upload")
        self.added_at[rows] = np.minimum(self.added_at[rows], position)
        return position

    def delete_rows(self, gateway, rows):
        position = wait_until(lambda: gateway.delete_images(rows.tolist()), "a deletion")
        self.removed_at[rows] = np.minimum(self.removed_at[rows], position)

    def compute_scores(self, request, position):
        """Return the score of each row, or -inf for one that the request excludes."""
        corpus = self.corpus
        is_included = (self.added_at <= position) & (position < self.removed_at)
        if request.get("tiers") == "hot":
            is_included[:COLD_COUNT] = False
        if "merchant_ids" in request:
            is_included &= np.isin(corpus.merchant_ids, request["merchant_ids"])
        if "category_ids" in request:
            is_included &= np.isin(corpus.category_ids, request["category_ids"])
        is_included &= ~np.isin(corpus.product_ids, request.get("exclude_product_ids", []))
        scores = corpus.vectors @ np.array(request["vector"], np.float32)
        return np.where(is_included, scores, -np.inf)

    def select_scores(self, request, scores):
        """Return the scores of the exact answer."""
        selected_rows, merchant_counts = {}, Counter()
        for row in np.argsort(-scores):
            if len(selected_rows) == request.get("limit", 10) or scores[row] == -np.inf:
                break
            key = row if request.get("group_by") == "none" else self.corpus.product_ids[row]
            merchant_id = self.corpus.merchant_ids[row]
            is_capped = merchant_counts[merchant_id] == request.get("max_per_merchant")
            if key not in selected_rows and not is_capped:
                selected_rows[key] = row
                merchant_counts[merchant_id] += 1
        return scores[list(selected_rows.values())]

    def check_answer(self, request, answer):
        scores = self.compute_scores(request, int(answer["coverage"]["as_of_position"]))
        expected = self.select_scores(request, scores)
        found = scores[get_hit_ids(answer)]
        assert len(found) == len(expected), request
        assert answer["stats"]["is_first_hit_exact"] or request["accuracy"] == "calibrated"
        proved_count = 100 if request["accuracy"] == "exact" else 1
        if answer["stats"]["is_first_hit_exact"]:
            assert np.all(found[:proved_count] >= expected[:proved_count] - SCORE_TOLERANCE), (
                request
            )

    def make_requests(self, random):
        """Yield every combination of accuracy, options and kind of query."""
        vectors = self.corpus.vectors
        for accuracy, options, kind in itertools.product(
            ("calibrated", "exact_first_hit", "exact"),
            (
                {},
                {"tiers": "hot"},
                {"limit": 100},
                {"limit": 1},
                {"group_by": "none"},
                {"merchant_ids": [1, SUSPENDED_MERCHANT_ID, 20]},
                {"category_ids": [2]},
                {"max_per_merchant": 1},
                {"exclude_product_ids": []},
            ),
            ("photo", "outlier", "random"),
        ):
            noise = sample_directions(random, 1)[0]
            vector = {
                "photo": random.choice(self.corpus.queries),
                "outlier": normalize_vectors(
                    vectors[random.choice(self.outlier_rows)] + 1.5 * noise
                ),
                "random": noise,
            }[kind]
            request = {"vector": vector.tolist(), "accuracy": accuracy} | options
            if "exclude_product_ids" in options:
                nearest_rows = np.argpartition(vectors @ vector, -30)[-30:]
                request["exclude_product_ids"] = self.corpus.product_ids[nearest_rows].tolist()
            yield request


@pytest.fixture(scope="module")
def catalog(module_cluster):
    catalog = Catalog(np.random.default_rng(1))
    gateway = module_cluster.gateway
    gateway.change_visibility(range(MERCHANT_COUNT), mode="public")
    import_rows(module_cluster, catalog.corpus, STORED_COUNT, 2)
    position = gateway.change_visibility([SUSPENDED_MERCHANT_ID], mode="suspended")
    gateway.count_images(position)
    last_cold_image = gateway.call_endpoint("GET", f"/v1/images/{COLD_COUNT - 1}")
    gateway.run_handoff(int(last_cold_image["log_position"]))
    wait_until_indexed(module_cluster, 1, "cold")
    return catalog


def search_completely(gateway, request):
    return gateway.search_until_complete(**request, timeout_ms=10_000)


def test_proofs_hold_while_images_are_uploaded_and_deleted(module_cluster, catalog):
    requests = list(catalog.make_requests(np.random.default_rng(2)))
    query_vectors = np.array([request["vector"] for request in requests], np.float32)
    nearest_rows = np.argmax(catalog.corpus.vectors[:STORED_COUNT] @ query_vectors.T, axis=0)

    def write_rows():
        gateway = module_cluster.gateways[1]
        catalog.delete_rows(gateway, np.unique(nearest_rows[::2]))
        for start in range(STORED_COUNT, ROW_COUNT, 100):
            catalog.upload_rows(gateway, list(range(start, start + 100)))
            catalog.delete_rows(gateway, np.arange(start % 997, start, 9973))

    with ThreadPoolExecutor() as executor:
        writes = executor.submit(write_rows)
        answers = [search_completely(module_cluster.gateway, request) for request in requests]
        writes.result()

    for request, answer in zip(requests, answers, strict=True):
        catalog.check_answer(request, answer)


def test_new_uploads_are_proved_at_once(module_cluster, catalog):
    gateway = module_cluster.gateway
    for row in catalog.outlier_rows[catalog.outlier_rows >= COLD_COUNT][:10].tolist():
        if catalog.removed_at[row] != NEVER:
            continue
        position = catalog.upload_rows(gateway, [row])
        request = {"vector": catalog.corpus.vectors[row].tolist(), "accuracy": "exact"}
        answer = search_completely(gateway, request | {"min_log_position": position})
        assert get_hit_ids(answer)[0] == row
        catalog.check_answer(request, answer)


def test_empty_answer_above_min_score_is_proved(module_cluster, catalog):
    vector = sample_directions(np.random.default_rng(3), 1)[0].tolist()
    request = {"vector": vector, "min_score": 0.9, "accuracy": "exact_first_hit"}
    answer = search_completely(module_cluster.gateway, request)
    assert answer["hits"] == []
    assert answer["stats"]["is_first_hit_exact"]


def test_unfinished_proof_is_partial(module_cluster, catalog):
    random = np.random.default_rng(4)
    timeouts_ms = itertools.cycle(range(2, 40))

    def is_partial():
        vector = sample_directions(random, 1)[0].tolist()
        request = {"vector": vector, "accuracy": "exact", "limit": 100}
        answer = module_cluster.gateway.search_vector(**request, timeout_ms=next(timeouts_ms))
        assert answer["stats"]["is_first_hit_exact"] != answer["partial"]
        if not answer["partial"]:
            catalog.check_answer(request, answer)
        return answer["partial"] and answer["hits"]

    wait_until(is_partial, "a partial answer with hits", interval_s=0.005)


def test_key_without_the_read_scope_does_not_learn_of_a_proof(module_cluster, catalog):
    body = {"name": "buyers", "scopes": ["search"]}
    key = module_cluster.gateway.call_endpoint("POST", "/v1/admin/keys", body)["key"]
    request = {"vector": catalog.corpus.queries[0].tolist(), "accuracy": "exact"}
    answer = search_completely(Gateway(module_cluster.gateway.url, key), request)
    assert len(answer["hits"]) == 10
    assert answer["stats"]["is_first_hit_exact"] is False
