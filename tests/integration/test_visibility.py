"""No result breaks a merchant's rules, and an unconfirmed gateway refuses to answer."""

import time

import pytest

from tests.harness.gateway import DEFAULT_BUYER
from tests.harness.images import get_hit_ids, make_image, make_images
from tests.integration.scenarios import (
    assert_absent,
    fill_tiers,
    find_ids,
    wait_for_freshness_bound,
)

COLD_IMAGE, HOT_IMAGE = make_images([1, 2])
OTHER_IMAGES = make_images(range(100, 300), merchant_id=2)
RULES_PATH = "/v1/merchants/1/visibility"
APPROVED = {"mode": "approved_only", "approved_buyers": [7]}
AUTO_FIELDS = {"tiers": "auto", "match_score": 0.9}
READS = [
    ("POST", "/v1/search", {"vector": HOT_IMAGE["vector"], "buyer": DEFAULT_BUYER, **fields})
    for fields in ({"tiers": "hot"}, {"tiers": "all"}, AUTO_FIELDS)
] + [
    ("POST", "/v1/search", {"image_id": 2, "buyer": DEFAULT_BUYER}),
    ("POST", "/v1/count", {}),
    ("GET", "/v1/images/2", None),
    ("GET", "/v1/merchants/1/images", None),
    ("GET", RULES_PATH, None),
]


def store_images(cluster):
    fill_tiers(cluster, [COLD_IMAGE, *OTHER_IMAGES[:100]], [HOT_IMAGE, *OTHER_IMAGES[100:]])
    wait_for_freshness_bound()


@pytest.fixture(scope="module")
def gateway(module_cluster):
    store_images(module_cluster)
    return module_cluster.gateway


@pytest.mark.parametrize(
    ("rules", "buyer", "is_visible"),
    [
        ({"mode": "public"}, {"id": 7}, True),
        ({"mode": "suspended", "approved_buyers": [7]}, {"id": 7}, False),
        (APPROVED, {"id": 7}, True),
        (APPROVED, {"id": 0}, False),
        (APPROVED, {"id": 7 + 2**32}, False),
        (APPROVED | {"blocked_buyers": [7]}, {"id": 7}, False),
        (APPROVED | {"excluded_regions": ["de"]}, {"id": 7, "region": "De"}, False),
        ({"mode": "public", "blocked_buyers": [7]}, {"id": 7}, False),
        ({"mode": "public", "blocked_buyers": [7]}, {"id": 8}, True),
        ({"mode": "public", "excluded_regions": ["DE"]}, {"id": 7, "region": "FR"}, True),
        ({"mode": "public", "excluded_regions": ["DE"]}, {"id": 7}, False),
    ],
)
def test_rules_apply_on_every_search_path(gateway, rules, buyer, is_visible):
    position = int(gateway.call_endpoint("PUT", RULES_PATH, rules)["log_position"])
    for image in (COLD_IMAGE, HOT_IMAGE):
        for fields in (
            {},
            AUTO_FIELDS,
            {"group_by": "none", "limit": 100},
            {"merchant_ids": [1]},
            {"min_score": 0.9, "uploaded_after": "2020-01-01T00:00:00Z"},
        ):
            hit_ids = find_ids(gateway, image, position, buyer=buyer, **fields)
            assert (image["image_id"] in hit_ids) == is_visible, fields
        body = {"image_id": image["image_id"], "buyer": buyer, "min_log_position": position}
        response = gateway.send_request("POST", "/v1/search", body | {"timeout_ms": 5000})
        assert response.status == (200 if is_visible else 404)


def test_changes_accumulate_until_the_rules_are_replaced(gateway):
    path = "/v1/merchants/50/visibility"
    assert gateway.send_request("GET", path).error == (404, "not_found")
    gateway.change_visibility([50], approve_buyers=[1, 2], block_buyers=[3, 4])
    assert "mode" not in gateway.call_endpoint("GET", path)
    upload = {"images": [make_image(50, merchant_id=50)]}
    assert gateway.send_request("POST", "/v1/images", upload).error == (409, "conflict")
    gateway.change_visibility([50], mode="approved_only", exclude_regions=["de", "fr"])
    gateway.change_visibility([50], revoke_buyers=[1], unblock_buyers=[3], include_regions=["DE"])
    assert gateway.call_endpoint("GET", path) == {
        "merchant_id": "50",
        "mode": "approved_only",
        "approved_buyers": ["2"],
        "blocked_buyers": ["4"],
        "excluded_regions": ["FR"],
    }
    gateway.call_endpoint("PUT", path, {"mode": "public"})
    rules = gateway.call_endpoint("GET", path)
    assert rules["approved_buyers"] == rules["blocked_buyers"] == rules["excluded_regions"] == []


def test_partial_answer_obeys_rules(cluster):
    store_images(cluster)
    cluster.pause_nodes(*cluster.get_node_names("cold"))
    position = cluster.gateway.change_visibility([1], mode="suspended")
    answer = cluster.gateway.search_vector(HOT_IMAGE["vector"], min_log_position=position)
    assert answer["partial"]
    assert len(answer["hits"]) == 10
    assert HOT_IMAGE["image_id"] not in get_hit_ids(answer)


def test_every_read_is_refused_without_a_log_majority(cluster):
    store_images(cluster)
    followers = set(cluster.get_node_names("log")) - {cluster.gateway.get_log_leader()}
    cluster.pause_nodes(*followers)
    time.sleep(4.1)
    for gateway in cluster.gateways:
        for read in READS:
            assert gateway.send_request(*read).error == (503, "visibility_unconfirmed"), read
        assert not gateway.is_ready()
        assert gateway.send_request("GET", "/livez").status == 200
    cluster.resume_nodes(*followers)
    assert find_ids(cluster.gateway, HOT_IMAGE)[0] == HOT_IMAGE["image_id"]


def test_nodes_that_resume_after_a_pause_do_not_use_old_rules(cluster):
    store_images(cluster)
    paused_nodes = ["gateway-1", *cluster.get_node_names("hot"), *cluster.get_node_names("cold")]
    cluster.pause_nodes(*paused_nodes)
    cluster.gateway.change_visibility([1], mode="suspended")
    time.sleep(4.1)
    cluster.pause_nodes(*cluster.get_node_names("log"))
    cluster.resume_nodes(*paused_nodes)
    for read in READS:
        assert cluster.gateways[1].send_request(*read).error == (503, "visibility_unconfirmed")
    cluster.resume_nodes(*cluster.nodes)
    assert_absent(cluster.gateways[1], [COLD_IMAGE, HOT_IMAGE])
