"""Open bugs of the HTTP API."""

import pytest

from tests.harness.images import make_vector
from tests.integration.test_write_retries import create_writer
from tests.known_issues.expectation import check_promise, known_issue


def make_replacement(image_id, **fields):
    images = [{"image_id": image_id, "vector": make_vector(image_id)}]
    return {"merchant_id": 1, "images": images, **fields}


@known_issue(reason="nothing orders a removal without a version against a later request")
def test_retry_of_an_unsaved_event_does_not_undo_a_later_deletion(module_cluster):
    gateway = module_cluster.gateway
    gateway.change_visibility([1], mode="public")
    gateway.call_endpoint("PUT", "/v1/products/1/images", make_replacement(1, version=10))
    gateway.delete_images([1])
    gateway.call_endpoint("PUT", "/v1/products/1/images", make_replacement(1, version=11))
    check_promise(gateway.send_request("GET", "/v1/images/1").status == 404, "image_id=1 is back")


@known_issue(reason="the log does not know the products of an image or merchant")
@pytest.mark.parametrize(("kind", "item_id"), [("image", 20), ("merchant", 21)])
def test_late_deletion_keeps_the_images_of_a_newer_put(module_cluster, kind, item_id):
    gateway = module_cluster.gateway
    gateway.change_visibility([item_id], mode="public")
    replacement = make_replacement(item_id, merchant_id=item_id, version=13)
    gateway.call_endpoint("PUT", f"/v1/products/{item_id}/images", replacement)
    assert gateway.send_request("GET", f"/v1/images/{item_id}").status == 200
    deletion = {f"{kind}_ids": [item_id], "versions": [12]}
    gateway.call_endpoint("POST", f"/v1/{kind}s/delete", deletion)
    status = gateway.send_request("GET", f"/v1/images/{item_id}").status
    check_promise(status != 404, f"version=12 deleted image_id={item_id} of version=13")


@known_issue(reason="nothing links a new API key to a predecessor that is still valid")
def test_retry_before_the_old_key_is_revoked_applies_once(module_cluster):
    write = ("POST", "/v1/products/relist", {"product_ids": [2]}, {"Idempotency-Key": "relist"})
    writers = [create_writer(module_cluster.gateway, name) for name in ("old", "new")]
    first, retry = (writer.send_request(*write).body["log_position"] for writer in writers)
    check_promise(first == retry, f"the write has positions {first} and {retry}")


@known_issue(reason="the log cannot tell a revoked key's successor from another client")
def test_equal_write_of_a_revoked_key_takes_effect(module_cluster):
    gateway = module_cluster.gateway
    write = ("POST", "/v1/products/delist", {"product_ids": [4]}, {"Idempotency-Key": "delist"})
    assert create_writer(gateway, "revoked").send_request(*write).status == 200
    gateway.relist_products([4])
    gateway.call_endpoint("DELETE", "/v1/admin/keys/revoked")
    status = create_writer(gateway, "unrelated").send_request(*write).status
    check_promise(status != 409, "another key's write got status=409")
