"""No valid write keeps another client's removal from taking effect within 5 s."""

import pytest

from tests.harness.polling import wait_until
from tests.integration.expensive_writes import (
    BURSTS,
    BurstReport,
    Observer,
    make_toggles,
    make_uploads,
)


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


@pytest.mark.parametrize("tier", ["hot", "cold"])
def test_toggles_of_a_large_product_retain_bounded_history(cluster, tier):
    """Each merchant has 60 of the product's images, so both tiers change them row by row."""
    gateway, row_count = cluster.gateway, 60_000
    observer = Observer(cluster)
    observer.run_burst(make_uploads(row_count // 1000, lambda number: (number, 9)), client_count=2)
    if tier == "cold":
        gateway.run_handoff(int(gateway.get_status()["commit_position"]))
    for path, body in make_toggles(9, 200):
        status = gateway.send_request("POST", path, body).status
        if status != 200:
            assert (path, status) == ("/v1/products/relist", 429)
            break
    position = gateway.delist_products([9])

    def get_retained_counts():
        nodes = [node for node in gateway.get_status()["nodes"] if node["role"] == tier]
        is_applied = all(int(node["applied_position"]) >= position for node in nodes)
        return is_applied and [node["metrics"]["retained_row_changes"] for node in nodes]

    # The limit, and then 4 unreported toggles with a delisting before and after them.
    assert 0 < max(wait_until(get_retained_counts, "reports")) <= 2_000_000 + 10 * row_count
    report = BurstReport()
    observer.remove_image(report)
    assert report.max_removal_s < 5, report


def test_write_names_at_most_250000_regions(cluster):
    regions = [f"R{number}" for number in range(250)]
    changes = [{"merchant_id": index, "exclude_regions": regions} for index in range(1000)]
    path = "/v1/merchants/visibility"
    assert cluster.gateway.send_request("POST", path, {"changes": changes}).status == 200
    changes[0]["include_regions"] = ["DE"]
    response = cluster.gateway.send_request("POST", path, {"changes": changes})
    assert response.error == (400, "invalid_argument")
    assert "changes[999]" in response.body["error"]["message"]
    assert "250001 regions" in response.body["error"]["message"]
