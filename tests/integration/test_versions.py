"""Versions of product images, listing states and merchant rules."""

import itertools

import pytest

from tests.harness.images import make_image, make_vector

UNUSED_IDS = itertools.count(100, 100)


@pytest.fixture
def gateway(module_cluster):
    module_cluster.gateway.change_visibility([1], mode="public")
    return module_cluster.gateway


@pytest.fixture
def item_id():
    return next(UNUSED_IDS)


def put_images(gateway, product_id, image_ids, merchant_id=1, **fields):
    images = [{"image_id": image_id, "vector": make_vector(image_id)} for image_id in image_ids]
    body = {"merchant_id": merchant_id, "images": images, **fields}
    return gateway.send_request("PUT", f"/v1/products/{product_id}/images", body)


def post_products(gateway, action, product_ids, headers=None, **fields):
    body = {"product_ids": product_ids, **fields}
    return gateway.send_request("POST", f"/v1/products/{action}", body, headers)


def get_listing(gateway, product_id):
    images = gateway.call_endpoint("GET", f"/v1/products/{product_id}/images")["images"]
    return {int(image["image_id"]): image["listed"] for image in images}


def test_replacement_and_delete_share_a_version(gateway, item_id):
    assert put_images(gateway, item_id, [item_id], version=0).body["stale_ids"] == []
    position = post_products(gateway, "delete", [item_id], versions=[5]).body["log_position"]
    reply = put_images(gateway, item_id, [item_id + 1], version="5").body
    assert reply["stale_ids"] == [str(item_id)]
    assert int(reply["log_position"]) >= int(position)
    assert get_listing(gateway, item_id) == {}

    assert put_images(gateway, item_id, [item_id + 2]).body.keys() == {"log_position"}
    assert put_images(gateway, item_id, [], version=4).body["stale_ids"] == [str(item_id)]
    assert get_listing(gateway, item_id) == {item_id + 2: True}
    assert put_images(gateway, item_id, [], version=2**64 - 1).body["stale_ids"] == []
    assert get_listing(gateway, item_id) == {}


def test_images_listing_and_rules_have_separate_versions(gateway, item_id):
    path = f"/v1/merchants/{item_id}/visibility"
    assert gateway.call_endpoint("PUT", path, {"mode": "public", "version": 9})["stale_ids"] == []
    assert put_images(gateway, item_id, [item_id], version=8).body["stale_ids"] == []
    assert post_products(gateway, "delist", [item_id], versions=[7]).body["stale_ids"] == []
    reply = gateway.call_endpoint("PUT", path, {"mode": "suspended", "version": 8})
    assert reply["stale_ids"] == [str(item_id)]
    assert gateway.call_endpoint("GET", path)["mode"] == "public"
    assert get_listing(gateway, item_id) == {item_id: False}


def test_retry_of_an_unsaved_event_undoes_no_later_removal(gateway, item_id):
    deleted_id, suspended_id = item_id + 1, item_id + 2
    gateway.change_visibility([deleted_id], mode="public")
    change = {"merchant_id": suspended_id, "mode": "suspended", "version": 12}
    for path, body in (
        ("/v1/images/delete", {"image_ids": [item_id], "versions": [12]}),
        ("/v1/merchants/delete", {"merchant_ids": [deleted_id], "versions": [12]}),
        ("/v1/merchants/visibility", {"changes": [change]}),
    ):
        assert gateway.call_endpoint("POST", path, body)["stale_ids"] == []

    assert put_images(gateway, item_id, [item_id, item_id + 9], version=11).status == 200
    assert get_listing(gateway, item_id) == {item_id + 9: True}
    assert put_images(gateway, deleted_id, [deleted_id], deleted_id, version=11).status == 200
    assert get_listing(gateway, deleted_id) == {}
    path = f"/v1/merchants/{suspended_id}/visibility"
    gateway.call_endpoint("PUT", path, {"mode": "public", "blocked_buyers": [9], "version": 11})
    rules = gateway.call_endpoint("GET", path)
    assert (rules["mode"], rules["blocked_buyers"]) == ("suspended", ["9"])


def test_other_items_apply_and_a_retry_gets_the_first_reply(module_cluster, gateway, item_id):
    product_ids = [item_id, item_id + 1, item_id + 2, item_id + 2]
    gateway.upload_images([make_image(product_id) for product_id in product_ids])
    post_products(gateway, "relist", product_ids[:2], versions=[5, 5])
    headers, versions = {"Idempotency-Key": "partly stale"}, [6, 5, 3, 2]
    reply = post_products(gateway, "delist", product_ids, headers, versions=versions).body
    assert reply["stale_ids"] == [str(item_id + 1), str(item_id + 2)]
    states = [get_listing(gateway, product_id)[product_id] for product_id in product_ids[:3]]
    assert states == [False, True, False]

    other_gateway = module_cluster.gateways[1]
    retry = post_products(other_gateway, "delist", product_ids, headers, versions=versions)
    assert retry.body == reply
    assert post_products(gateway, "delist", product_ids, headers, versions=[9] * 4).status == 409


@pytest.mark.parametrize("options", [(), ("--as-uploads",)])
def test_redelivered_events_undo_nothing_after_an_export_and_import(
    start_cluster, tmp_path, options
):
    source, target = start_cluster(), start_cluster()
    rules_path = "/v1/merchants/1/visibility"
    source.gateway.call_endpoint("PUT", rules_path, {"mode": "suspended", "version": 7})
    put_images(source.gateway, 1, [1], version=7)
    post_products(source.gateway, "delete", [2], versions=[7])
    source.gateway.call_endpoint("POST", "/v1/images/delete", {"image_ids": [4], "versions": [9]})
    delisted_ids = [1, *range(10, 11_000), 2**64 - 1]
    batches = [delisted_ids[index : index + 1000] for index in range(0, len(delisted_ids), 1000)]
    for batch in batches:
        post_products(source.gateway, "delist", batch, versions=[7] * len(batch))
    for shard in ("1/2", "0/2"):
        source.run_cli("export", "--output", tmp_path / "export", "--shard", shard)
    target.run_cli("import", "--export", tmp_path / "export", *options)

    gateway = target.gateway
    for batch in batches:
        reply = post_products(gateway, "relist", batch, versions=[6] * len(batch)).body
        assert reply["stale_ids"] == list(map(str, batch))
    assert put_images(gateway, 2, [2], version=7).body["stale_ids"] == ["2"]
    reply = gateway.call_endpoint("PUT", rules_path, {"mode": "public", "version": 6})
    assert reply["stale_ids"] == ["1"]
    assert put_images(gateway, 1, [3, 4], version=8).body["stale_ids"] == []
    assert (get_listing(gateway, 1), get_listing(gateway, 2)) == ({3: False}, {})


def test_rejected_write_stores_no_version(gateway, item_id):
    assert put_images(gateway, item_id, [item_id], merchant_id=item_id, version=9).status == 409
    assert put_images(gateway, item_id, [item_id], version=1).body["stale_ids"] == []


@pytest.mark.parametrize("versions", [[], [1], [1, 2, 3], [1, -1], [1, None], [1, 2**64], 1, None])
def test_invalid_versions_get_400(gateway, versions):
    response = post_products(gateway, "delist", [1, 2], versions=versions)
    assert response.error == (400, "invalid_argument")
    assert "versions" in response.body["error"]["message"]
