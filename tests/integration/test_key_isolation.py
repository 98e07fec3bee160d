"""What an API key can learn, continue or repeat."""

import json
import socket
from urllib.parse import urlsplit

from tests.harness.gateway import DEFAULT_BUYER, Gateway
from tests.harness.images import make_images, make_vector
from tests.integration.scenarios import fill_tiers
from tests.integration.test_late_writes import format_request, open_connection
from tests.integration.test_write_retries import create_writer


def test_redundant_write_of_a_revoked_key_does_not_conflict(module_cluster):
    gateway = module_cluster.gateway
    rules_path = "/v1/merchants/4/visibility"
    writes = [
        ("POST", "/v1/products/delist", {"product_ids": [4]}, {"Idempotency-Key": "delist"}),
        ("POST", "/v1/products/relist", {"product_ids": [5]}, {"Idempotency-Key": "relist"}),
        ("PUT", rules_path, {"mode": "public", "version": 1}, {"Idempotency-Key": "rules"}),
    ]
    for name in ("revoked", "unrelated"):
        writer = create_writer(gateway, name)
        gateway.change_visibility([4], mode="suspended")
        assert [writer.send_request(*write).status for write in writes] == [200] * 3
        gateway.call_endpoint("DELETE", f"/v1/admin/keys/{name}")
    assert gateway.call_endpoint("GET", rules_path)["mode"] == "suspended"


def test_revocation_ends_a_reply_in_progress(module_cluster):
    gateway = module_cluster.gateway
    buyer_ids = list(range(10**18, 10**18 + 100_000))
    gateway.change_visibility([5], approve_buyers=buyer_ids)
    reader = create_writer(gateway, "reader")
    with socket.socket() as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 16)
        connection.settimeout(30)
        connection.connect((urlsplit(gateway.url).hostname, urlsplit(gateway.url).port))
        connection.sendall(format_request(reader, "GET", "/v1/merchants/5/visibility", {}))
        assert connection.recv(len("HTTP/1.1 200")) == b"HTTP/1.1 200"
        gateway.call_endpoint("DELETE", "/v1/admin/keys/reader")
        with connection.makefile("rb") as reply:
            assert len(reply.read(10**6)) < 10**6


def test_bulk_edits_leave_memory_for_removals_of_the_same_key(start_cluster):
    gateway = start_cluster({"gateway:node.memory_mb": 256}).gateway
    headers = f"Host: a\r\nAuthorization: Bearer {gateway.key}\r\nContent-Length: {8 << 20}"
    request = (
        f"PUT /v1/merchants/1/visibility HTTP/1.1\r\n{headers}\r\nExpect: 100-continue\r\n\r\n"
    )
    with open_connection(gateway) as first, open_connection(gateway) as second:
        for connection in (first, second):
            connection.sendall(request.encode())
            assert connection.recv(len("HTTP/1.1 100")) == b"HTTP/1.1 100"
        large_edit = json.dumps({"mode": "public"}) + " " * 100_000
        assert gateway.send_request("PUT", "/v1/merchants/2/visibility", large_edit).status == 429
        assert gateway.delist_products(range(10**18, 10**18 + 1000)) > 0


def test_search_key_cannot_tell_a_hidden_image_from_an_unknown_one(cluster):
    gateway = cluster.gateway
    fill_tiers(cluster, make_images(range(20)), make_images([20]))
    position = gateway.change_visibility([1], mode="suspended")
    key = gateway.call_endpoint("POST", "/v1/admin/keys", {"name": "shop", "scopes": ["search"]})
    shop = Gateway(gateway.url, key["key"])
    statistics = shop.search_until_complete(make_vector(1), min_log_position=position)["stats"]
    assert [name for name, value in statistics.items() if value] == ["took_ms"]

    cluster.pause_nodes(*cluster.get_node_names("cold"))
    for image_id in (20, 21):
        body = {"image_id": image_id, "buyer": DEFAULT_BUYER, "min_log_position": position}
        assert shop.send_request("POST", "/v1/search", body).error == (503, "incomplete_coverage")

    cluster.pause_nodes(*cluster.get_node_names("hot"))
    for image_id in (20, 21):
        response = shop.send_request("POST", "/v1/search", body | {"image_id": image_id})
        assert response.body["error"]["message"] == (
            "image_id: the image was not found, and a partition did not answer"
        )
