"""Writes that are sent again after a restore."""

from tests.integration.test_backup import prepare_restored_cluster
from tests.known_issues.expectation import check_promise, known_issue

RULES_PATH = "/v1/merchants/3/visibility"


@known_issue(reason="a restored cluster cannot tell a replayed event from a new one")
def test_feed_replay_keeps_a_repeated_suspension(cluster, tmp_path):
    event = {"mode": "public", "version": 5}
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    cluster.gateway.call_endpoint("PUT", RULES_PATH, event)
    cluster.gateway.change_visibility([3], mode="suspended")
    cluster.stop_cluster()
    with prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup") as restored:
        gateway = restored.gateway
        gateway.change_visibility([3], mode="suspended")
        position = gateway.call_endpoint("PUT", RULES_PATH, event)["log_position"]
        rules = gateway.call_endpoint("GET", f"{RULES_PATH}?min_log_position={position}")
    check_promise(rules["mode"] == "suspended", "the replayed event undid the suspension")
