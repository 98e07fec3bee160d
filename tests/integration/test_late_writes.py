"""Requests that wait in the sockets of a paused gateway do not undo later ones."""

import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from tests.harness.images import make_images
from tests.harness.polling import wait_until

MAX_WRITE_AGE_S = 5
RELISTING = ("POST", "/v1/products/relist", {"product_ids": [1]})


def format_request(gateway, method, path, body, padding_bytes=0):
    content = json.dumps(body) + " " * padding_bytes
    headers = f"Host: a\r\nAuthorization: Bearer {gateway.key}\r\nContent-Length: {len(content)}"
    return f"{method} {path} HTTP/1.1\r\n{headers}\r\n\r\n{content}".encode()


def open_connection(gateway):
    url = urlsplit(gateway.url)
    return socket.create_connection((url.hostname, url.port), timeout=60)


def exchange_bytes(connection, request):
    with connection:
        connection.sendall(request)
        return connection.recv(len("HTTP/1.1 200"))


def test_paused_gateway_drops_old_and_abandoned_changes(cluster):
    gateway, paused = cluster.gateways
    gateway.change_visibility([1], mode="suspended")
    gateway.call_endpoint("POST", "/v1/admin/keys", {"name": "feed", "scopes": ["write"]})
    publication = format_request(paused, "PUT", "/v1/merchants/1/visibility", {"mode": "public"})
    requests = [
        publication,
        format_request(paused, *RELISTING) + publication,
        # The end of this body reaches the gateway's socket only after the pause.
        format_request(paused, "POST", "/v1/images", {"images": make_images([1])}, 1 << 20),
        format_request(paused, "POST", "/v1/admin/keys", {"name": "late", "scopes": ["admin"]}),
        format_request(paused, "DELETE", "/v1/admin/keys/feed", {}),
    ]
    cluster.pause_nodes("gateway-1")
    with ThreadPoolExecutor(len(requests)) as pool, open_connection(paused) as pipeline:
        pipeline.sendall(publication)
        replies = pool.map(exchange_bytes, [open_connection(paused) for _ in requests], requests)
        time.sleep(MAX_WRITE_AGE_S + 2)
        pipeline.sendall(format_request(paused, "GET", "/livez", {}))
        cluster.resume_nodes("gateway-1")
        assert pipeline.recv(len("HTTP/1.1 503")) == b"HTTP/1.1 503"
    assert list(replies) == [b"HTTP/1.1 503"] * len(requests)

    wait_until(paused.is_ready, "the resumed gateway")
    cluster.pause_nodes("gateway-1")
    with open_connection(paused) as connection:
        connection.sendall(publication)
        connection.shutdown(socket.SHUT_WR)
        time.sleep(0.5)
        cluster.resume_nodes("gateway-1")
        assert connection.recv(len("HTTP/1.1 503")) == b"HTTP/1.1 503"

    assert paused.call_endpoint("GET", "/v1/merchants/1/visibility")["mode"] == "suspended"
    assert paused.count_images() == (0, 0)
    keys = paused.call_endpoint("GET", "/v1/admin/keys")["keys"]
    assert sorted(key["name"] for key in keys) == ["admin", "feed"]
