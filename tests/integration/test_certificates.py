"""A node's certificate grants only its role's calls, and only until the node is removed."""

import shutil
import subprocess
from contextlib import ExitStack

import pytest

from tests.harness.polling import wait_until
from tests.harness.processes import run_command
from tests.harness.rpc import OK, PERMISSION_DENIED, UNAUTHENTICATED, call_method, connect_to_node
from tests.harness.served_cluster import ServedCluster

METHOD_NAMES = {"log": "log.Describe", "hot": "search.Probe", "cold": "search.Probe"}


def list_servers(cluster):
    return [node for node in cluster.nodes.values() if node.role in METHOD_NAMES]


def call_node(node, tls_directory, identity_name):
    with connect_to_node(node, tls_directory, identity_name) as connection:
        return call_method(connection, METHOD_NAMES[node.role])


def test_no_node_certificate_alone_creates_keys(start_cluster, tmp_path):
    cluster = start_cluster(cluster_type=ServedCluster)
    tls_directory = shutil.copytree(cluster.directory / "tls", tmp_path / "operator/tls")
    config_path = shutil.copy(cluster.config_path, tls_directory.parent)
    for name in ("hot-0", "cold-0", "log-0", "controller-0", "builder-0", "gateway-0"):
        for end in ("crt", "key"):
            shutil.copy(tls_directory / f"{name}.{end}", tls_directory / f"admin.{end}")
        with pytest.raises(RuntimeError, match=f"node {name} with role=.* does not permit"):
            run_command(
                cluster.binary, "key", "create", "extra", "--scope=admin", "--config", config_path
            )
    assert "extra" not in cluster.run_cli("key", "list")
    assert call_node(cluster.nodes["hot-0"], tls_directory, "cold-0") == PERMISSION_DENIED


def test_rotation_revokes_the_operator_certificate_even_after_an_interruption(
    start_cluster, tmp_path
):
    cluster = start_cluster(cluster_type=ServedCluster)
    tls_directory = cluster.directory / "tls"
    log_nodes = [node for node in cluster.nodes.values() if node.role == "log"]

    def wait_for_refusal(directory):
        def collect_codes():
            return {call_node(node, directory, "admin") for node in log_nodes}

        wait_until(lambda: collect_codes() == {UNAUTHENTICATED}, "the revocation")

    first_directory = shutil.copytree(tls_directory, tmp_path / "first")
    assert call_node(log_nodes[0], first_directory, "admin") == OK
    cluster.run_cli("rotate-certificate")
    wait_for_refusal(first_directory)

    second_directory = shutil.copytree(tls_directory, tmp_path / "second")
    log_names = cluster.get_node_names("log")
    cluster.kill_nodes(*log_names)
    with subprocess.Popen(
        [cluster.binary, "rotate-certificate", "--config", cluster.config_path]
    ) as command:
        old_pem = (second_directory / "admin.crt").read_text()
        wait_until(lambda: (tls_directory / "admin.crt").read_text() != old_pem, "a certificate")
        command.kill()
    cluster.start_nodes(*log_names)
    cluster.wait_until_ready()
    interrupted_directory = shutil.copytree(tls_directory, tmp_path / "interrupted")
    assert call_node(log_nodes[0], interrupted_directory, "admin") == OK
    cluster.run_cli("rotate-certificate")
    wait_for_refusal(interrupted_directory)
    wait_for_refusal(second_directory)
    wait_for_refusal(first_directory)
    assert "admin" in cluster.run_cli("key", "list")


def test_removal_revokes_the_certificate_on_every_server_permanently(start_cluster, tmp_path):
    cluster = start_cluster(cluster_type=ServedCluster)
    name, servers = "gateway-1", list_servers(cluster)
    old_directory = shutil.copytree(cluster.directory / "tls", tmp_path / "old")
    with ExitStack() as stack:
        connections = [
            (stack.enter_context(connect_to_node(node, old_directory, name)), node.role)
            for node in servers
        ]

        def collect_codes():
            return {call_method(connection, METHOD_NAMES[role]) for connection, role in connections}

        assert collect_codes() == {OK}
        # The node's heartbeat identifies its certificate.
        (cluster.directory / f"tls/{name}.crt").unlink()
        cluster.run_cli("node", "remove", name)
        wait_until(lambda: collect_codes() == {UNAUTHENTICATED}, "the revocation")
    cluster.kill_nodes(name)

    address = cluster.nodes[name].address
    cluster.run_cli("node", "add", name, "--role=gateway", f"--address={address}")
    cluster.start_nodes(name)
    cluster.restart_nodes(*(node.name for node in servers))
    cluster.wait_until_ready()
    for node in servers:
        assert call_node(node, old_directory, name) == UNAUTHENTICATED
        assert call_node(node, cluster.directory / "tls", name) == OK
