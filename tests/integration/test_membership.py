"""Nodes are added, drained, replaced, repaired and restarted while clients keep working."""

import json
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.checker.assertions import assert_promises
from tests.checker.handoffs import request_handoffs
from tests.checker.report import Bounds
from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.processes import KESTREL_BINARY, run_command
from tests.harness.served_cluster import DEFAULT_NODE_COUNTS, ServedCluster
from tests.integration.scenarios import assert_found, fill_tiers

IMAGES = make_images(range(4000))
FULLY_AVAILABLE = Bounds(partial_fraction=0.001, failed_search_fraction=0)


def join_node(cluster, name, role, *command):
    """Run `kestrel node COMMAND`, and start the node once the command has configured it."""
    address, _ = cluster.provision_node(name, role)
    with ThreadPoolExecutor() as executor:
        result = executor.submit(cluster.run_cli, "node", *command, "--address", address)
        wait_until(
            lambda: result.done() or name in cluster.config_path.read_text(), "configuration"
        )
        cluster.start_nodes(name)
        result.result()


def remove_process(cluster, name):
    cluster.kill_nodes(name)
    cluster.wait_until_ready()


def count_segments(cluster, name):
    nodes = cluster.gateway.get_status()["nodes"]
    return sum(node["segments"] for node in nodes if node["name"] == name)


@pytest.mark.parametrize("role", ["log", "hot", "cold", "controller", "builder"])
def test_every_node_of_a_role_is_replaced(start_cluster, role):
    cluster = start_cluster(cluster_type=ServedCluster)
    gateway = cluster.gateway
    with assert_promises(cluster, FULLY_AVAILABLE):
        gateway.run_handoff(gateway.delete_images([1]))
        for name in cluster.get_node_names(role):
            join_node(cluster, f"new-{name}", role, "replace", name, f"new-{name}")
            remove_process(cluster, name)
        gateway.run_handoff(gateway.delete_images([1]))
    counts = gateway.count_images()
    cluster.restart_nodes(*(node.name for node in cluster.nodes.values() if node.pid))
    assert gateway.count_images() == counts


def test_sole_log_replica_is_replaced(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster, log=1)
    gateway = cluster.gateway
    position = fill_tiers(cluster, [], IMAGES[:100])
    old_config = cluster.config_path.read_text()
    join_node(cluster, "new-log", "log", "replace", "log-0", "new-log")
    cluster.kill_nodes("log-0")
    # The running nodes of other machines have not received the new file.
    new_config = cluster.config_path.read_text()
    cluster.config_path.write_text(old_config)
    assert gateway.delete_images([0]) > position
    assert_found(gateway, IMAGES[1:100], position)
    cluster.config_path.write_text(new_config)
    cluster.wait_until_ready()
    cluster.restart_nodes(*(node.name for node in cluster.nodes.values() if node.pid))
    cluster.wait_until_ready()
    assert gateway.count_images() == (99, 0)
    assert gateway.get_log_leader() == "new-log"


