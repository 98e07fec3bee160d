"""A log replica that is silent, or was never started, does not block a restart of the others."""

import json
import subprocess

import pytest

from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.served_cluster import ServedCluster
from tests.harness.transport import ApiError
from tests.integration.scenarios import assert_found, fill_tiers

IMAGES = make_images(range(200))


def get_votes(cluster):
    """Return whether each log replica votes, by name."""
    members = json.loads(cluster.run_cli("status", "--json"))["cluster"]["members"]
    return {member["name"]: member.get("is_voter", False) for member in members}


def restart_running_replicas(cluster):
    names = [name for name in cluster.get_node_names("log") if cluster.nodes[name].pid]
    cluster.restart_nodes(*names)
    cluster.wait_until_ready()


def make_add_arguments(cluster):
    address, _ = cluster.provision_node("log-9", "log")
    return ["node", "add", "log-9", "--role=log", f"--address={address}"]


def test_timed_out_addition_leaves_no_member(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    with pytest.raises(RuntimeError, match="timed out"):
        cluster.run_cli(*make_add_arguments(cluster), "--timeout=3")
    assert "log-9" not in get_votes(cluster)
    restart_running_replicas(cluster)


def test_killed_addition_blocks_no_restart_and_leaves_no_member(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    command = [cluster.binary, *make_add_arguments(cluster), "--config", cluster.config_path]
    with subprocess.Popen(command) as process:
        try:
            wait_until(lambda: "log-9" in get_votes(cluster), "the standby")
        finally:
            process.kill()
    restart_running_replicas(cluster)
    wait_until(lambda: "log-9" not in get_votes(cluster), "the end of the addition")


def test_four_of_five_replicas_restart_and_readmit_the_fifth(start_cluster):
    cluster = start_cluster({"log.voter_timeout_s": 3}, ServedCluster, log=5)
    cluster.kill_nodes("log-4")
    wait_until(lambda: not get_votes(cluster)["log-4"], "the demotion")
    fill_tiers(cluster, IMAGES[:100], IMAGES[100:])
    cluster.restart_nodes("log-0", erase_disk=True)
    restart_running_replicas(cluster)
    assert_found(cluster.gateway, IMAGES[::10])

    cluster.start_nodes("log-4")
    wait_until(lambda: all(get_votes(cluster).values()), "the readmission")
    cluster.gateway.delete_images([0])
    cluster.kill_nodes("log-0", "log-1")
    cluster.wait_until_ready()
    assert_found(cluster.gateway, IMAGES[1::10])


def test_waiting_log_reports_the_silent_member_and_the_cause(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    cluster.kill_nodes("log-2")
    cluster.get_log_path("log-1").write_text("")
    cluster.restart_nodes("log-1")
    expected_line = f"cannot reach address={cluster.nodes['log-2'].address}: Connection refused"
    wait_until(lambda: expected_line in cluster.get_log_path("log-1").read_text(), "the log line")

    def get_status_error():
        with pytest.raises(ApiError) as error:
            cluster.gateway.call_endpoint("GET", "/v1/status")
        return str(error.value)

    wait_until(lambda: "recovery waits for log-2" in get_status_error(), "the status error")
