"""Under pytest, the nodes of a cluster do not share a scheduling autogroup with other tests."""

import os

import pytest

from tests.harness.local_cluster import LocalCluster
from tests.harness.served_cluster import ServedCluster


@pytest.mark.parametrize("cluster_type", [LocalCluster, ServedCluster])
def test_nodes_run_outside_the_session_of_pytest(start_cluster, cluster_type):
    cluster = start_cluster(cluster_type=cluster_type)
    assert os.getsid(0) not in {os.getsid(node.pid) for node in cluster.nodes.values()}
