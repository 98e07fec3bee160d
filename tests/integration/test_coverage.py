"""An answer arrives in time and states exactly what it covered, whichever search nodes fail."""

import time

import pytest

from tests.harness.gateway import DEFAULT_BUYER
from tests.harness.images import get_hit_ids, make_images
from tests.harness.polling import wait_until
from tests.integration.scenarios import (
    assert_found,
    fill_tiers,
    get_range_statuses,
    search_within_timeout,
    wait_for_freshness_bound,
)

IMAGES = make_images(range(400))
IMAGE_BY_TIER = {"cold": IMAGES[0], "hot": IMAGES[-1]}


@pytest.fixture(params=["kill_nodes", "pause_nodes"])
def stop_nodes(request, cluster):
    fill_tiers(cluster, IMAGES[:200], IMAGES[200:])
    wait_for_freshness_bound()
    cluster.gateway.wait_for_builds()
    return getattr(cluster, request.param)


@pytest.mark.parametrize(("failed_tier", "healthy_tier"), [("cold", "hot"), ("hot", "cold")])
def test_failed_tier_gives_a_partial_answer_in_time(cluster, stop_nodes, failed_tier, healthy_tier):
    stop_nodes(*cluster.get_node_names(failed_tier))
    image = IMAGE_BY_TIER[healthy_tier]
    for gateway in cluster.gateways * 10:
        answer = search_within_timeout(gateway, image)
        assert (answer["partial"], answer["coverage"]["full"]) == (True, False)
        assert dict(get_range_statuses(answer)) == {failed_tier: "missing", healthy_tier: "covered"}
        assert get_hit_ids(answer)[0] == image["image_id"]
    cluster.restart_nodes(*cluster.get_node_names(failed_tier))
    assert_found(cluster.gateway, IMAGES[::20])


def test_reads_that_need_the_cold_tier_fail_without_it(cluster, stop_nodes):
    stop_nodes(*cluster.get_node_names("cold"))
    gateway = cluster.gateway
    search = {"vector": IMAGES[0]["vector"], "buyer": DEFAULT_BUYER, "allow_partial": False}
    for request in (
        ("POST", "/v1/search", search),
        ("POST", "/v1/search", {"image_id": 0, "buyer": DEFAULT_BUYER}),
        ("GET", "/v1/images/0"),
        ("GET", "/v1/images/999999"),
        ("GET", "/v1/merchants/1/images"),
    ):
        assert gateway.send_request(*request).error == (503, "incomplete_coverage"), request
    count = gateway.call_endpoint("POST", "/v1/count", {})
    assert (count["hot"], count["partial"]) == (200, True)
    for fields in ({"tiers": "hot"}, {"tiers": "auto", "match_score": 0.9}):
        assert not search_within_timeout(gateway, IMAGES[-1], **fields)["partial"]


@pytest.mark.parametrize("tier", ["hot", "cold"])
def test_one_failed_replica_leaves_answers_complete(cluster, stop_nodes, tier):
    stop_nodes(f"{tier}-0")
    image = IMAGE_BY_TIER[tier]
    answers = [search_within_timeout(gateway, image) for gateway in cluster.gateways * 500]
    assert all(answer["coverage"]["full"] for answer in answers)
    assert {get_hit_ids(answer)[0] for answer in answers} == {image["image_id"]}
    assert sum(answer["stats"]["extra_attempts"] for answer in answers) <= 0.1 * len(answers)


def test_started_gateway_waits_a_second_for_connections_before_it_is_ready(cluster):
    cluster.pause_nodes("cold-0")
    started_at = time.monotonic()
    cluster.restart_nodes("gateway-0")
    wait_until(cluster.gateway.is_ready, "ready gateway")
    assert time.monotonic() - started_at >= 1
