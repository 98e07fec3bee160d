"""Valid requests keep search nodes within node.memory_mb."""

from concurrent.futures import ThreadPoolExecutor
from functools import partial

import numpy as np

from tests.harness.gateway import DEFAULT_BUYER
from tests.harness.polling import wait_until
from tests.integration.test_resource_limits import read_peak_memory_mb


def wait_for_count(gateway, position=0):
    body = {"min_log_position": position}
    wait_until(lambda: not gateway.call_endpoint("POST", "/v1/count", body)["partial"], "a count")


def test_concurrent_lists_of_a_large_merchant_fit_a_cold_node(start_cluster, tmp_path):
    limit_mb, image_count = 96, 300_000
    settings = {"cold:node.memory_mb": limit_mb, "cold:node.threads": 4, "partition.replicas": 1}
    cluster = start_cluster(settings, cold=1)
    vector_path, csv_path = tmp_path / "vectors.npy", tmp_path / "ids.csv"
    np.save(vector_path, np.float16(np.random.default_rng(0).normal(size=(image_count, 64))))
    rows = "".join(f"{index},{index},1,2020-01-01T00:00Z\n" for index in range(image_count))
    csv_path.write_text("image_id,product_id,merchant_id,uploaded_at\n" + rows)
    cluster.run_cli("import", "--vectors", vector_path, "--csv", csv_path, "--merchant-mode=public")
    wait_for_count(cluster.gateway)
    assert read_peak_memory_mb(cluster.nodes["cold-0"]) < limit_mb
    with ThreadPoolExecutor(100) as executor:
        paths = ["/v1/merchants/1/images"] * 600
        list(executor.map(lambda path: cluster.gateway.send_request("GET", path), paths))
        # A proof keeps many candidates.
        search = {"vector": [1] * 64, "buyer": DEFAULT_BUYER, "limit": 100, "accuracy": "exact"}
        searches = [search | {"timeout_ms": 2000}] * 200
        list(executor.map(partial(cluster.gateway.send_request, "POST", "/v1/search"), searches))
    peak_mb = read_peak_memory_mb(cluster.nodes["cold-0"])
    assert peak_mb <= limit_mb, f"{peak_mb=} exceeds {limit_mb=}"


def test_repeated_rule_replacements_fit_a_search_node(start_cluster):
    limit_mb = 170
    cluster = start_cluster({"cold:node.memory_mb": limit_mb, "cold:node.threads": 2})

    def replace_buyers(first_id):
        body = {"mode": "public", "blocked_buyers": list(range(first_id, first_id + 800_000))}
        path = "/v1/merchants/1/visibility"
        reply = wait_until(lambda: cluster.gateway.call_endpoint("PUT", path, body), "a write")
        return reply["log_position"]

    wait_for_count(cluster.gateway, replace_buyers(0))
    assert read_peak_memory_mb(cluster.nodes["cold-0"]) < limit_mb
    for index in range(1, 30):
        replace_buyers(index % 2 * 1_000_000)
        peak_mb = read_peak_memory_mb(cluster.nodes["cold-0"])
        assert peak_mb <= limit_mb, f"{peak_mb=} exceeds {limit_mb=} after {index} writes"
