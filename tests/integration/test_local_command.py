"""The process contract of `kestrel local`."""

import signal
from collections import Counter

from tests.harness.images import make_images
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until
from tests.harness.processes import is_process_running
from tests.harness.served_cluster import DEFAULT_NODE_COUNTS
from tests.integration.scenarios import assert_found, fill_tiers


class SupervisedCluster(LocalCluster):
    supervisor_options = ()


def test_sigterm_stops_every_node_and_the_directory_reopens(cluster):
    assert Counter(node.role for node in cluster.nodes.values()) == DEFAULT_NODE_COUNTS
    images = make_images(range(40))
    fill_tiers(cluster, images[:10], images[10:])
    cluster.supervisor.terminate()
    assert cluster.supervisor.wait(30) == 0
    assert not any(is_process_running(node.pid) for node in cluster.nodes.values())
    cluster.start_cluster()
    assert cluster.gateway.count_images() == (30, 10)
    assert_found(cluster.gateway, images)


def test_dead_nodes_are_restarted(start_cluster):
    cluster = start_cluster(cluster_type=SupervisedCluster)
    old_pids = {node.pid for node in cluster.nodes.values()}
    cluster.signal_nodes(signal.SIGKILL, *cluster.nodes)

    def has_new_processes():
        cluster.read_process_table()
        return all(node.pid and node.pid not in old_pids for node in cluster.nodes.values())

    wait_until(has_new_processes, "new process IDs in processes.json")
    cluster.wait_until_ready()


def test_cluster_wide_memory_setting_overrides_the_shares_of_roles(start_cluster):
    cluster = start_cluster({"hot:node.memory_mb": 900, "node.memory_mb": 700})
    for node in cluster.gateway.get_status()["nodes"]:
        assert node["memory_capacity_bytes"] == (900 if node["role"] == "hot" else 700) << 20
