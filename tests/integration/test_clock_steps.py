"""Every clock moves at once, as after long downtime or with a wrong time server."""

from tests.faults.injectors import FAKETIME_LIBRARY
from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers


def restart_with_clock_offset(cluster, offset):
    prefix = ["env", f"LD_PRELOAD={FAKETIME_LIBRARY}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    commands = {name: node.command for name, node in cluster.nodes.items()}
    for node in cluster.nodes.values():
        node.command = [*prefix, f"FAKETIME={offset}", *node.command]
    cluster.restart_nodes(*cluster.nodes)
    for name, command in commands.items():
        cluster.nodes[name].command = command
    cluster.wait_until_ready()


def test_cluster_works_after_every_clock_steps_forward_and_back(cluster):
    gateway = cluster.gateway
    images = make_images(range(200))
    position = fill_tiers(cluster, [], images[:100])
    restart_with_clock_offset(cluster, "+400d")
    wait_until(lambda: int(gateway.get_status()["watermark"]) >= position, "handoff by age")
    gateway.delete_images([0])

    restart_with_clock_offset(cluster, "+0")
    gateway.delete_images([1])
    position = fill_tiers(cluster, images[100:150], images[150:])
    assert gateway.count_images(position) == (50, 148)
    assert_absent(gateway, images[:2], position)
    assert_found(gateway, images[2:], position)
