"""PUT and GET /v1/products/{id}/images."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.harness.images import get_hit_ids, make_image, make_images, make_vector
from tests.harness.polling import wait_until
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers, find_ids


def list_images(gateway, product_id, position=0, query="limit=1000"):
    path = f"/v1/products/{product_id}/images?min_log_position={position}&{query}"
    return wait_until(lambda: gateway.call_endpoint("GET", path), "complete list")


def list_ids(gateway, product_id, position=0):
    return [int(row["image_id"]) for row in list_images(gateway, product_id, position)["images"]]


@pytest.fixture(scope="module")
def gateway(module_cluster):
    """Product p has the cold images p and p + 1, and the hot image p + 2."""
    cold_images, hot_images = (
        [make_image(p + offset, product_id=p) for p in range(0, 100, 10) for offset in offsets]
        for offsets in ((0, 1), (2,))
    )
    fill_tiers(module_cluster, cold_images, hot_images)
    module_cluster.gateway.change_visibility([2], mode="suspended")
    return module_cluster.gateway


def test_list_pages_through_both_tiers(gateway):
    first_page = list_images(gateway, 0, query="limit=2")
    last_page = list_images(gateway, 0, query=f"limit=2&cursor={first_page['next_cursor']}")
    rows = first_page["images"] + last_page["images"]
    assert [(row["image_id"], row["tier"]) for row in rows] == [
        ("0", "cold"),
        ("1", "cold"),
        ("2", "hot"),
    ]
    assert "next_cursor" not in last_page
    assert list_images(gateway, 12345) == {"images": []}


def test_replacement_keeps_repeated_ids_and_takes_those_of_other_products(gateway):
    images = [make_image(each, vector=make_vector(-each), category_id=7) for each in (11, 15, 20)]
    position = gateway.replace_product(10, images)
    rows = list_images(gateway, 10)["images"]
    assert [(row["image_id"], row["category_id"], int(row["log_position"])) for row in rows] == [
        ("11", 7, position - 2),
        ("15", 7, position - 1),
        ("20", 7, position),
    ]
    assert list_ids(gateway, 20) == [21, 22]
    assert_found(gateway, images, position)
    assert_absent(gateway, make_images([10, 12]), position)


def test_empty_replacement_deletes_the_images(gateway):
    assert list_ids(gateway, 30, gateway.replace_product(30, [])) == []


def test_replacement_keeps_the_listing_state(gateway):
    gateway.delist_products([40])
    images = make_images([45, 46])
    assert_absent(gateway, images, gateway.replace_product(40, images))
    assert [row["listed"] for row in list_images(gateway, 40)["images"]] == [False, False]
    assert_found(gateway, images, gateway.relist_products([40]))


def test_new_merchant_takes_over_the_product(gateway):
    position = gateway.replace_product(50, make_images([55]), merchant_id=2)
    assert [row["merchant_id"] for row in list_images(gateway, 50)["images"]] == ["2"]
    assert_absent(gateway, make_images([50, 52, 55]), position)


def test_repeated_key_does_not_undo_a_later_write(gateway):
    body = {"merchant_id": 1, "images": [{"image_id": 65, "vector": make_vector(65)}]}
    headers = {"Idempotency-Key": "replace-60"}
    first_reply = gateway.send_request("PUT", "/v1/products/60/images", body, headers)
    gateway.upload_images([make_image(66, product_id=60)])
    second_reply = gateway.send_request("PUT", "/v1/products/60/images", body, headers)
    assert (second_reply.status, second_reply.text) == (200, first_reply.text)
    assert list_ids(gateway, 60) == [65, 66]
    assert gateway.send_request("PUT", "/v1/products/61/images", body, headers).status == 409


@pytest.mark.parametrize(
    ("merchant_id", "image_ids", "status", "message"),
    [
        (1, [75, 76, 75], 400, "images[2].image_id: 75 is also the ID of an earlier image"),
        (1, range(1001), 400, "images: "),
        (99, [75], 409, '"merchant_id: merchant 99 has no visibility mode'),
    ],
)
def test_rejected_replacement_changes_nothing(gateway, merchant_id, image_ids, status, message):
    images = [{"image_id": each, "vector": make_vector(1)} for each in image_ids]
    body = {"merchant_id": merchant_id, "images": images}
    reply = gateway.send_request("PUT", "/v1/products/70/images", body)
    assert reply.status == status
    assert message in reply.text
    assert list_ids(gateway, 70) == [70, 71, 72]


def test_reads_see_whole_sets_during_replacements_handoffs_splits_and_restarts(start_cluster):
    cluster = start_cluster({"partition.max_rows": 500})
    gateway, other_gateway = cluster.gateways
    product_id, set_size, other_count = 10**6, 5, 1200

    def make_set(index):
        first_id = product_id + index * set_size
        return make_images(range(first_id, first_id + set_size), product_id=product_id)

    def assert_whole_set(image_ids):
        index = (min(image_ids, default=product_id) - product_id) // set_size
        assert sorted(image_ids) == [image["image_id"] for image in make_set(index)]

    start = fill_tiers(cluster, [], make_set(0) + make_images(range(other_count), merchant_id=2))

    def check_reads():
        assert_whole_set(list_ids(other_gateway, product_id, start))
        answer = other_gateway.search_until_complete(
            make_vector(0), merchant_ids=[1], group_by="none", limit=100, min_log_position=start
        )
        assert_whole_set(get_hit_ids(answer))
        assert sum(other_gateway.count_images(start)) == other_count + set_size

    indexes = itertools.count(1)

    def replace_and_hand_off():
        for _ in range(3):
            for _ in range(20):
                position = gateway.replace_product(product_id, make_set(next(indexes)))
            gateway.run_handoff(position - 2)
            assert int(gateway.get_status()["watermark"]) == position
        return gateway.replace_product(product_id, make_set(0))

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(replace_and_hand_off)
        while not writer.done():
            check_reads()
        position = writer.result()
    cluster.restart_nodes("hot-0", "hot-1", "cold-0", "cold-1", erase_disk=True)
    check_reads()
    gateway.run_rebuild()
    check_reads()
    assert gateway.get_status()["partitions"]["cold"] > 1
    assert find_ids(gateway, make_set(0)[0], position)[0] == product_id