@pytest.mark.parametrize("is_leader", [False, True])
@pytest.mark.parametrize("dies_during_command", [False, True])
def test_replacement_of_a_dead_log_replica_may_restart_once_it_votes(
    start_cluster, is_leader, dies_during_command
):
    cluster = start_cluster(cluster_type=ServedCluster)
    gateway = cluster.gateway
    leader = gateway.get_log_leader()
    old_name = next(name for name in cluster.get_node_names("log") if (name == leader) == is_leader)
    position = gateway.delete_images([1])
    if not dies_during_command:
        cluster.kill_nodes(old_name)
    address, _ = cluster.provision_node("new-log", "log")
    arguments = ("node", "replace", old_name, "new-log", "--address", address)

    def get_votes():
        status = wait_until(lambda: json.loads(cluster.run_cli("status", "--json")), "status")
        members = status.get("cluster", {}).get("members", ())
        return {member["name"]: member.get("is_voter", False) for member in members}

    # The command ends while it waits for the replica, whose addition the log then completes.
    with subprocess.Popen(
        [cluster.binary, *arguments, "--config", cluster.config_path],
        stderr=subprocess.PIPE,
        text=True,
    ) as command:
        try:
            assert any("caught up and votes" in line for line in command.stderr)
            wait_until(lambda: "new-log" in get_votes(), "the addition of new-log")
            if dies_during_command:
                cluster.kill_nodes(old_name)
                wait_until(lambda: len(get_votes()) == 3, f"the removal of {old_name}")
        finally:
            command.kill()
    cluster.start_nodes("new-log")
    wait_until(lambda: get_votes().get("new-log"), "the vote of new-log")
    cluster.restart_nodes("new-log")
    assert wait_until(lambda: gateway.delete_images([2]), "a write") > position
    cluster.run_cli(*arguments)
    assert get_votes() == dict.fromkeys(set(cluster.get_node_names("log")) - {old_name}, True)


def test_replacement_gateway_serves_the_catalog(start_cluster):
    cluster = start_cluster({"gateway.drain_s": 0}, ServedCluster)
    fill_tiers(cluster, IMAGES[:100], IMAGES[100:200])
    join_node(cluster, "new-gateway", "gateway", "replace", "gateway-1", "new-gateway")
    removed_gateway = cluster.gateways[1]
    wait_until(
        lambda: (
            removed_gateway.send_request("POST", "/v1/count", {}).error
            == (503, "visibility_unconfirmed")
        ),
        "revocation of the old gateway",
    )
    assert not removed_gateway.is_ready()
    for path, body in (("/v1/images/delete", {"image_ids": [0]}), ("/v1/admin/rebuild", {})):
        assert removed_gateway.send_request("POST", path, body).error == (503, "log_unavailable")
    remove_process(cluster, "gateway-1")
    assert_found(cluster.gateways[-1], IMAGES[:200:10])


