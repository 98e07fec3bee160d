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
