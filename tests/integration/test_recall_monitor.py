"""`kestrel recall` and the metric kestrel_search_recall."""

import json
import subprocess
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from bench.recall.exact import compute_scores, find_nearest_products
from bench.recall.shapes import SHAPES
from bench.recall.suite import import_rows, wait_until_indexed
from tests.harness.images import make_images, make_vector
from tests.harness.polling import wait_until
from tests.integration.test_metrics import scrape_metrics

QUERY_COUNT = 250
PARTITION_COUNT = 2
# A smaller cold segment is always scanned exhaustively.
ROW_COUNT = 80_000
UNPACED = ("--cpu-percent", 100, "--timeout-s", 200)


def run_recall(cluster, *options):
    return json.loads(cluster.run_cli("recall", "--json", *options))


def collect_samples(cluster, tiers, min_count):
    """Measure for twice as long until each of `tiers` has `min_count` samples."""
    for timeout_s in (2, 4, 8, 16, 32, 64):
        report = run_recall(cluster, "--cpu-percent", 100, "--timeout-s", timeout_s)
        if all(report[tier]["sample_count"] >= min_count for tier in tiers):
            return report
    pytest.fail(f"fewer than {min_count} samples: {report}")


def load_shape(cluster, shape):
    corpus = SHAPES[shape](np.random.default_rng(1), ROW_COUNT)
    cluster.gateway.change_visibility(np.unique(corpus.merchant_ids).tolist(), mode="public")
    import_rows(cluster, corpus, ROW_COUNT, PARTITION_COUNT)
    wait_until_indexed(cluster, PARTITION_COUNT, "hot")
    return corpus


def hand_off_all_rows(cluster):
    cluster.gateway.run_handoff(int(cluster.gateway.get_status()["commit_position"]))
    cluster.gateway.wait_for_builds()


def measure_exact_recall(cluster, corpus):
    """Return the recall and the best-match miss rate. Buyer 9 does not see the odd merchants."""
    queries = corpus.queries[:QUERY_COUNT]
    samples = []
    for index, scores in enumerate(compute_scores(corpus, queries)):
        buyer_id = 9 if index % 3 == 0 else 1
        if buyer_id == 9:
            scores[corpus.merchant_ids % 2 == 1] = -np.inf
        answer = cluster.gateways[index % 2].search_until_complete(
            queries[index].tolist(), buyer={"id": buyer_id}, timeout_ms=3000
        )
        product_ids = np.array([int(hit["product_id"]) for hit in answer["hits"]], np.uint64)
        truth = find_nearest_products(corpus, scores, 10)
        samples.append((truth.compute_recall(product_ids), truth.lacks_best_match(product_ids)))
    return np.mean(samples, axis=0)


@pytest.mark.parametrize("tier", ["hot", "cold"])
@pytest.mark.parametrize(
    ("shape", "effort", "max_recall"), [("isotropic", 0.05, 0.9), ("long-tail", 1, 1)]
)
def test_agrees_with_exact_search(start_cluster, shape, effort, max_recall, tier):
    cluster = start_cluster({"search.effort": effort, "recall.cpu_percent": 0})
    corpus = load_shape(cluster, shape)
    if tier == "cold":
        hand_off_all_rows(cluster)
    odd_merchant_ids = np.unique(corpus.merchant_ids[corpus.merchant_ids % 2 == 1]).tolist()
    position = cluster.gateway.change_visibility(odd_merchant_ids, block_buyers=[9])
    for gateway in cluster.gateways:
        gateway.count_images(position)

    stored = collect_samples(cluster, [tier], 30)[tier]
    expected, expected_miss_rate = measure_exact_recall(cluster, corpus)
    report = run_recall(cluster, *UNPACED)

    assert expected <= max_recall
    assert report[tier]["recall"] == pytest.approx(expected, abs=0.01)
    assert report[tier]["best_match_miss_rate"] == pytest.approx(expected_miss_rate, abs=0.01)
    assert report[tier]["sample_count"] == report[tier]["query_sample_count"] > 0.9 * QUERY_COUNT
    assert report["hot" if tier == "cold" else "cold"]["recall"] is None
    assert stored["query_sample_count"] == 0
    assert effort < 1 or not stored["is_best_match_miss_rate_high"]
    assert stored["recall"] <= max_recall


def test_metric_falls_with_recall(start_cluster):
    cluster = start_cluster({"search.effort": 0.05, "recall.cpu_percent": 20})
    corpus = load_shape(cluster, "isotropic")
    for index, query in enumerate(corpus.queries[:QUERY_COUNT]):
        cluster.gateways[index % 2].search_until_complete(query.tolist())
    wait_until(
        lambda: (
            cluster.gateway.get_status()["tiers"]["hot"].get("recall_query_sample_count", 0) >= 40
        ),
        "40 sampled queries",
    )
    for gateway in cluster.gateways:
        metrics = scrape_metrics(gateway)
        assert 0 < metrics['search_recall{tier="hot"}'] < 0.9
        assert 0 <= metrics['search_best_match_miss_ratio{tier="hot"}'] < 0.9
        assert 'search_recall{tier="cold"}' not in metrics


def test_writes_handoffs_and_failed_replicas_cause_no_false_miss(start_cluster):
    """Searches of so few images are exact. A scan of another state would differ from them."""
    cluster = start_cluster({"search.effort": 100, "recall.cpu_percent": 0})
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="approved_only")
    gateway.run_handoff(gateway.upload_images(make_images(range(100))))
    gateway.upload_images(make_images(range(100, 200)))
    cluster.kill_nodes("hot-0")
    (cluster.directory / "admin.key").unlink()
    next_id = 200
    with ThreadPoolExecutor() as executor:
        measurement = executor.submit(collect_samples, cluster, ["hot", "cold"], 100)
        while not measurement.done():
            position = gateway.upload_images(make_images(range(next_id, next_id + 40)))
            gateway.delete_images(range(next_id - 20, next_id))
            if next_id == 400:
                gateway.request_handoff(position)
            next_id += 40
    for report in measurement.result().values():
        assert report["recall"] == 1
        assert report["best_match_miss_rate"] == 0


def test_tier_without_a_replica_is_an_error(start_cluster):
    cluster = start_cluster({"recall.cpu_percent": 0})
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    gateway.run_handoff(gateway.upload_images(make_images(range(50))))
    gateway.search_until_complete(make_vector(1))
    cluster.kill_nodes("cold-0", "cold-1")
    command = [cluster.binary, "recall", "--timeout-s=5", "--config", cluster.config_path]
    result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert "samples of the cold tier failed" in result.stderr
    assert "hot and 0 cold samples, at most" in result.stderr  # The progress.
