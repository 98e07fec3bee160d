"""A log replica of an earlier release, imitated by its handshake, that sends no heartbeat."""

import json

from tests.harness.polling import wait_until
from tests.harness.rpc import FAILED_PRECONDITION, call_method, connect_to_node
from tests.harness.served_cluster import ServedCluster
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="only a heartbeat marks a node as refused")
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

    wait_until(lambda: all(map(is_refused_by, ("log-0", "log-1"))), "refusal by both peers")
    nodes = json.loads(cluster.run_cli("status", "--json"))["cluster"]["nodes"]
    is_shown = any(node["name"] == "log-2" and node["is_refused"] for node in nodes)
    check_promise(is_shown, "the status does not show log-2 as refused")
