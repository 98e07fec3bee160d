"""Large replies arrive whole, and clients that do not read them cost other clients nothing."""

import http.client
import json
import re
import resource
import socket
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from urllib.parse import urlsplit

import pytest

from tests.harness.gateway import DEFAULT_BUYER, Gateway
from tests.harness.images import make_images
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until
from tests.integration.scenarios import fill_tiers

pytestmark = pytest.mark.xdist_group("large_replies")

MEMORY_MB = 256
CONNECTION_COUNT = 700
SILENT_NODE_COUNT = 500
FIRST_ID = 10**19
IMAGES = make_images(range(1000), product_id=FIRST_ID, merchant_id=FIRST_ID)
BUYERS = [str(FIRST_ID + index) for index in range(600_000)]
REGIONS = sorted(f"{index:03}".ljust(32, '"') for index in range(1000))
SEARCH = {"vector": IMAGES[0]["vector"], "buyer": DEFAULT_BUYER}

# The most expensive request of each route whose reply can exceed a few hundred bytes.
LARGE_REQUESTS = [
    ("GET", "/v1/merchants/1/visibility", None),
    ("GET", f"/v1/merchants/{FIRST_ID}/images?limit=1000", None),
    ("GET", f"/v1/products/{FIRST_ID}/images?limit=1000", None),
    ("GET", "/v1/images/1", None),
    ("POST", "/v1/search", SEARCH | {"limit": 100, "group_by": "none"}),
    ("GET", "/v1/status", None),
    ("GET", "/v1/admin/keys", None),
    ("GET", "/metrics", None),
    ("GET", "/console/style.css", None),
]


