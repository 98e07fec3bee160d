"""Concurrent long graph walks keep a hot node within node.memory_mb."""

import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from tests.integration.test_resource_limits import read_peak_memory_mb
from tests.integration.test_search_node_memory import wait_for_count


def test_searches_among_delisted_rows_fit_a_hot_node(start_cluster):
    limit_mb, image_count = 200, 130_000
    settings = {"hot:node.memory_mb": limit_mb, "hot:node.threads": 32, "partition.replicas": 1}
    cluster = start_cluster(settings, hot=1, cold=1)
    gateway = cluster.gateway
    generator = np.random.default_rng(0)
    gateway.change_visibility([1], mode="public")
    for first_id in range(0, image_count, 1000):
        vectors = enumerate(generator.integers(-99, 99, (1000, 64)).tolist(), first_id)
        gateway.load_images(
            [{"image_id": i, "product_id": i, "merchant_id": 1, "vector": v} for i, v in vectors]
        )
    position = gateway.load_items("/v1/products/delist", "product_ids", range(1000, image_count))
    wait_for_count(gateway, position)

    def search_vector(vector):
        body = {"vector": vector, "buyer": {"id": 1}, "limit": 100, "timeout_ms": 5000}
        gateway.send_request("POST", "/v1/search", body)

    with ThreadPoolExecutor(200) as executor:
        for _ in range(30):
            # The pause makes the searches concurrent, however fast the node is.
            cluster.pause_nodes("hot-0")
            replies = executor.map(search_vector, generator.normal(size=(200, 64)).tolist())
            time.sleep(0.1)
            cluster.resume_nodes("hot-0")
            list(replies)
            peak_mb = read_peak_memory_mb(cluster.nodes["hot-0"])
            assert peak_mb <= limit_mb
    assert len(gateway.search_until_complete([1] * 64, limit=100)["hits"]) == 100