def test_log_grown_to_five_replicas_tolerates_two_failures(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    with assert_promises(cluster, FULLY_AVAILABLE):
        for name in ("log-3", "log-4"):
            join_node(cluster, name, "log", "add", name, "--role=log")
        cluster.wait_until_ready()
        cluster.kill_nodes("log-0", "log-1")


@pytest.mark.parametrize("role", ["hot", "cold"])
def test_partitions_move_to_an_added_node_and_off_a_drained_one(start_cluster, role):
    cluster = start_cluster({"partition.max_rows": 500}, ServedCluster)
    fill_tiers(cluster, IMAGES[:2000], IMAGES[2000:])
    with assert_promises(cluster, FULLY_AVAILABLE, is_only_writer=False):
        join_node(cluster, "added", role, "add", "added", f"--role={role}")
        wait_until(lambda: count_segments(cluster, "added"), "rebalancing")
        cluster.run_cli("node", "drain", f"{role}-0")
        wait_until(lambda: not count_segments(cluster, f"{role}-0"), "empty drained node")
        cluster.kill_nodes(f"{role}-0", f"{role}-1")
    assert_found(cluster.gateway, IMAGES[::50])


def test_move_to_a_slow_node_keeps_a_ready_copy_through_controller_restarts(start_cluster):
    cluster = start_cluster({"partition.replicas": 1, "controller.gc_delay_s": 1})
    with assert_promises(cluster, FULLY_AVAILABLE) as run, ThreadPoolExecutor() as executor:
        cluster.gateway.run_handoff(cluster.gateway.delete_images([1]))
        target, source = sorted(
            ("cold-0", "cold-1"), key=lambda name: count_segments(cluster, name)
        )
        cluster.pause_nodes(target)
        drain = executor.submit(cluster.run_cli, "node", "drain", source, timeout_s=60)
        run.wait_for_writes()
        cluster.restart_nodes(*cluster.get_node_names("controller"))
        run.wait_for_writes(200)
        cluster.resume_nodes(target)
        drain.result()
        wait_until(lambda: not count_segments(cluster, source), "empty drained node")
        cluster.kill_nodes(source)


@pytest.mark.parametrize("role", ["hot", "cold"])
def test_partitions_of_a_dead_node_are_replicated_again(start_cluster, role):
    settings = {"partition.max_rows": 500, "controller.node_timeout_s": 3}
    cluster = start_cluster(settings, **{role: 3})
    fill_tiers(cluster, IMAGES[:2000], IMAGES[2000:])
    cluster.kill_nodes(f"{role}-0")

    def is_repaired():
        status = cluster.gateway.get_status()
        nodes = {node["name"]: node for node in status["nodes"]}
        is_timed_out = nodes[f"{role}-0"]["heartbeat_age_ms"] > 10_000
        return is_timed_out and status["tiers"][role]["missing_replicas"] == 0

    wait_until(is_repaired, "two replicas of every partition")
    cluster.kill_nodes(f"{role}-1", *cluster.get_node_names("controller"))
    assert cluster.gateway.count_images() == (2000, 2000)


def test_rolling_restart_loses_no_write_and_gives_no_wrong_answer(start_cluster):
    cluster = start_cluster({"gateway.drain_s": 0})
    with (
        assert_promises(cluster, Bounds(partial_fraction=0.001)) as run,
        request_handoffs(cluster.gateways, 1),
    ):
        for role in DEFAULT_NODE_COUNTS:
            for name in cluster.get_node_names(role):
                cluster.kill_nodes(name, signal_number=signal.SIGTERM)
                cluster.start_nodes(name)
                cluster.wait_until_ready()
                run.wait_for_writes(20)


def test_name_of_a_search_machine_stands_for_both_of_its_nodes(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    fill_tiers(cluster, IMAGES[:100], IMAGES[100:200])

    def join_pair(name, *command):
        address, _ = cluster.provision_node(f"{name}-hot", "hot")
        cluster.provision_node(f"{name}-cold", "cold")
        arguments = [cluster.binary, "node", *command, "--address", address]
        arguments += ["--config", cluster.config_path]
        with ThreadPoolExecutor() as executor:
            result = executor.submit(
                subprocess.run, arguments, capture_output=True, text=True, timeout=300
            )
            wait_until(
                lambda: result.done() or f"{name}-cold" in cluster.config_path.read_text(),
                "configuration",
            )
            cluster.start_nodes(f"{name}-hot", f"{name}-cold")
            process = result.result()
        assert process.returncode == 0, process.stderr
        assert process.stderr.count("kestrel serve") == 2
        assert len(cluster.run_cli("node", "wait", name).split()) == 2

    join_pair("first", "add", "first", "--role=search")
    join_pair("second", "replace", "first", "second")
    assert "first-" not in cluster.config_path.read_text()

    cluster.run_cli("node", "drain", "cold-0")
    with pytest.raises(RuntimeError, match="without second-cold"):
        cluster.run_cli("node", "remove", "second")
    assert "draining" not in cluster.run_cli("status").split("second-hot")[1].splitlines()[0]
    cluster.run_cli("node", "drain", "--cancel", "cold-0")
    cluster.run_cli("node", "remove", "second")
    assert "second-" not in cluster.config_path.read_text()
    assert cluster.gateway.count_images() == (100, 100)


def test_init_lists_the_credentials_file_among_the_files_to_copy(tmp_path):
    output = run_command(
        KESTREL_BINARY,
        "init",
        f"--directory={tmp_path}",
        "--node=log-0=log@127.0.0.1:1",
        "--set=store.url=https://127.0.0.1:1/bucket",
        "--set=store.credentials_file=s3.key",
    )
    assert "Copy cluster.toml, s3.key (not for gateways), tls/ca.crt and tls/NODE.*" in output
