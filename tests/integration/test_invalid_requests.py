"""Invalid input gets a clear error and never reaches the log."""

import http.client
import json
import socket

import pytest

from tests.harness.gateway import DEFAULT_BUYER
from tests.harness.images import make_image, make_images, make_vector

SEARCH = {"vector": make_vector(1), "buyer": DEFAULT_BUYER}


@pytest.fixture
def gateway(module_cluster):
    gateway = module_cluster.gateway
    gateway.change_visibility([1], mode="public")
    yield gateway
    assert gateway.count_images(gateway.delete_images([999])) == (0, 0)
    assert module_cluster.get_exited_nodes() == []


def assert_invalid(response, field=""):
    assert response.error == (400, "invalid_argument")
    assert field in response.body["error"]["message"]


@pytest.mark.parametrize(
    ("field", "values"),
    [
        ("vector", [[], [0] * 64, [1] * 63, [1] * 65, ["1"] * 64, "text"]),
        ("image_id", [1]),
        ("buyer", [{}, 7, {"id": -1}, {"id": 1, "name": "x"}]),
        ("buyer", [{"id": 1, "region": region} for region in (None, "", " DE", "x" * 33, 5)]),
        ("limit", [0, 101, -1, 1.5, True, 2**32 + 1]),
        ("group_by", ["merchant", 1]),
        ("tiers", ["cold", "HOT", ["hot"]]),
        ("match_score", ["high"]),
        ("merchant_ids", [1, "1", [None], [1.5], {}, list(range(1001))]),
        ("merchant_id", [1]),
        ("category_ids", [1, [-1], [65_536], ["1"], [1.5], [0] * 1001]),
        ("max_per_merchant", [0, 101, "1"]),
        ("exclude_product_ids", [["x"], list(range(1001))]),
        ("uploaded_after", ["yesterday", "2027-01-08", "2027-02-30T00:00:00Z", 0, "infinite-past"]),
        ("uploaded_before", ["2027-01-08T00:00:00", ""]),
        ("min_score", [1.1, -1.1, "0"]),
        ("min_log_position", [-1, "x"]),
        ("timeout_ms", [0, 60_001]),
        ("allow_partial", [0, "false"]),
        ("accuracy", ["", "Exact", "approximate", True, 1]),
    ],
)
def test_invalid_search_field_is_named(gateway, field, values):
    for value in (None, *values):
        assert_invalid(gateway.send_request("POST", "/v1/search", SEARCH | {field: value}), field)


@pytest.mark.parametrize("field", SEARCH)
def test_missing_search_field_is_named(gateway, field):
    body = {name: value for name, value in SEARCH.items() if name != field}
    assert_invalid(gateway.send_request("POST", "/v1/search", body), field)


@pytest.mark.parametrize("literal", ["NaN", "Infinity", "1e999", "null", '"1"'])
def test_non_finite_vector_is_rejected(gateway, literal):
    body = json.dumps({"images": [make_image(1, vector=["LITERAL"] + [1] * 63)]})
    assert_invalid(gateway.send_request("POST", "/v1/images", body.replace('"LITERAL"', literal)))


def test_invalid_category_names_the_item_and_field(gateway):
    for value in (None, -1, 65_536, 1.5, True, "1"):
        body = {"images": [make_image(1, category_id=1), make_image(2, category_id=value)]}
        assert_invalid(gateway.send_request("POST", "/v1/images", body), "images[1].category_id")


@pytest.mark.parametrize("field", ["image_id", "product_id", "merchant_id"])
def test_invalid_id_names_the_item_and_field(gateway, field):
    for value in (None, -1, 1.5, True, "", "-1", "+1", " 1", "0x1", "1e3", str(2**64), 2**64, []):
        body = {"images": [make_image(1), make_image(2) | {field: value}]}
        assert_invalid(gateway.send_request("POST", "/v1/images", body), f"images[1].{field}")


