"""`kestrel status` and `kestrel node wait` tell when a restarted node serves again."""

import json
import signal

import pytest

from tests.checker.assertions import assert_promises
from tests.harness.images import make_images
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import fill_tiers
from tests.integration.test_membership import FULLY_AVAILABLE

IMAGES = make_images(range(2000))


def is_shown_ready(cluster, name):
    nodes = json.loads(cluster.run_cli("status", "--json"))["cluster"]["nodes"]
    return next(node["is_ready"] for node in nodes if node["name"] == name)


def test_rolling_restart_keeps_every_search_complete(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    fill_tiers(cluster, IMAGES[:1000], IMAGES[1000:])
    with assert_promises(cluster, FULLY_AVAILABLE, is_only_writer=False):
        for role in ("hot", "cold", "log", "builder", "controller"):
            for name in cluster.get_node_names(role):
                cluster.kill_nodes(name, signal_number=signal.SIGTERM)
                assert not is_shown_ready(cluster, name)
                cluster.start_nodes(name)
                cluster.run_cli("node", "wait", name)
                assert is_shown_ready(cluster, name)


def test_wait_fails_with_the_condition_that_is_not_met(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    fill_tiers(cluster, IMAGES[:100], IMAGES[100:200])

    def assert_timeout(reason, *arguments, timeout_s=2):
        with pytest.raises(RuntimeError, match=reason):
            cluster.run_cli("node", "wait", *arguments, f"--timeout={timeout_s}")

    with pytest.raises(RuntimeError, match="hot-7"):
        cluster.run_cli("node", "wait", "hot-7")
    incarnation = cluster.run_cli("node", "wait", "hot-0").strip()
    assert_timeout("hot-0 still runs the process", "hot-0", "--replaces", incarnation)
    cluster.restart_nodes("hot-0")
    assert (
        cluster.run_cli("node", "wait", "hot-0", "--replaces", incarnation).strip() != incarnation
    )

    # A paused process keeps its connection, and its last heartbeat says that it is ready.
    cluster.pause_nodes("hot-1")
    assert_timeout("hot-1 has sent no new heartbeat", "hot-0", "hot-1")
    cluster.resume_nodes("hot-1")

    cluster.run_cli("node", "drain", "log-2")
    assert_timeout("log-2", "log-2")
    cluster.run_cli("node", "drain", "--cancel", "log-2")
    cluster.run_cli("node", "wait", "log-2")

    store_directory = cluster.directory / "store"
    unmounted_directory = store_directory.rename(cluster.directory / "unmounted")
    cluster.kill_nodes("cold-1")  # Otherwise cold-0 copies the partition from this peer.
    cluster.restart_nodes("cold-0", erase_disk=True)
    assert_timeout("cold-0 has 1 partitions to load", "cold-0", timeout_s=4)
    unmounted_directory.rename(store_directory)
    cluster.run_cli("node", "wait", "cold-0")
