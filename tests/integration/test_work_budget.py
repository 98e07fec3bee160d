"""A search beyond its work budget completes on idle capacity, or returns the hits found so far."""

import itertools

import numpy as np
import pytest

from bench.recall.shapes import make_isotropic
from bench.recall.suite import import_rows, wait_until_indexed
from tests.harness.images import make_vector
from tests.harness.polling import wait_until
from tests.integration.scenarios import get_range_statuses

IMAGE_COUNT = 100_000
MERCHANT_COUNT = 90
# The merchants cannot fill the limit, so the search must find the best image of each.
EXPENSIVE_FIELDS = {"limit": 100, "max_per_merchant": 1}


@pytest.fixture(scope="module")
def gateway(module_cluster):
    """Every image is cold."""
    corpus = make_isotropic(np.random.default_rng(1), IMAGE_COUNT)
    corpus.merchant_ids %= np.uint64(MERCHANT_COUNT)
    gateway = module_cluster.gateway
    gateway.change_visibility(range(MERCHANT_COUNT), mode="public")
    import_rows(module_cluster, corpus, IMAGE_COUNT, 1)
    gateway.run_handoff(gateway.change_visibility([MERCHANT_COUNT], mode="public"))
    wait_until_indexed(module_cluster, 1, "cold")
    gateway.search_until_complete(make_vector(0))
    return gateway


def count_reads_over_allowance(gateway):
    nodes = gateway.get_status()["nodes"]
    return sum(node.get("metrics", {}).get("reads_over_allowance_total", 0) for node in nodes)


def test_expensive_search_completes_on_an_idle_cluster(gateway):
    initial_count = count_reads_over_allowance(gateway)
    for seed in range(10):
        answer = gateway.search_vector(make_vector(seed), **EXPENSIVE_FIELDS, timeout_ms=10_000)
        assert answer["coverage"]["full"]
        assert len(answer["hits"]) == MERCHANT_COUNT
    wait_until(
        lambda: count_reads_over_allowance(gateway) >= initial_count + 5,
        "5 reads beyond their allowance",
    )


def test_search_that_is_truncated_is_partial_and_keeps_its_hits(gateway):
    timeouts_ms = itertools.cycle(range(10, 200, 5))

    def find_truncated_answer():
        answer = gateway.search_vector(
            make_vector(1), **EXPENSIVE_FIELDS, timeout_ms=next(timeouts_ms)
        )
        is_truncated = answer["coverage"]["ranges"][0].get("reason") == "work_limit"
        has_cold_hit = any(hit["tier"] == "cold" for hit in answer["hits"])
        return answer if is_truncated and has_cold_hit else None

    answer = wait_until(find_truncated_answer, "cold hits with work_limit", interval_s=0.005)
    assert answer["partial"]
    assert get_range_statuses(answer)[0] == ("cold", "partial")
