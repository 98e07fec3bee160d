"""A gateway drains after SIGTERM and `kestrel node drain`."""

import itertools
import os
import re
import signal
import socket
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.harness.gateway import DEFAULT_BUYER
from tests.harness.images import make_images
from tests.harness.load_balancer import run_load_balancer
from tests.harness.polling import wait_until
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import fill_tiers

IMAGES = make_images(range(200))
SMALL_CLUSTER = {"log": 1, "hot": 1, "cold": 1, "controller": 1}


def is_draining(gateway):
    response = gateway.send_request("GET", "/readyz")
    return response.error == (503, "draining") and response.headers["Connection"] == "close"


def test_terminated_gateway_finishes_its_request_and_exits_with_0(start_cluster):
    cluster = start_cluster({"gateway.drain_s": 3600}, ServedCluster, **SMALL_CLUSTER)
    cluster.signal_nodes(signal.SIGTERM, "gateway-1")
    gateway = cluster.gateways[1]
    wait_until(lambda: is_draining(gateway), "failed readiness check")
    gateway.count_images()
    with pytest.raises(RuntimeError, match="timed out"):
        wait_until(lambda: not cluster.run_cli("node", "wait", "gateway-1", "--timeout=1"), "error")

    text, count = re.subn(r'(drain_s"? *= *)3600\b', r"\g<1>0", cluster.config_path.read_text())
    assert count == 1
    cluster.config_path.write_text(text)
    cluster.restart_nodes("gateway-1")
    wait_until(gateway.is_ready, "readiness")
    node = cluster.nodes["gateway-1"]
    host, port = node.address.split(":")

    def is_refused():
        with socket.socket() as probe:
            return probe.connect_ex((host, int(port))) != 0

    with socket.create_connection((host, int(port))) as client, client.makefile("rb") as reader:
        client.sendall(b"GET /livez HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\n")
        client.sendall(b"Content-Length: 1\r\n\r\n")
        assert reader.readline().startswith(b"HTTP/1.1 100")
        cluster.signal_nodes(signal.SIGTERM, node.name)
        wait_until(is_refused, "closed port")
        client.sendall(b" ")
        response = reader.read()
    assert b"HTTP/1.1 200" in response and b"Connection: close" in response
    result = os.waitid(os.P_PID, node.pid, os.WEXITED | os.WNOWAIT)
    assert (result.si_code, result.si_status) == (os.CLD_EXITED, 0)


def test_drain_command_fails_readiness_until_it_is_cancelled(start_cluster):
    cluster = start_cluster({"gateway.drain_s": 1.5}, ServedCluster, **SMALL_CLUSTER)
    gateway = cluster.gateways[1]
    started_at = time.monotonic()
    cluster.run_cli("node", "drain", "gateway-1")
    assert time.monotonic() - started_at >= 1.5
    wait_until(lambda: is_draining(gateway), "failed readiness check")
    gateway.count_images()
    wait_until(cluster.gateway.is_ready, "readiness of the other gateway")
    with pytest.raises(RuntimeError, match="add a node first"):
        cluster.run_cli("node", "drain", "gateway-0")

    cluster.restart_nodes("gateway-1")
    cluster.run_cli("node", "wait", "gateway-1")
    wait_until(lambda: is_draining(gateway), "failed readiness check after a restart")
    cluster.run_cli("node", "drain", "--cancel", "gateway-1")
    wait_until(gateway.is_ready, "readiness")
    wait_until(lambda: "Connection" not in gateway.send_request("GET", "/livez").headers, "reuse")


@pytest.mark.timed
def test_rolling_restart_behind_haproxy_fails_no_request(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    fill_tiers(cluster, IMAGES[:100], IMAGES[100:])
    is_finished = threading.Event()

    def send_requests(balancer, path, make_body):
        statuses = Counter()
        for index in itertools.count():
            statuses[balancer.send_request("POST", path, make_body(index)).status] += 1
            if is_finished.wait(0.01):
                return statuses

    def make_search(index):
        return {"vector": IMAGES[index % len(IMAGES)]["vector"], "buyer": DEFAULT_BUYER}

    def make_upload(index):
        return {"images": [IMAGES[index % len(IMAGES)]]}

    with run_load_balancer(cluster) as balancer, ThreadPoolExecutor(4) as executor:
        requests = 2 * [("/v1/search", make_search), ("/v1/images", make_upload)]
        clients = [executor.submit(send_requests, balancer, *request) for request in requests]
        try:
            for name in cluster.nodes:
                cluster.kill_nodes(name, signal_number=signal.SIGTERM)
                cluster.start_nodes(name)
                cluster.run_cli("node", "wait", name)
                wait_until(lambda: len(balancer.list_used_gateways()) == 2, "both gateways")
        finally:
            is_finished.set()
    for client in clients:
        assert client.result().keys() - {429} == {200}, client.result()