@pytest.mark.parametrize(
    ("path", "field", "item"),
    [
        ("/v1/images", "images", make_image(1)),
        ("/v1/images/delete", "image_ids", 1),
        ("/v1/products/delist", "product_ids", 1),
        ("/v1/products/relist", "product_ids", 1),
        ("/v1/products/delete", "product_ids", 1),
        ("/v1/merchants/delete", "merchant_ids", 1),
        ("/v1/merchants/visibility", "changes", {"merchant_id": 1, "mode": "public"}),
    ],
)
def test_write_needs_1_to_1000_items_and_no_other_field(gateway, path, field, item):
    for body in ({}, {field: None}, {field: []}, {field: [item] * 1001}, {field: item}):
        assert_invalid(gateway.send_request("POST", path, body), field)
    assert_invalid(gateway.send_request("POST", path, {field: [item], "extra": 1}), "extra")
    headers = {"Idempotency-Key": "k" * 256}
    assert_invalid(gateway.send_request("POST", path, {field: [item]}, headers), "Idempotency-Key")


@pytest.mark.parametrize(
    "change",
    [
        {"mode": "private"},
        {"approve_buyers": [1], "revoke_buyers": ["1"]},
        {"block_buyers": [1], "unblock_buyers": [1]},
        {"exclude_regions": ["DE"], "include_regions": ["de"]},
        {"blocked_buyers": [1]},
    ],
)
def test_invalid_visibility_change_rejects_the_write(gateway, change):
    changes = [{"merchant_id": 8, "mode": "public"}, {"merchant_id": 9, **change}]
    response = gateway.send_request("POST", "/v1/merchants/visibility", {"changes": changes})
    assert_invalid(response, "changes[1]")
    assert gateway.send_request("GET", "/v1/merchants/8/visibility").status == 404


@pytest.mark.parametrize(
    "body",
    [
        b"",
        b"[]",
        b'{"image_ids": [1]',
        b'{"image_ids": [1]} x',
        b'{"image_ids": [1], "image_ids": [2]}',
        b'{"\xff": 1}',
        pytest.param(b'{"image_ids":' + b"[" * 100_000 + b"]" * 100_000 + b"}", id="deep"),
    ],
)
def test_malformed_json_is_rejected(gateway, body):
    assert_invalid(gateway.send_request("POST", "/v1/images/delete", body))


@pytest.mark.parametrize(
    ("method", "path", "body", "expected_status"),
    [
        ("GET", "/v1/unknown", None, 404),
        ("GET", "/v1/search", None, 405),
        ("DELETE", "/v1/images/1", None, 405),
        ("GET", "/v1/images/abc", None, 400),
        ("GET", "/v1/images/1?unknown=1", None, 400),
        ("GET", "/v1/merchants/1/images?limit=1001", None, 400),
        ("GET", "/v1/merchants/1/images?cursor=x", None, 400),
        ("PUT", "/v1/merchants/1/visibility", {}, 400),
        ("POST", "/v1/count", {"tier": "hot"}, 400),
        ("POST", "/v1/admin/rebuild", {"tier": "hot"}, 400),
        ("POST", "/v1/admin/handoff", {}, 400),
        ("POST", "/v1/admin/handoff", {"up_to_position": 10**12}, 400),
        ("POST", "/v1/admin/keys", {"name": "key", "scopes": ["root"]}, 400),
    ],
)
def test_invalid_request_status(gateway, method, path, body, expected_status):
    status, code = gateway.send_request(method, path, body).error
    assert status == expected_status
    assert code == {400: "invalid_argument", 404: "not_found", 405: "method_not_allowed"}[status]


def test_unknown_field_name_stays_text_in_the_error(gateway):
    name = 'a"\\\n\u00e9'
    body = {"images": make_images([1], **{name: 1})}
    assert_invalid(gateway.send_request("POST", "/v1/images", body), "images[0]")


@pytest.mark.parametrize(
    ("headers", "expected_status"),
    [
        pytest.param(f"Content-Length: {9 << 20}\r\n\r\n", 413, id="large body"),
        pytest.param(f"Padding: {'x' * 17_000}\r\n\r\n", 431, id="large headers"),
        pytest.param("Unfinished: ", 408, id="slow headers"),
    ],
)
def test_request_over_a_limit_is_refused(module_cluster, gateway, headers, expected_status):
    prefix = f"POST /v1/images HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer {gateway.key}\r\n"
    with socket.create_connection(("127.0.0.1", module_cluster.first_port), 15) as connection:
        connection.sendall((prefix + headers).encode())
        response = http.client.HTTPResponse(connection)
        response.begin()
        assert response.status == expected_status
