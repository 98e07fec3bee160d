"""Operator commands stay safe with outdated files, concurrent runs and failed nodes."""

import fcntl
import json
import os
import shutil
import subprocess
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.processes import run_command
from tests.harness.rpc import UNAUTHENTICATED
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import fill_tiers
from tests.integration.test_certificates import call_node
from tests.integration.test_membership import join_node


@pytest.fixture
def cluster(start_cluster):
    return start_cluster({"controller.gc_delay_s": 1}, ServedCluster)


def add_node(cluster, name, role, config_path=None):
    address, _ = cluster.provision_node(f"unused-{len(cluster.nodes)}", "builder")
    options = [f"--role={role}", f"--address={address}", "--timeout=30"]
    config_path = config_path or cluster.config_path
    run_command(cluster.binary, "node", "add", name, *options, "--config", config_path)


def read_manifest(cluster):
    return json.loads(cluster.run_cli("status", "--json"))["manifest"]


def wait_for_revocation(cluster, tls_directory, name):
    node = cluster.nodes["log-0"]
    wait_until(lambda: call_node(node, tls_directory, name) == UNAUTHENTICATED, "a refusal", 15)


def test_outdated_operator_directory_revokes_the_current_certificates(cluster, tmp_path):
    tls_directory = cluster.directory / "tls"
    shutil.copytree(tls_directory, tmp_path / "outdated/tls")
    outdated_config = shutil.copy(cluster.config_path, tmp_path / "outdated")
    cluster.run_cli("node", "remove", "gateway-1")
    cluster.kill_nodes("gateway-1")
    add_node(cluster, "gateway-1", "gateway")
    run_command(cluster.binary, "node", "remove", "gateway-1", "--config", outdated_config)
    wait_for_revocation(cluster, tls_directory, "gateway-1")

    add_node(cluster, "builder-1", "builder")
    with pytest.raises(RuntimeError, match="builder-1 already exists"):
        add_node(cluster, "builder-1", "builder", outdated_config)
    assert not (tmp_path / "outdated/tls/builder-1.crt").exists()

    cluster.run_cli("rotate-certificate")
    run_command(cluster.binary, "rotate-certificate", "--config", outdated_config)
    wait_for_revocation(cluster, tls_directory, "admin")


def test_reused_name_revokes_a_certificate_that_no_removal_revoked(cluster, tmp_path):
    original_config = cluster.config_path.read_text()
    address, _ = cluster.provision_node("log-9", "log")
    with pytest.raises(RuntimeError, match="timed out"):
        cluster.run_cli("node", "add", "log-9", "--role=log", f"--address={address}", "--timeout=4")
    # Release 0.1.0 removed a node in this way.
    cluster.config_path.write_text(original_config)
    old_directory = shutil.copytree(cluster.directory / "tls", tmp_path / "old")
    add_node(cluster, "log-9", "builder")
    wait_for_revocation(cluster, old_directory, "log-9")


def test_commands_work_after_a_rotation_that_replaced_only_the_key_file(cluster):
    key_path, certificate_path = (cluster.directory / f"tls/admin.{end}" for end in ("key", "crt"))
    old_certificate = certificate_path.read_text()
    cluster.run_cli("rotate-certificate")
    key_path.write_text(key_path.read_text() + certificate_path.read_text())
    certificate_path.write_text(old_certificate)
    assert "admin" in cluster.run_cli("key", "list")
    cluster.run_cli("rotate-certificate")
    assert "CERTIFICATE" not in key_path.read_text()


def test_concurrent_rotations_leave_a_valid_identity(cluster):
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(cluster.run_cli, ["rotate-certificate"] * 4))
    assert "admin" in cluster.run_cli("key", "list")


def test_concurrent_additions_keep_every_node_and_the_last_gateway_stays(cluster):
    names = [f"builder-{index}" for index in range(1, 9)]
    addresses = [cluster.provision_node(name, "builder")[0] for name in names]

    def add_builder(name, address):
        cluster.run_cli("node", "add", name, "--role=builder", f"--address={address}")

    with ThreadPoolExecutor(len(names)) as executor:
        list(executor.map(add_builder, names, addresses))
    assert set(names) <= set(tomllib.loads(cluster.config_path.read_text())["nodes"])

    cluster.kill_nodes("gateway-1")
    wait_until(lambda: "gateway-1 is silent" in cluster.run_cli("status"), "the exit")
    with pytest.raises(RuntimeError, match="gateway nodes run on 0 machines"):
        cluster.run_cli("node", "remove", "gateway-0")


def test_concurrent_removals_leave_a_gateway(cluster):
    def get_status():
        return json.loads(cluster.run_cli("status", "--json"))["cluster"]

    # With a younger leader the commands poll, and so fall out of step.
    wait_until(lambda: int(get_status().get("leader_age_ms", 0)) > 2000, "all heartbeats")
    leader_name = get_status()["leader_name"]
    cluster.pause_nodes(leader_name)
    with ThreadPoolExecutor() as executor:
        names = cluster.get_node_names("gateway")
        removals = [executor.submit(cluster.run_cli, "node", "remove", name) for name in names]
        time.sleep(0.3)
        cluster.resume_nodes(leader_name)
    errors = [str(error) for removal in removals if (error := removal.exception())]
    assert len(errors) == 1
    assert "gateway nodes run on 0 machines" in errors[0]


