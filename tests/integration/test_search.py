"""Every search field, on an unchanging catalog with 200 images in each tier."""

import time
from datetime import datetime, timedelta, timezone

import pytest

from tests.harness.gateway import DEFAULT_BUYER
from tests.harness.images import compute_cosine, get_hit_ids, make_image, make_vector
from tests.integration.scenarios import (
    assert_found,
    fill_tiers,
    find_ids,
    get_range_statuses,
    wait_for_freshness_bound,
)

IMAGES = [
    make_image(
        image_id,
        product_id=image_id // 4,
        merchant_id=image_id // 4 % 5,
        vector=make_vector(1000 + image_id, center=make_vector(image_id // 4), spread=0.2),
    )
    for image_id in range(400)
]
COLD_IMAGE, HOT_IMAGE = IMAGES[10], IMAGES[310]


@pytest.fixture(scope="module")
def gateway(module_cluster):
    fill_tiers(module_cluster, IMAGES[:200], IMAGES[200:])
    wait_for_freshness_bound()
    return module_cluster.gateways[1]


def test_every_image_is_found_by_its_own_vector(gateway):
    assert_found(gateway, IMAGES)


@pytest.mark.parametrize(("image", "tier"), [(COLD_IMAGE, "cold"), (HOT_IMAGE, "hot")])
def test_hits_describe_the_stored_images(gateway, image, tier):
    hits = gateway.search_until_complete(image["vector"])["hits"]
    record = gateway.call_endpoint("GET", f"/v1/images/{image['image_id']}")
    for field in ("image_id", "product_id", "merchant_id"):
        assert hits[0][field] == record[field] == str(image[field])
    assert hits[0]["tier"] == record["tier"] == tier
    assert hits[0]["uploaded_at"] == record["uploaded_at"]
    assert abs(datetime.fromisoformat(record["uploaded_at"]).timestamp() - time.time()) < 600
    assert compute_cosine(record["vector"], image["vector"]) > 0.999
    for hit in hits:
        expected_score = compute_cosine(image["vector"], IMAGES[int(hit["image_id"])]["vector"])
        assert hit["score"] == pytest.approx(expected_score, abs=0.01)
        assert -1 <= hit["score"] <= 1


def test_coverage_and_statistics_describe_both_tiers(gateway):
    answer = gateway.search_until_complete(COLD_IMAGE["vector"])
    coverage = answer["coverage"]
    cold, hot = coverage["ranges"]
    assert get_range_statuses(answer) == [("cold", "covered"), ("hot", "covered")]
    assert (coverage["full"], answer["partial"]) == (True, False)
    assert (cold["from_position"], cold["to_position"]) == ("1", coverage["watermark"])
    assert int(hot["from_position"]) == int(coverage["watermark"]) + 1
    assert hot["to_position"] == coverage["as_of_position"]
    assert cold["from_time"] <= answer["hits"][0]["uploaded_at"] <= cold["to_time"]
    assert cold["to_time"] <= hot["from_time"] <= hot["to_time"]
    assert answer["stats"]["partitions_searched"] == 2
    assert answer["stats"]["page_reads"] > 0


def test_query_is_normalized(gateway):
    scaled_image = {"vector": [1024 * value for value in HOT_IMAGE["vector"]]}
    assert find_ids(gateway, scaled_image) == find_ids(gateway, HOT_IMAGE)


@pytest.mark.parametrize("limit", [1, 10, 100])
def test_limit_counts_distinct_products(gateway, limit):
    hits = gateway.search_until_complete(HOT_IMAGE["vector"], limit=limit)["hits"]
    assert len({hit["product_id"] for hit in hits}) == len(hits) == limit
    assert hits == sorted(hits, key=lambda hit: -hit["score"])


def test_group_by_none_returns_every_photo_of_a_product(gateway):
    assert set(find_ids(gateway, COLD_IMAGE, group_by="none", limit=4)) == {8, 9, 10, 11}


@pytest.mark.parametrize("image", [COLD_IMAGE, HOT_IMAGE])
def test_search_by_image_id(gateway, image):
    body = {"image_id": str(image["image_id"]), "buyer": DEFAULT_BUYER, "timeout_ms": 5000}
    assert get_hit_ids(gateway.call_endpoint("POST", "/v1/search", body))[0] == image["image_id"]


@pytest.mark.parametrize(
    ("image", "fields", "cold_status"),
    [
        (COLD_IMAGE, {"tiers": "hot"}, "not_requested"),
        (HOT_IMAGE, {"tiers": "auto", "match_score": 0.9}, "not_requested"),
        (COLD_IMAGE, {"tiers": "auto", "match_score": 0.9}, "covered"),
        (COLD_IMAGE, {"tiers": "auto", "match_score": 0}, "not_requested"),
    ],
)
def test_tiers_selects_the_cold_tier(gateway, image, fields, cold_status):
    answer = gateway.search_until_complete(image["vector"], **fields)
    assert get_range_statuses(answer) == [("cold", cold_status), ("hot", "covered")]
    has_cold_hit = any(hit["tier"] == "cold" for hit in answer["hits"])
    assert answer["coverage"]["full"] == has_cold_hit == (cold_status == "covered")


@pytest.mark.parametrize("merchant_ids", [[], [999], [0], [1, 1, 4]])
def test_merchant_filter(gateway, merchant_ids):
    hit_ids = find_ids(gateway, HOT_IMAGE, merchant_ids=merchant_ids, limit=100)
    expected = [product_id for product_id in range(100) if product_id % 5 in merchant_ids]
    assert sorted(image_id // 4 for image_id in hit_ids) == expected


def test_excluded_products_page_through_the_whole_catalog(gateway):
    product_ids = []
    for expected_size in (30, 30, 30, 10, 0):
        page = find_ids(gateway, HOT_IMAGE, exclude_product_ids=product_ids, limit=30)
        assert len(page) == expected_size
        product_ids += [image_id // 4 for image_id in page]
    assert sorted(product_ids) == list(range(100))


def test_time_filters_are_exclusive(gateway):
    cold_time, hot_time = (
        gateway.call_endpoint("GET", f"/v1/images/{image_id}")["uploaded_at"]
        for image_id in (199, 200)
    )
    local_time = datetime.fromisoformat(cold_time).astimezone(timezone(timedelta(hours=5.5)))

    def find_products(**fields):
        return {image_id // 4 for image_id in find_ids(gateway, HOT_IMAGE, limit=100, **fields)}

    assert find_products(uploaded_after=cold_time) == set(range(50, 100))
    assert find_products(uploaded_after=local_time.isoformat()) == set(range(50, 100))
    assert find_products(uploaded_before=hot_time) == set(range(50))
    assert find_products(uploaded_after=cold_time, uploaded_before=hot_time) == set()
    assert find_products(uploaded_before="1970-01-01T00:00:00Z") == set()


def test_min_score_filter(gateway):
    assert find_ids(gateway, COLD_IMAGE, min_score=0.9) == [COLD_IMAGE["image_id"]]
    hits = gateway.search_until_complete(COLD_IMAGE["vector"], min_score=0, limit=100)["hits"]
    assert 0 <= hits[-1]["score"] < 0.05


def test_unreached_min_log_position_is_refused(gateway):
    body = {"vector": HOT_IMAGE["vector"], "buyer": DEFAULT_BUYER, "min_log_position": 10**15}
    assert gateway.send_request("POST", "/v1/search", body).error == (503, "position_not_reached")


def test_merchant_images_are_paged_across_tiers(gateway):
    records, query = [], "limit=7"
    while query:
        page = gateway.call_endpoint("GET", f"/v1/merchants/0/images?{query}")
        assert len(page["images"]) <= 7
        records += page["images"]
        query = "next_cursor" in page and f"limit=7&cursor={page['next_cursor']}"
    expected_ids = [image["image_id"] for image in IMAGES if image["merchant_id"] == 0]
    assert [int(record["image_id"]) for record in records] == expected_ids
    assert [record["tier"] for record in records] == ["cold"] * 40 + ["hot"] * 40


def test_count_and_status(gateway, module_cluster):
    assert gateway.count_images() == (200, 200)
    status = gateway.get_status()
    assert status["partitions"] == {"hot": 1, "cold": 1}
    assert status["log_leader"] in module_cluster.get_node_names("log")
    assert int(status["commit_position"]) >= int(status["watermark"]) + 200
    assert {node["name"] for node in status["nodes"]} == module_cluster.nodes.keys()
    assert status["log_leader"] in module_cluster.run_cli("status")
