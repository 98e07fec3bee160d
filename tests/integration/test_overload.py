"""One client's connections cannot exclude others, and the gateway outlives routine signals."""

import json
import signal
import socket
from contextlib import ExitStack
from urllib.parse import urlsplit

import pytest

from tests.harness.gateway import DEFAULT_BUYER, Gateway
from tests.harness.images import get_hit_ids, make_images
from tests.harness.polling import wait_until
from tests.integration.scenarios import fill_tiers

CONNECTION_LIMIT = 20
IMAGES = make_images(range(10))


@pytest.fixture
def cluster(start_cluster):
    cluster = start_cluster({"gateway.max_connections": CONNECTION_LIMIT, "gateway.threads": 1})
    fill_tiers(cluster, [], IMAGES)
    return cluster


def open_socket(gateway):
    return socket.create_connection(("127.0.0.1", urlsplit(gateway.url).port), timeout=30)


def create_search_client(gateway):
    body = {"name": "storefront", "scopes": ["search"]}
    return Gateway(gateway.url, gateway.call_endpoint("POST", "/v1/admin/keys", body)["key"])


def make_waiting_search(key):
    fields = {"min_log_position": 10**12, "timeout_ms": 60_000}
    body = json.dumps({"vector": IMAGES[0]["vector"], "buyer": DEFAULT_BUYER, **fields})
    headers = f"Host: a\r\nAuthorization: Bearer {key}\r\nContent-Length: {len(body)}"
    return f"POST /v1/search HTTP/1.1\r\n{headers}\r\n\r\n{body}".encode()


@pytest.mark.parametrize("sent_bytes", [0, 20, 500, None], ids=["silent", "headers", "body", "all"])
def test_search_key_that_fills_every_connection_excludes_nobody(cluster, sent_bytes):
    request = make_waiting_search(create_search_client(cluster.gateway).key)
    with ExitStack() as stack:
        for _ in range(30 * CONNECTION_LIMIT):
            stack.enter_context(open_socket(cluster.gateway)).sendall(request[:sent_bytes])
        assert Gateway(cluster.gateway.url, None).is_ready()
        position = Gateway(cluster.gateway.url, cluster.admin_key).delist_products([0])
        answer = Gateway(cluster.gateway.url, cluster.admin_key).search_vector(
            IMAGES[0]["vector"], min_log_position=position, timeout_ms=5000
        )
    assert sorted(get_hit_ids(answer)) == list(range(1, 10))


def test_abandoned_searches_release_their_connections(cluster):
    client = create_search_client(cluster.gateway)
    for _ in range(2 * CONNECTION_LIMIT):
        with open_socket(client) as connection:
            connection.sendall(make_waiting_search(client.key))
    wait_until(lambda: client.search_vector(IMAGES[0]["vector"]), "search", timeout_s=5)


def test_idle_timeout_is_configurable(start_cluster):
    with open_socket(start_cluster({"gateway.idle_timeout_s": 0.5}).gateway) as connection:
        assert connection.recv(1) == b""


def test_gateway_survives_sighup(cluster):
    cluster.signal_nodes(signal.SIGHUP, "gateway-0")
    assert cluster.gateway.call_endpoint("GET", "/v1/images/%31")["image_id"] == "1"
    assert cluster.get_exited_nodes() == []
