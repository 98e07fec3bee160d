"""Nodes that know only outdated addresses of the log."""

import time

from tests.harness.served_cluster import ServedCluster
from tests.integration.test_membership import join_node


def test_node_finds_the_log_after_it_missed_the_replacement_of_every_replica(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    cluster.pause_nodes("gateway-1")
    for name in cluster.get_node_names("log"):
        join_node(cluster, f"new-{name}", "log", "replace", name, f"new-{name}")
        cluster.kill_nodes(name)
    position = cluster.gateways[0].delete_images([1])
    cluster.resume_nodes("gateway-1")
    time.sleep(4)
    assert cluster.gateways[1].delete_images([2]) > position
    cluster.run_cli("node", "wait", "gateway-1", "--timeout=20")
