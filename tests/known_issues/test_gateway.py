"""Open bugs of the HTTP API."""

from functools import partial

from tests.harness.images import make_vector
from tests.harness.polling import wait_until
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
