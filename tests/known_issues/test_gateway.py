"""Open bugs of the HTTP API."""

from functools import partial

from tests.harness.images import make_vector
from tests.harness.polling import wait_until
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


@known_issue(reason="every gateway and search node holds all rules in memory")
def test_write_of_150000_buyers_is_always_valid(start_cluster):
    gateway = start_cluster({"cold:node.memory_mb": 40}).gateway
    rules = {"mode": "approved_only", "approved_buyers": list(range(150_000))}

    def try_write(path):
        status = gateway.send_request("PUT", path, rules).status
        return status if status != 429 else None

    for merchant_id in range(10):
        path = f"/v1/merchants/{merchant_id}/visibility"
        status = wait_until(partial(try_write, path), "a final reply")
        check_promise(status != 507, f"merchant_id={merchant_id} got status=507")
        assert status == 200