def read_memory_bytes(pid, field):
    return int(re.search(rf"{field}:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) << 10


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    directory = tmp_path_factory.mktemp("replies") / "cluster"
    with LocalCluster(directory, {"gateway:node.memory_mb": MEMORY_MB}) as cluster:
        # Status and metrics list these nodes as silent. Nothing connects to a builder.
        with cluster.config_path.open("a") as config:
            for index in range(SILENT_NODE_COUNT):
                address = f"127.0.{1 + index // 250}.{1 + index % 250}:{cluster.first_port + 99}"
                config.write(f'\n[nodes.silent-{index}]\nrole = "builder"\n')
                config.write(f'address = "{address}"\ndata_dir = "silent-{index}"\n')
        cluster.restart_nodes("gateway-0")
        cluster.wait_until_ready()
        pid = cluster.nodes["gateway-0"].pid
        # Allocations beyond this limit fail. Its allowance is for stacks, which are mostly unused.
        unused_bytes = read_memory_bytes(pid, "VmData") - read_memory_bytes(pid, "RssAnon")
        resource.prlimit(pid, resource.RLIMIT_DATA, ((MEMORY_MB << 20) + unused_bytes,) * 2)
        gateway = cluster.gateway
        for start in range(0, len(BUYERS), 100_000):
            gateway.change_visibility([1], approve_buyers=BUYERS[start : start + 100_000])
        gateway.change_visibility([1], block_buyers=BUYERS[:64], exclude_regions=REGIONS)
        fill_tiers(cluster, [], IMAGES)
        yield cluster


@pytest.fixture(scope="module")
def other_client(cluster):
    body = {"name": "other", "scopes": ["search", "write"]}
    key = cluster.gateway.call_endpoint("POST", "/v1/admin/keys", body)["key"]
    return Gateway(cluster.gateway.url, key)


def open_stalled_connection(gateway, method, path, body=None, request_count=1):
    """Send pipelined requests through a socket whose receive buffer is soon full."""
    text = json.dumps(body) if body else ""
    authorization = f"Authorization: Bearer {gateway.key}\r\n" if path.startswith("/v1") else ""
    request = f"{method} {path} HTTP/1.1\r\nHost: a\r\n{authorization}"
    request += f"Content-Length: {len(text)}\r\n\r\n{text}"
    connection = socket.socket()
    connection.settimeout(30)
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
    connection.connect(("127.0.0.1", urlsplit(gateway.url).port))
    connection.sendall(request.encode() * request_count)
    return connection


def peek_status(connection):
    return int(connection.recv(12, socket.MSG_PEEK | socket.MSG_WAITALL)[9:])


def test_long_lists_arrive_whole_as_of_the_request(cluster):
    with open_stalled_connection(cluster.gateway, "GET", "/v1/merchants/1/visibility") as reader:
        assert peek_status(reader) == 200
        cluster.gateway.change_visibility([1], revoke_buyers=BUYERS[-1:])
        rule = cluster.gateway.call_endpoint("GET", "/v1/merchants/1/visibility")
        assert rule["approved_buyers"] == BUYERS[:-1]
        reader.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 20)
        response = http.client.HTTPResponse(reader)
        response.begin()
        assert json.load(response) == {
            "merchant_id": "1",
            "approved_buyers": BUYERS,
            "blocked_buyers": BUYERS[:64],
            "excluded_regions": REGIONS,
        }


def test_status_and_metrics_of_a_large_cluster_arrive_whole(cluster):
    node_count = len(cluster.nodes) + SILENT_NODE_COUNT
    assert len(cluster.gateway.get_status()["nodes"]) == node_count
    metrics = cluster.gateway.send_request("GET", "/metrics").text
    assert metrics.count("\nkestrel_node_ready{") == node_count
    assert metrics.endswith("\nkestrel_healthy 0\n")


@pytest.mark.parametrize(
    ("method", "path", "body"), LARGE_REQUESTS, ids=[path for _, path, _ in LARGE_REQUESTS]
)
def test_clients_that_do_not_read_exclude_nobody(cluster, other_client, method, path, body):
    with ExitStack() as stack:
        connections = [
            stack.enter_context(open_stalled_connection(cluster.gateway, method, path, body, 10))
            for _ in range(CONNECTION_COUNT)
        ]
        statuses = Counter(map(peek_status, connections))
        assert 200 in statuses and set(statuses) <= {200, 429}
        answer = other_client.search_vector(
            SEARCH["vector"], limit=100, group_by="none", timeout_ms=5000
        )
        assert len(answer["hits"]) == 100
        other_client.delist_products([5])
        page = other_client.call_endpoint("GET", f"/v1/products/{FIRST_ID}/images?limit=1000")
        assert len(page["images"]) == 1000
        assert Gateway(cluster.gateway.url, None).is_ready()
    assert read_memory_bytes(cluster.nodes["gateway-0"].pid, "VmHWM") < MEMORY_MB << 20
    wait_until(lambda: cluster.gateway.call_endpoint("GET", "/v1/merchants/1/visibility"), "rules")


def test_readers_of_replaced_rules_count_against_memory(cluster, other_client):
    """Each reader retains a version of 3 MB, and a key may hold a sixteenth of node.memory_mb."""
    statuses = []
    with ExitStack() as stack:
        for index in range(8):
            rule = {"mode": "approved_only", "approved_buyers": list(range(index, 300_000 + index))}
            other_client.call_endpoint("PUT", "/v1/merchants/2/visibility", rule)
            reader = open_stalled_connection(other_client, "GET", "/v1/merchants/2/visibility")
            statuses.append(peek_status(stack.enter_context(reader)))
    assert statuses == [200] * 5 + [429] * 3


def test_bodies_in_progress_count_against_memory(cluster, other_client):
    body = b" " * (1 << 20)
    head = f"POST /v1/images HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {cluster.admin_key}\r\n"
    with ExitStack() as stack:
        for _ in range(MEMORY_MB + 50):
            connection = socket.create_connection(("127.0.0.1", cluster.first_port), 30)
            stack.enter_context(connection)
            connection.sendall(f"{head}Content-Length: {len(body) + 1}\r\n\r\n".encode() + body)
        assert peek_status(connection) == 429
        other_client.upload_images(IMAGES)
    assert read_memory_bytes(cluster.nodes["gateway-0"].pid, "VmHWM") < MEMORY_MB << 20


def test_bodies_with_the_most_values_are_parsed_within_memory(cluster):
    body = b'{"image_ids":[' + b"1," * 4_190_000 + b"1]}"

    def get_status(_):
        return cluster.gateway.send_request("POST", "/v1/images/delete", body).status

    with ThreadPoolExecutor(2) as pool:
        assert set(pool.map(get_status, range(12))) - {429} == {400}
    assert read_memory_bytes(cluster.nodes["gateway-0"].pid, "VmHWM") < MEMORY_MB << 20


def test_waiting_scrapes_share_one_rendering(cluster):
    """Each rendering has its own count of the responses so far."""
    with ExitStack() as stack:
        cluster.pause_nodes(*cluster.get_node_names("log"))
        stack.callback(cluster.resume_nodes, *cluster.get_node_names("log"))
        texts = set()
        for connection in [
            stack.enter_context(open_stalled_connection(cluster.gateway, "GET", "/metrics"))
            for _ in range(50)
        ]:
            response = http.client.HTTPResponse(connection)
            response.begin()
            texts.add(response.read())
    assert len(texts) <= 3
    assert all(b"\nkestrel_log_reachable 0" in text for text in texts)
    cluster.wait_until_ready()
