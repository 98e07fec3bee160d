"""Partitions split without an operator as data grows and drifts, and recall holds."""

import pytest

from tests.harness.polling import wait_until
from tests.integration.recall import VectorSource, measure_recall
from tests.integration.scenarios import assert_found

MAX_ROWS = 4000
ROUND_ROWS = 8000


def wait_for_splits(gateway, tier, row_count):
    wait_until(
        lambda: gateway.get_status()["partitions"][tier] >= row_count / MAX_ROWS,
        f"enough {tier} partitions for {row_count} rows",
    )


@pytest.mark.parametrize("has_drift", [False, True], ids=["growth", "drift"])
def test_recall_and_counts_hold_while_an_empty_cluster_splits(start_cluster, has_drift):
    gateway = start_cluster({"partition.max_rows": MAX_ROWS}).gateway
    gateway.change_visibility([1], mode="public")
    sources = [VectorSource(seed) for seed in range(3)] if has_drift else [VectorSource(0)] * 3
    images = []

    def assert_search_quality(position, source):
        assert sum(gateway.count_images(position)) == len(images)
        assert_found(gateway, images[::200], position)
        queries = source.sample_vectors(200)
        assert measure_recall(gateway, images, queries, min_log_position=position) >= 0.95

    for source in sources:
        images += source.sample_images(range(len(images), len(images) + ROUND_ROWS))
        position = gateway.upload_images(images[-ROUND_ROWS:])
        assert_search_quality(position, source)
        wait_for_splits(gateway, "hot", len(images))
        assert_search_quality(position, source)

    gateway.run_handoff(position)
    wait_for_splits(gateway, "cold", len(images))
    for source in sources:
        assert_search_quality(position, source)
