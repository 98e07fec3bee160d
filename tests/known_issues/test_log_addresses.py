"""Nodes that know only outdated addresses of the log."""

import time

from tests.harness.served_cluster import ServedCluster
from tests.harness.transport import ApiError
from tests.integration.test_membership import join_node
from tests.known_issues.expectation import check_promise, known_issue


def accepts_write(gateway):
    try:
        gateway.call_endpoint("POST", "/v1/images/delete", {"image_ids": [1]})
    except ApiError:
        return False
    return True


@known_issue(reason="a running node does not read cluster.toml again")
def test_node_finds_the_log_after_it_missed_the_replacement_of_every_replica(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    cluster.pause_nodes("gateway-1")
    for name in cluster.get_node_names("log"):
        join_node(cluster, f"new-{name}", "log", "replace", name, f"new-{name}")
        cluster.kill_nodes(name)
    cluster.resume_nodes("gateway-1")
    time.sleep(4)  # Exceeds the interval at which a node refreshes the members.
    check_promise(accepts_write(cluster.gateways[1]), "running nodes learn of the new replicas")
