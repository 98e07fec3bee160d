"""Each search machine runs a hot and a cold node."""

import json
import os

from tests.checker.assertions import assert_promises
from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import assert_found, fill_tiers

IMAGES = make_images(range(6000))


class SharedMachineCluster(ServedCluster):
    def _create_machine(self, name, index):
        host, data_directory = super()._create_machine(name, index)
        role, ordinal = name.split("-")
        return (f"127.0.1.{int(ordinal) + 1}" if role in ("hot", "cold") else host), data_directory


def read_manifest(cluster):
    return json.loads(cluster.run_cli("status", "--json"))["manifest"]


def list_replica_machines(cluster):
    manifest = read_manifest(cluster)
    return [
        {name.split("-")[1] for name in partition["replicas"]}
        for tier in ("hot", "cold")
        for partition in manifest[tier]["partitions"]
    ]


def test_both_tiers_share_machines_and_survive_the_loss_of_one(start_cluster):
    settings = {"partition.max_rows": 1000, "controller.node_timeout_s": 5}
    cluster = start_cluster(settings, SharedMachineCluster, hot=3, cold=3)
    gateway = cluster.gateway
    position = fill_tiers(cluster, IMAGES[:3000], IMAGES[3000:])
    hot_priority, cold_priority = (
        os.getpriority(os.PRIO_PROCESS, cluster.nodes[name].pid) for name in ("hot-0", "cold-0")
    )
    assert cold_priority == min(hot_priority + 10, 19)
    capacity = read_manifest(cluster)["memory_capacity"]
    assert capacity["total_bytes"] == capacity["hot_bytes"] == capacity["cold_bytes"]

    with assert_promises(cluster, is_only_writer=False):
        cluster.kill_nodes("hot-0", "cold-0")
        wait_until(
            lambda: all(machines == {"1", "2"} for machines in list_replica_machines(cluster)),
            "two replicas on the other machines",
        )
    assert_found(gateway, IMAGES[::100], position)
