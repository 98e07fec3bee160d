"""Zones on real processes. Node N of each role is in zone N % 3."""

import json
import math
import time
import tomllib

import pytest

from tests.faults.peak_load import run_peak_load
from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import assert_found, fill_tiers

NODE_COUNTS = {"log": 3, "hot": 4, "cold": 4, "gateway": 2, "controller": 2}
ZONES = {
    f"{role}-{index}": "abc"[index % 3]
    for role, count in NODE_COUNTS.items()
    for index in range(count)
}
IMAGE_COUNT = 12_000


def list_replica_sets(cluster):
    manifest = json.loads(cluster.run_cli("status", "--json"))["manifest"]
    tiers = manifest["hot"], manifest["cold"]
    return [set(partition["replicas"]) for tier in tiers for partition in tier["partitions"]]


def list_zone_problems(gateway):
    problems = gateway.get_status()["problems"]
    return [problem["message"] for problem in problems if problem["code"] == "zone_imbalance"]


@pytest.mark.timed
def test_answers_stay_complete_when_a_zone_is_cut_off(start_cluster):
    settings = {f"{name}:node.zone": zone for name, zone in ZONES.items()}
    cluster = start_cluster(settings, ServedCluster, **NODE_COUNTS)
    partition_options = ("--hot-partitions=8", "--cold-partitions=8")
    cluster.run_cli("import", f"--synthetic=0:{IMAGE_COUNT}", *partition_options)
    cluster.wait_until_ready()
    gateway = cluster.gateways[1]
    wait_until(lambda: not list_zone_problems(gateway), "replicas in two zones")
    assert all(len({ZONES[name] for name in names}) == 2 for names in list_replica_sets(cluster))

    # A paused gateway would still accept connections, which a load balancer's check prevents.
    lost_names = [name for name, zone in ZONES.items() if zone == "a"]
    with run_peak_load(cluster, IMAGE_COUNT, search_rate=200, upload_rate=100) as report:
        cluster.kill_nodes("gateway-0")
        cluster.pause_nodes(*lost_names)
        lost_at = time.time()
        time.sleep(11)
    first_index = math.ceil(lost_at + 5 - report["started_at_unix_s"])
    counts = [
        second[name] for second in report["timeline"][first_index:] for name in ("hot", "all")
    ]
    scheduled_count = sum(count["scheduled"] for count in counts)
    assert scheduled_count > 500
    assert sum(count["complete"] for count in counts) >= 0.999 * scheduled_count
    reported_zones = {node["name"]: node.get("zone") for node in gateway.get_status()["nodes"]}
    assert reported_zones == ZONES | {"builder-0": None}


def test_added_zone_gets_a_replica_and_a_lost_partition_is_repaired_at_once(start_cluster):
    settings = {"hot:node.zone": "a", "controller.node_timeout_s": 3600}
    cluster = start_cluster(settings, ServedCluster)
    gateway = cluster.gateway
    images = make_images(range(100))
    position = fill_tiers(cluster, [], images)
    assert list_zone_problems(gateway) == ["the loss of zone a would lose 1 hot partitions"]

    address, data_directory = cluster.provision_node("hot-2", "hot")
    command = ("node", "add", "hot-2", "--role=hot", f"--address={address}")
    with pytest.raises(RuntimeError, match=r"'node\.zone' of node hot-2 must be"):
        cluster.run_cli(*command, "--zone=two words")
    cluster.run_cli(*command, f"--data-dir={data_directory}", "--zone=2")
    with pytest.raises(RuntimeError, match=r"already exists with .* zone=2"):
        cluster.run_cli(*command, "--zone=3")
    config = tomllib.loads(cluster.config_path.read_text())
    assert config["nodes"]["hot-2"]["settings"]["node"]["zone"] == "2"
    cluster.start_nodes("hot-2")
    wait_until(lambda: not list_zone_problems(gateway), "a replica in the added zone")
    wait_until(lambda: len(list_replica_sets(cluster)[0]) == 2, "the end of the move")
    assert "ZONE" in cluster.run_cli("status")

    cluster.kill_nodes(*list_replica_sets(cluster)[0])
    assert_found(gateway, images[:1], position)
