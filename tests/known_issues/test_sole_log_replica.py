"""`node replace` for the only replica of a log."""

import pytest

from tests.harness.served_cluster import ServedCluster
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="a removal must leave two log replicas")
def test_replacement_of_a_sole_log_replica_begins(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster, log=1)
    address, _ = cluster.provision_node("log-9", "log")
    # Nothing starts log-9, so an accepted replacement ends at its timeout.
    with pytest.raises(RuntimeError) as raised:
        cluster.run_cli("node", "replace", "log-0", "log-9", f"--address={address}", "--timeout=5")
    check_promise("add two with" not in str(raised.value), str(raised.value))
