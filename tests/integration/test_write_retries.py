"""Idempotency keys and retries on every write endpoint."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.harness.gateway import Gateway
from tests.harness.images import make_image, make_vector
from tests.harness.polling import wait_until

WRITES = [
    ("POST", "/v1/merchants/visibility", {"changes": [{"merchant_id": 2, "mode": "public"}]}),
    ("PUT", "/v1/merchants/2/visibility", {"mode": "suspended"}),
    ("POST", "/v1/images", {"images": [make_image(1)]}),
    (
        "PUT",
        "/v1/products/1/images",
        {"merchant_id": 1, "images": [{"image_id": 2, "vector": make_vector(2)}]},
    ),
    ("POST", "/v1/images/delete", {"image_ids": [1]}),
    ("POST", "/v1/products/delete", {"product_ids": [1]}),
    ("POST", "/v1/products/delist", {"product_ids": [1]}),
    ("POST", "/v1/products/relist", {"product_ids": [1]}),
    ("POST", "/v1/merchants/delete", {"merchant_ids": [2]}),
]


def create_writer(gateway, name):
    reply = gateway.call_endpoint("POST", "/v1/admin/keys", {"name": name, "scopes": ["write"]})
    writer = Gateway(gateway.url, reply["key"])
    wait_until(lambda: writer.change_visibility([1], mode="public"), "the new key")
    return writer


def test_idempotency_key_belongs_to_the_api_key(module_cluster):
    writers = [create_writer(module_cluster.gateway, name) for name in ("stock", "moderation")]
    for index, (method, path, body) in enumerate(WRITES):
        headers = {"Idempotency-Key": str(index)}
        first, second, *retries = (
            int(writer.send_request(method, path, body, headers).body["log_position"])
            for writer in writers * 2
        )
        assert first < second, path
        assert retries == [first, second], path
    headers = {"Idempotency-Key": "0"}
    assert writers[0].send_request(*WRITES[4], headers).status == 409
    assert module_cluster.gateway.send_request(*WRITES[4], headers).status == 200


def test_other_body_with_the_same_effect_conflicts(module_cluster):
    gateway = module_cluster.gateway
    gateway.change_visibility([1], mode="public")
    uploads = [
        ("POST", "/v1/images", {"images": [make_image(3) | {"vector": [scale] * 64}]})
        for scale in (1, 2)
    ]
    replacements = [
        ("PUT", f"/v1/products/{product_id}/images", {"merchant_id": merchant_id, "images": []})
        for product_id, merchant_id in ((1, 1), (1, 2), (2, 2))
    ]
    pairs = [uploads, replacements[:2], replacements[1:], (replacements[0], WRITES[5]), WRITES[6:8]]
    for index, ((method, path, body), other) in enumerate(pairs):
        headers = {"Idempotency-Key": f"pair-{index}"}
        first = gateway.send_request(method, path, body, headers)
        assert (first.status, gateway.send_request(*other, headers).status) == (200, 409), index
        reordered_body = dict(reversed(body.items()))
        assert gateway.send_request(method, path, reordered_body, headers).body == first.body


@pytest.mark.parametrize("has_key", [True, False])
def test_repeated_relistings_are_acknowledged(module_cluster, has_key):
    gateway = module_cluster.gateway
    product_ids = range(1000 + 300 * has_key, 1300 + 300 * has_key)

    def relist_product(product_id):
        headers = {"Idempotency-Key": f"relist-{product_id}"} if has_key else {}
        body = {"product_ids": [product_id]}
        return gateway.send_request("POST", "/v1/products/relist", body, headers, 2).status

    with ThreadPoolExecutor(100) as executor:
        for attempt in range(3):
            assert set(executor.map(relist_product, product_ids)) == {200}
            if attempt == 1:
                gateway.delist_products(product_ids)
