"""Stalled and unreachable nodes, and imports beside handoffs and deleted uploads."""

import contextlib
import os
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.processes import reserve_ports
from tests.harness.served_cluster import ServedCluster
from tests.harness.transport import HttpClient
from tests.integration.test_health import wait_for_problem, wait_until_healthy
from tests.integration.test_import_state import wait_for_writes


@pytest.fixture
def probe_port():
    with reserve_ports() as port:
        yield port


def test_standby_replaces_a_controller_whose_output_is_blocked(probe_port, start_cluster):
    cluster = start_cluster({"controller-0:node.probe_address": f"127.0.0.1:{probe_port}"})

    def get_probe_status():
        probe = HttpClient(f"http://127.0.0.1:{probe_port}", None)
        return probe.send_request("GET", "/readyz").status

    cluster.gateway.change_visibility([1], mode="public")
    cluster.kill_nodes("controller-0", "controller-1")
    log_path = cluster.get_log_path("controller-0")
    log_path.unlink()
    os.mkfifo(log_path)
    with os.fdopen(os.open(log_path, os.O_RDWR | os.O_NONBLOCK), "r+b", buffering=0) as pipe:
        cluster.start_nodes("controller-0")
        log_path.unlink()
        log_path.touch()
        cluster.gateway.run_handoff(cluster.gateway.upload_images(make_images(range(10))))
        cluster.start_nodes("controller-1")
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipe.fileno(), b"\n")
        cluster.gateway.run_handoff(cluster.gateway.upload_images(make_images(range(10, 20))))
        wait_for_problem(cluster, "controller-0 is stalled", "standard error")
        assert get_probe_status() == 503
        pipe.read(1 << 20)
        wait_until_healthy(cluster)
        wait_until(lambda: get_probe_status() == 200, "the probe's readiness")
        cluster.kill_nodes("controller-0")


def test_deleted_uploads_leave_the_hot_capacity_to_an_import(start_cluster):
    cluster = start_cluster({"hot.capacity_rows": 8000})
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    images = make_images(range(10**9, 10**9 + 1000))
    for _ in range(6):
        gateway.upload_images(images)
        gateway.delete_images(image["image_id"] for image in images)
        gateway.run_rebuild()
    cluster.run_cli("import", "--synthetic=0:2000", "--span-days=1")
    assert gateway.count_images(wait_for_writes(gateway)) == (2000, 0)


def test_import_starts_beside_continuous_handoffs(cluster):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    gateway.run_handoff(gateway.upload_images(make_images([10**8])))
    with ThreadPoolExecutor() as executor:
        arguments = ["import", "--synthetic=0:30000", "--cold-partitions=64", "--threads=1"]
        command = executor.submit(cluster.run_cli, *arguments, timeout_s=120)

        def request_handoff_unless_started():
            builds = gateway.get_status()["builds"]
            if not any(build["kind"] == "handoff" for build in builds):
                gateway.request_handoff(gateway.delete_images([10**9 + 1]))
            return command.done() or any(build["kind"] == "import" for build in builds)

        wait_until(request_handoff_unless_started, "the import's job", 120)
        command.result()
    assert gateway.count_images(wait_for_writes(gateway)) == (0, 30001)


def test_node_that_no_gateway_reaches_replaces_no_other(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    address, _ = cluster.provision_node("new-hot", "hot")
    arguments = ["node", "replace", "hot-0", "new-hot", f"--address={address}", "--timeout=12"]
    with ThreadPoolExecutor() as executor:
        command = executor.submit(cluster.run_cli, *arguments)
        wait_until(lambda: "new-hot" in cluster.config_path.read_text(), "the new configuration")
        with cluster.config_path.open("a") as config:
            config.write('\n[nodes.new-hot.settings]\nnode.listen_address = "127.0.0.250"\n')
        cluster.start_nodes("new-hot")
        with pytest.raises(RuntimeError, match="new-hot is ready"):
            command.result()
    wait_for_problem(cluster, "new-hot is unreachable")
    cluster.wait_for_nodes({"hot-0"})
