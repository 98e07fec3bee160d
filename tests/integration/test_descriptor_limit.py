"""A node whose descriptor limit is low keeps serving, and status says that it is too low."""

import resource
import socket
from contextlib import ExitStack

import pytest

from tests.harness.gateway import Gateway
from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.processes import reserve_ports
from tests.harness.served_cluster import ServedCluster
from tests.harness.transport import HttpClient
from tests.integration.scenarios import assert_found, fill_tiers

DESCRIPTOR_LIMIT = 256
IMAGES = make_images(range(20))


def restart_with_low_limit(cluster, name):
    node = cluster.nodes[name]
    node.command = ["prlimit", f"--nofile={DESCRIPTOR_LIMIT}", *node.command]
    cluster.restart_nodes(name)
    cluster.wait_until_ready()


def open_silent_connections(stack, address):
    host, port = address.split(":")
    for _ in range(2 * DESCRIPTOR_LIMIT):
        stack.enter_context(socket.create_connection((host, int(port)), 30))


def wait_for_problem(gateway, name):
    expected = {
        "code": "descriptor_limit",
        "message": f"{name} refuses connections: raise its limit of {DESCRIPTOR_LIMIT} open files",
    }
    wait_until(lambda: expected in gateway.get_status()["problems"], f"problem of {name}")


@pytest.mark.parametrize("is_running", [False, True], ids=["at_start", "while_running"])
def test_gateway_serves_new_clients_and_reconnects_to_nodes(start_cluster, is_running):
    cluster = start_cluster({"gateway.max_connections": DESCRIPTOR_LIMIT})
    position = fill_tiers(cluster, IMAGES[:10], IMAGES[10:])
    if not is_running:
        restart_with_low_limit(cluster, "gateway-0")
    with ExitStack() as stack:
        open_silent_connections(stack, f"127.0.0.1:{cluster.first_port}")
        limits = (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT)
        resource.prlimit(cluster.nodes["gateway-0"].pid, resource.RLIMIT_NOFILE, limits)
        wait_for_problem(cluster.gateways[1], "gateway-0")
        cluster.restart_nodes(*cluster.get_node_names("hot"), *cluster.get_node_names("cold"))
        client = Gateway(cluster.gateway.url, cluster.admin_key)
        client.delist_products([999])
        assert_found(client, IMAGES, position)


def test_search_node_accepts_gateways_and_probes_beside_silent_connections(start_cluster):
    with reserve_ports() as probe_port, ExitStack() as stack:
        settings = {"hot-0:node.probe_address": f"127.0.0.1:{probe_port}"}
        cluster = start_cluster(settings, ServedCluster)
        position = fill_tiers(cluster, [], IMAGES)
        restart_with_low_limit(cluster, "hot-0")
        cluster.kill_nodes("hot-1", "gateway-0")
        open_silent_connections(stack, f"127.0.0.1:{probe_port}")
        open_silent_connections(stack, cluster.nodes["hot-0"].address)
        prober = HttpClient(f"http://127.0.0.1:{probe_port}", None)
        assert prober.send_request("GET", "/livez", timeout_s=2).status == 200
        cluster.start_nodes("gateway-0")
        assert_found(cluster.gateway, IMAGES, position)
        wait_for_problem(cluster.gateway, "hot-0")
