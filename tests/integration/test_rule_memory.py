"""Visibility rules stay within the memory of the nodes that hold them."""

from tests.harness.polling import wait_until


def test_rules_that_do_not_fit_the_smallest_node_are_refused(start_cluster):
    gateway = start_cluster({"cold:node.memory_mb": 40}).gateway
    rules = {"mode": "approved_only", "approved_buyers": list(range(400_000))}

    def get_write_status(merchant_id, body):
        return gateway.send_request("PUT", f"/v1/merchants/{merchant_id}/visibility", body).status

    assert get_write_status(1, rules) == 200
    assert get_write_status(2, rules) in (429, 507)
    wait_until(lambda: get_write_status(2, rules) == 507, "the permanent refusal")
    exchange = {
        "revoke_buyers": list(range(300_000)),
        "approve_buyers": list(range(400_000, 690_000)),
    }
    gateway.change_visibility([1], **exchange)
    assert get_write_status(1, {"mode": "suspended"}) == 200
    wait_until(lambda: get_write_status(2, rules) == 200, "the freed memory")


def test_stale_rules_need_no_memory(start_cluster):
    gateway = start_cluster({"cold:node.memory_mb": 40}).gateway
    path, buyer_ids = "/v1/merchants/1/visibility", list(range(900_000))
    gateway.call_endpoint("PUT", path, {"mode": "suspended", "version": 2})
    rules = {"mode": "approved_only", "approved_buyers": buyer_ids}
    assert gateway.send_request("PUT", path, rules | {"version": 3}).status in (429, 507)
    assert gateway.call_endpoint("PUT", path, rules | {"version": 2})["stale_ids"] == ["1"]
