"""No resource has an entity tag, and a request with a false condition changes nothing."""

import pytest

from tests.harness.images import make_images
from tests.integration.scenarios import fill_tiers

TAG = '"v1", W/"v2"'
PAST_DATE = "Sat, 01 Jan 2000 00:00:00 GMT"
RULE = {"mode": "suspended"}


@pytest.fixture(scope="module")
def gateway(module_cluster):
    fill_tiers(module_cluster, [], make_images([5], product_id=5, merchant_id=1))
    body = {"name": "kept", "scopes": ["search"]}
    module_cluster.gateway.call_endpoint("POST", "/v1/admin/keys", body)
    return module_cluster.gateway


@pytest.mark.parametrize(
    ("method", "path", "body", "condition", "expected_status"),
    [
        ("PUT", "/v1/products/5/images", {"merchant_id": 1, "images": []}, ("If-Match", TAG), 412),
        ("PUT", "/v1/products/5/images", {"merchant_id": 1, "images": []}, ("If-Match", ""), 412),
        (
            "PUT",
            "/v1/products/5/images",
            {"merchant_id": 1, "images": []},
            ("If-None-Match", "*"),
            412,
        ),
        ("PUT", "/v1/merchants/1/visibility", RULE, ("If-Match", TAG), 412),
        ("PUT", "/v1/merchants/1/visibility", RULE, ("If-None-Match", "*"), 412),
        ("PUT", "/v1/merchants/9/visibility", RULE, ("If-Match", "*"), 412),
        ("PUT", "/v1/merchants/9/visibility", RULE, ("If-None-Match", "*"), 400),
        ("POST", "/v1/images/delete", {"image_ids": [5]}, ("If-Match", TAG), 412),
        ("POST", "/v1/products/delist", {"product_ids": [5]}, ("If-Match", "*"), 412),
        ("DELETE", "/v1/admin/keys/kept", None, ("If-Match", TAG), 412),
        ("DELETE", "/v1/admin/keys/kept", None, ("If-Match", "*"), 412),
        ("DELETE", "/v1/admin/keys/kept", None, ("If-None-Match", "*"), 412),
    ],
)
def test_false_condition_changes_nothing(gateway, method, path, body, condition, expected_status):
    assert gateway.send_request(method, path, body, dict([condition])).status == expected_status
    assert gateway.call_endpoint("GET", "/v1/images/5")["listed"]
    assert gateway.call_endpoint("GET", "/v1/merchants/1/visibility")["mode"] == "public"
    assert gateway.send_request("GET", "/v1/merchants/9/visibility").status == 404
    assert "kept" in [key["name"] for key in gateway.call_endpoint("GET", "/v1/admin/keys")["keys"]]


@pytest.mark.parametrize(
    "condition", [("If-Match", "*"), ("If-None-Match", TAG), ("If-Unmodified-Since", PAST_DATE)]
)
def test_write_with_a_true_or_inapplicable_condition_is_applied(gateway, condition):
    path = "/v1/merchants/2/visibility"
    gateway.call_endpoint("PUT", path, {"mode": "public"})
    assert gateway.send_request("PUT", path, RULE, dict([condition])).status == 200
    assert gateway.call_endpoint("GET", path)["mode"] == "suspended"


@pytest.mark.parametrize("method", ["GET", "HEAD"])
@pytest.mark.parametrize("path", ["/v1/images/5", "/v1/status", "/metrics", "/"])
def test_read_evaluates_conditions(gateway, method, path):
    statuses = [
        gateway.send_request(method, path, headers={name: value}).status
        for name in ("If-Match", "If-None-Match")
        for value in (TAG, "*")
    ]
    assert statuses == [412, 200, 200, 304]


def test_errors_take_precedence_over_conditions(gateway):
    headers = {"If-Match": TAG}
    assert gateway.send_request("GET", "/v1/images/6", headers=headers).status == 404
    headers["Authorization"] = "Bearer unknown"
    assert gateway.send_request("PUT", "/v1/merchants/1/visibility", RULE, headers).status == 401
