"""No valid write keeps another client's removal from taking effect within 5 s."""

import pytest

from tests.integration.expensive_writes import BURSTS, Observer


@pytest.mark.parametrize("name", BURSTS)
def test_burst_is_accepted_and_does_not_delay_a_removal(cluster, name):
    observer = Observer(cluster)
    requests = list(BURSTS[name](1))
    report = observer.run_burst(requests, client_count=4)
    assert report.write_statuses[200] == len(requests), report
    assert report.max_removal_s < 5, report


@pytest.mark.parametrize("role", ["hot", "cold"])
def test_paused_tier_does_not_block_uploads(cluster, role):
    Observer(cluster)
    cluster.pause_nodes(*cluster.get_node_names(role))
    for path, body in BURSTS["one_image_id"](2):
        assert cluster.gateway.send_request("POST", path, body).status == 200
