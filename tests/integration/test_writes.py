"""The meaning of each write, for images in either tier."""

import itertools
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.harness.images import make_image, make_images, make_vector
from tests.harness.polling import wait_until
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers, find_ids

UNUSED_IDS = itertools.count(10_000, 10_000)


@pytest.fixture
def gateway(module_cluster):
    return module_cluster.gateway


@pytest.fixture
def first_id(gateway):
    """A new public merchant's ID, which is also the first of 10,000 unused IDs."""
    merchant_id = next(UNUSED_IDS)
    gateway.change_visibility([merchant_id], mode="public")
    return merchant_id


@pytest.fixture(params=["hot", "cold"])
def images(request, module_cluster, first_id):
    """Three stored images. The first two are of product `first_id`."""
    stored = [
        make_image(first_id + index, product_id=first_id + index // 2, merchant_id=first_id)
        for index in range(3)
    ]
    fill_tiers(module_cluster, *((stored, []) if request.param == "cold" else ([], stored)))
    return stored


def test_delete_removes_only_that_image(gateway, images, first_id):
    position = gateway.delete_images([first_id, first_id, first_id + 999])
    assert_absent(gateway, images[:1], position)
    assert_found(gateway, images[1:], position)
    assert gateway.send_request("GET", f"/v1/images/{first_id}").error == (404, "not_found")
    assert_found(gateway, images[:1], gateway.upload_images(images[:1]))


def test_upload_replaces_a_known_image(gateway, images, first_id):
    old_record = gateway.call_endpoint("GET", f"/v1/images/{first_id}")
    total = sum(gateway.count_images(gateway.change_visibility([first_id + 1], mode="public")))
    replacement = make_image(first_id + 9, merchant_id=first_id + 1) | {"image_id": first_id}
    position = gateway.upload_images([replacement])
    assert_found(gateway, [replacement], position)
    assert find_ids(gateway, images[0], position, min_score=0.9) == []
    assert first_id not in find_ids(gateway, replacement, position, merchant_ids=[first_id])
    record = gateway.call_endpoint("GET", f"/v1/images/{first_id}")
    assert (record["tier"], int(record["log_position"])) == ("hot", position)
    assert record["uploaded_at"] >= old_record["uploaded_at"]
    assert sum(gateway.count_images(position)) == total
    assert_found(gateway, [replacement], gateway.delist_products([first_id]))


def test_delisting_hides_earlier_and_later_images_until_relisting(gateway, images, first_id):
    gateway.delist_products([first_id])
    later_image = make_image(first_id + 5, product_id=first_id, merchant_id=first_id)
    gateway.upload_images([later_image])
    position = gateway.delete_images([first_id + 1])
    assert_absent(gateway, [*images[:2], later_image], position)
    assert_found(gateway, images[2:], position)
    assert gateway.call_endpoint("GET", f"/v1/images/{first_id}")["listed"] is False
    gateway.run_handoff(position)
    gateway.run_rebuild()
    assert_absent(gateway, [*images[:2], later_image])
    position = gateway.relist_products([first_id])
    assert_found(gateway, [images[0], later_image], position)
    assert_absent(gateway, images[1:2], position)


@pytest.mark.parametrize(("kind", "deleted_count"), [("product", 2), ("merchant", 3)])
def test_delete_by_owner_keeps_later_uploads(gateway, images, first_id, kind, deleted_count):
    gateway.write_items(f"/v1/{kind}s/delete", f"{kind}_ids", [first_id])
    later_image = make_image(first_id + 5, product_id=first_id, merchant_id=first_id)
    position = gateway.upload_images([later_image])
    for move_images in (lambda: None, lambda: gateway.run_handoff(position), gateway.run_rebuild):
        move_images()
        assert_absent(gateway, images[:deleted_count], position)
        assert_found(gateway, [*images[deleted_count:], later_image], position)


def test_last_copy_of_an_image_in_one_write_wins(gateway, first_id):
    copies = [make_image(first_id, merchant_id=first_id, vector=make_vector(n)) for n in (1, 2)]
    position = gateway.upload_images(copies)
    assert [find_ids(gateway, copy, position, min_score=0.9) for copy in copies] == [[], [first_id]]


def test_each_item_has_its_own_position(gateway, first_id):
    position = gateway.upload_images(
        make_images(range(first_id, first_id + 1000), merchant_id=first_id)
    )
    page = gateway.call_endpoint("GET", f"/v1/merchants/{first_id}/images?limit=1000")
    positions = [int(record["log_position"]) for record in page["images"]]
    assert positions == list(range(position - 999, position + 1))


@pytest.mark.parametrize(
    ("fields", "expected_error"),
    [({"vector": [0] * 64}, (400, "invalid_argument")), ({"merchant_id": 5}, (409, "conflict"))],
)
def test_one_invalid_item_rejects_the_whole_write(gateway, first_id, fields, expected_error):
    items = make_images(range(first_id, first_id + 4), merchant_id=first_id)
    items[3] |= fields
    response = gateway.send_request("POST", "/v1/images", {"images": items})
    assert response.error == expected_error
    assert f"images[3].{next(iter(fields))}" in response.text
    assert gateway.send_request("GET", f"/v1/images/{first_id}").status == 404


def test_equal_scores_rank_the_newest_upload_first(module_cluster, gateway, first_id):
    image_ids = [first_id + offset for offset in (3, 0, 5, 1, 4, 2)]
    copies = make_images(image_ids, merchant_id=first_id, vector=make_vector(first_id))
    position = fill_tiers(module_cluster, copies[:3], copies[3:])
    for seed in range(10):
        query = {"vector": make_vector(seed, center=copies[0]["vector"], spread=0.05 * seed)}
        assert find_ids(gateway, query, position, limit=6) == image_ids[::-1]


def test_late_duplicate_does_not_undo_a_delete(module_cluster, first_id):
    first_gateway, second_gateway = module_cluster.gateways
    image = make_image(first_id, merchant_id=first_id)
    headers = {"Idempotency-Key": f"upload-{first_id}"}
    original = first_gateway.send_request("POST", "/v1/images", {"images": [image]}, headers)
    first_gateway.delete_images([first_id])
    duplicate = second_gateway.send_request("POST", "/v1/images", {"images": [image]}, headers)
    assert (duplicate.status, duplicate.body) == (200, original.body)
    assert_absent(second_gateway, [image], second_gateway.delete_images([first_id + 1]))


def test_idempotency_key_with_another_request_conflicts(gateway, first_id):
    def send_write(action, product_id):
        body, headers = {"product_ids": [product_id]}, {"Idempotency-Key": f"key-{first_id}"}
        return gateway.send_request("POST", f"/v1/products/{action}", body, headers).status

    assert send_write("delist", first_id) == 200
    assert send_write("delist", first_id + 1) == send_write("relist", first_id) == 409


def test_rejected_write_does_not_consume_its_idempotency_key(gateway, first_id):
    body = {"images": [make_image(first_id, merchant_id=first_id + 1)]}
    headers = {"Idempotency-Key": f"key-{first_id}"}
    assert gateway.send_request("POST", "/v1/images", body, headers).status == 409
    gateway.change_visibility([first_id + 1], mode="public")
    assert gateway.send_request("POST", "/v1/images", body, headers).status == 200


def test_concurrent_duplicates_get_one_position(module_cluster, first_id):
    def send_write(gateway):
        body, headers = {"image_ids": [first_id]}, {"Idempotency-Key": f"key-{first_id}"}
        return gateway.send_request("POST", "/v1/images/delete", body, headers).body["log_position"]

    with ThreadPoolExecutor(16) as executor:
        assert len(set(executor.map(send_write, module_cluster.gateways * 8))) == 1


@pytest.mark.parametrize("encode_id", [int, str])
@pytest.mark.parametrize("value", [0, 2**32, 2**53, 2**53 + 1, 2**63, 2**64 - 1])
def test_extreme_ids_round_trip_without_touching_a_neighbor(module_cluster, value, encode_id):
    gateway = module_cluster.gateway
    image, neighbor = (make_image(item_id, merchant_id=item_id) for item_id in (value, value ^ 1))
    id_fields = ("image_id", "product_id", "merchant_id")
    encoded_image = image | dict.fromkeys(id_fields, encode_id(value))
    position = fill_tiers(module_cluster, [], [encoded_image, neighbor])
    for tier in ("hot", "cold"):
        answer = gateway.search_until_complete(
            image["vector"], merchant_ids=[encode_id(value)], min_log_position=position
        )
        (hit,) = answer["hits"]
        assert [hit[field] for field in (*id_fields, "tier")] == [str(value)] * 3 + [tier]
        assert gateway.call_endpoint("GET", f"/v1/images/{value}")["image_id"] == str(value)
        gateway.run_handoff(position)
    position = gateway.delete_images([encode_id(value)])
    assert_absent(gateway, [image], position)
    assert_found(gateway, [neighbor], position)


def test_idle_hot_nodes_link_their_last_few_rows(cluster):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    position = gateway.upload_images(make_images(range(5)))

    def are_rows_linked():
        nodes = [node for node in gateway.get_status()["nodes"] if node["role"] == "hot"]
        return all(
            int(node["applied_position"]) >= position and node["metrics"]["unlinked_rows"] == 0
            for node in nodes
        )

    wait_until(are_rows_linked, "no unlinked row", 20)
