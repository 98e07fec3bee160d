"""The harness signals no process that has received the ID of an exited node."""

import signal
import subprocess

import pytest

from tests.harness.cluster import Cluster, Node


@pytest.mark.parametrize("is_pid_reused", [False, True])
def test_node_is_identified_by_its_pid_and_start_time(tmp_path, is_pid_reused):
    cluster = Cluster(tmp_path)
    with subprocess.Popen(["sleep", "600"]) as process:
        try:
            node = cluster.nodes["hot-0"] = Node("hot-0", "hot", tmp_path, [], process.pid)
            assert node.start_ticks is not None
            node.start_ticks -= is_pid_reused
            assert cluster.get_exited_nodes() == ["hot-0"] * is_pid_reused
            cluster.kill_nodes("hot-0")
        finally:
            process.terminate()
    assert process.returncode == -(signal.SIGTERM if is_pid_reused else signal.SIGKILL)