def test_paused_removal_leaves_a_node_that_was_added_again(cluster):
    command = [cluster.binary, "node", "remove", "gateway-1", "--config", cluster.config_path]
    # A full pipe blocks the command at the message that follows the start of the drain.
    read_end, write_end = os.pipe()
    os.write(write_end, b" " * fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ))
    with subprocess.Popen(command, stderr=write_end), os.fdopen(read_end) as output:
        os.close(write_end)
        wait_until(lambda: read_manifest(cluster).get("draining_nodes"), "the drain")
        cluster.run_cli("node", "remove", "gateway-1")
        add_node(cluster, "gateway-1", "gateway")
        assert "has added node gateway-1 again" in output.read()
    assert "gateway-1" in tomllib.loads(cluster.config_path.read_text())["nodes"]
    assert len(read_manifest(cluster)["revoked_certificates"]) == 1


def test_addition_keeps_the_file_mode_and_refuses_other_options_when_repeated(cluster):
    cluster.config_path.chmod(0o644)
    address, _ = cluster.provision_node("builder-1", "builder")
    arguments = ["node", "add", "builder-1", "--role=builder", f"--address={address}"]
    for _ in range(2):
        cluster.run_cli(*arguments, "--machine=first", "--data-dir=first")
    assert cluster.config_path.stat().st_mode & 0o777 == 0o644
    for option in ("--machine=second", "--data-dir=second"):
        with pytest.raises(RuntimeError, match="already exists"):
            cluster.run_cli(*arguments, option)


def test_old_machine_image_of_a_former_sole_replica_forms_no_log(start_cluster, tmp_path):
    cluster = start_cluster(cluster_type=ServedCluster, log=1)
    old_config = cluster.config_path.read_text()
    cluster.copy_disk("log-0", tmp_path / "image")
    for name in ("log-1", "log-2"):
        join_node(cluster, name, "log", "add", name, "--role=log")
    position = cluster.gateway.delete_images([1])
    cluster.kill_nodes("log-0", "log-1", "log-2")
    directory = cluster.nodes["log-0"].data_directory
    shutil.rmtree(directory)
    shutil.copytree(tmp_path / "image", directory)
    new_config = cluster.config_path.read_text()
    cluster.config_path.write_text(old_config)
    cluster.start_nodes("log-0")
    with pytest.raises(RuntimeError, match="recovery waits for log-1, log-2"):
        cluster.run_cli("status")

    cluster.config_path.write_text(new_config)
    cluster.start_nodes("log-1", "log-2")
    cluster.wait_until_ready()
    assert cluster.gateway.delete_images([2]) > position


def test_replacement_beside_another_dead_replica_is_refused(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster, log=5)
    cluster.kill_nodes("log-3", "log-4")
    address, _ = cluster.provision_node("log-5", "log")
    with pytest.raises(RuntimeError, match="while log-4 is not ready"):
        cluster.run_cli("node", "replace", "log-3", "log-5", f"--address={address}", "--timeout=30")


def test_log_replica_without_a_vote_is_reported_and_returns_at_another_address(cluster):
    join_node(cluster, "log-3", "log", "add", "log-3", "--role=log")
    cluster.wait_until_ready()
    cluster.run_cli("node", "drain", "log-3")
    wait_until(lambda: "log-3 does not vote" in cluster.run_cli("status"), "the problem", 15)
    cluster.run_cli("node", "remove", "log-3")
    cluster.kill_nodes("log-3")
    shutil.rmtree(cluster.nodes["log-3"].data_directory)
    join_node(cluster, "log-3", "log", "add", "log-3", "--role=log", "--timeout=30")


def test_recovery_is_not_forced_on_a_minority_or_on_empty_replicas(cluster):
    cluster.kill_nodes("log-1", "log-2")
    cluster.restart_nodes("log-0", erase_disk=True)

    def get_refusal():
        with pytest.raises(RuntimeError) as error:
            cluster.run_cli("recover-log", "--accept-data-loss")
        return str(error.value)

    wait_until(lambda: "is not a majority" in get_refusal(), "the refusal", 20)
    cluster.restart_nodes("log-1", erase_disk=True)
    wait_until(lambda: "every reachable replica is empty" in get_refusal(), "the refusal", 20)
    assert "forced recovery" not in cluster.get_log_path("log-0").read_text()


def test_files_stay_while_a_log_replica_has_a_manifest_that_needs_them(cluster):
    images = make_images(range(200))
    fill_tiers(cluster, images[:100], images[100:])
    cluster.kill_nodes("log-2")
    cluster.wait_until_ready()
    cluster.gateway.delete_images([0])
    time.sleep(1)  # A collection that began before this write ends.

    def list_files():
        directories = os.walk(cluster.directory / "store/builds")
        return {Path(directory, name) for directory, _, names in directories for name in names}

    def rebuild_partitions():
        cluster.gateway.call_endpoint("POST", "/v1/admin/rebuild", {})
        wait_until(lambda: int(cluster.gateway.get_status()["pending_builds"]) == 0, "a rebuild")

    paths = list_files()
    assert paths
    later_paths = set()

    def is_later_file_collected():
        rebuild_partitions()
        later_paths.update(path for path in list_files() - paths if path.suffix != ".tmp")
        return not all(path.exists() for path in later_paths)

    wait_until(is_later_file_collected, "garbage collection", interval_s=0.5)
    assert all(path.exists() for path in paths)
    cluster.start_nodes("log-2")
    wait_until(lambda: not all(path.exists() for path in paths), "garbage collection")


def test_refused_start_exits_without_a_signal(cluster):
    cluster.kill_nodes("log-0")
    node = cluster.nodes["log-0"]
    shutil.rmtree(node.data_directory / "replica")
    (node.data_directory / "replica").touch()
    for _ in range(100):
        assert subprocess.run(node.command, capture_output=True, check=False).returncode == 1
