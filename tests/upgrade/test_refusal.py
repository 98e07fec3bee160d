"""Processes of earlier releases, imitated by their handshake, are refused by name."""

import json
import ssl
from contextlib import ExitStack

import pytest

from tests.harness.polling import wait_until
from tests.harness.rpc import FAILED_PRECONDITION, FEATURE_LEVEL, OK, call_method, connect_to_node
from tests.harness.served_cluster import ServedCluster

# NodeStatus with name="gateway-1", role="gateway", incarnation=1 and is_ready, and no release.
HEARTBEAT = b"\x0a\x09gateway-1\x12\x07gateway\x29" + (1).to_bytes(8, "little") + b"\x30\x01"
METHOD_NAMES = {
    "log": ("log.Append", "log.Confirm", "log.ReadRecords", "log.GetManifest"),
    "hot": ("search.Read", "search.Probe"),
    "cold": ("search.Read", "search.Probe"),
}


def test_new_cluster_refuses_an_old_gateway_everywhere_and_reports_it(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    tls_directory = cluster.directory / "tls"
    cluster.kill_nodes("gateway-1")
    status = json.loads(cluster.run_cli("status", "--json"))
    assert status["manifest"]["feature_level"] == FEATURE_LEVEL
    with ExitStack() as stack:
        connections = {
            node.name: stack.enter_context(connect_to_node(node, tls_directory, "gateway-1", None))
            for node in cluster.nodes.values()
            if node.role in METHOD_NAMES
        }

        def collect_codes():
            return {
                call_method(connection, method_name)
                for name, connection in connections.items()
                for method_name in METHOD_NAMES[cluster.nodes[name].role]
            }

        wait_until(lambda: collect_codes() == {FAILED_PRECONDITION}, "refusal by every server")
        for name in connections:
            assert "gateway-1 is refused" in cluster.get_log_path(name).read_text()

        leader = connections[status["cluster"]["leader_name"]]
        assert call_method(leader, "log.Heartbeat", HEARTBEAT) == OK
        text = cluster.run_cli("status")
    row = next(line.split() for line in text.splitlines() if line.startswith("gateway-1"))
    assert row[2:4] == ["refused", "0.1.0"]
    assert "gateway-1 is refused, because release 0.1.0 is too old" in text

    with pytest.raises(ssl.SSLError, match="alert"):
        connect_to_node(cluster.nodes["log-0"], tls_directory, "gateway-1", FEATURE_LEVEL + 2)
    cluster.start_nodes("gateway-1")
    cluster.run_cli("node", "wait", "gateway-1")


def test_refused_replica_without_a_heartbeat_is_shown_as_refused(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    cluster.kill_nodes("log-2")
    cluster.wait_until_ready()

    def is_refused_by(name):
        tls_directory = cluster.directory / "tls"
        with connect_to_node(cluster.nodes[name], tls_directory, "log-2", None) as connection:
            call_code = call_method(connection, "log.Confirm")
        log_text = cluster.get_log_path(name).read_text()
        return call_code == FAILED_PRECONDITION and "log-2 is refused" in log_text

    def is_shown_as_refused():
        nodes = json.loads(cluster.run_cli("status", "--json"))["cluster"]["nodes"]
        return any(node["name"] == "log-2" and node["is_refused"] for node in nodes)

    assert not is_shown_as_refused()
    wait_until(lambda: all(map(is_refused_by, ("log-0", "log-1"))), "refusal by both peers")
    assert is_shown_as_refused()
    cluster.start_nodes("log-2")
    cluster.run_cli("node", "wait", "log-2")
    assert not is_shown_as_refused()
