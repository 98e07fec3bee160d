"""An acknowledged write is never lost while a majority of log replicas survives."""

import os
import shutil
import time

import pytest

from tests.checker.assertions import assert_promises
from tests.checker.report import Bounds
from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers

IMAGES = make_images(range(300))


def get_log_roles(cluster):
    leader = cluster.gateway.get_log_leader()
    return leader, *(name for name in cluster.get_node_names("log") if name != leader)


def assert_log_holds(cluster, images):
    """Search nodes lose their state first, so that they must read every image from the log."""
    search_nodes = cluster.get_node_names("hot") + cluster.get_node_names("cold")
    cluster.restart_nodes(*search_nodes, erase_disk=True)
    cluster.wait_until_ready()
    assert sum(cluster.gateway.count_images()) == len(images)
    assert_found(cluster.gateway, images[::10])


def test_healthy_cluster_keeps_every_promise(cluster):
    bounds = Bounds(partial_fraction=0, failed_search_fraction=0, late_answer_fraction=0)
    with assert_promises(cluster, bounds) as run:
        run.wait_for_writes(300)


def test_write_is_not_acknowledged_by_a_minority(cluster):
    _, *followers = get_log_roles(cluster)
    cluster.pause_nodes(*followers)
    request = ("POST", "/v1/images/delete", {"image_ids": [1]}, {"Idempotency-Key": "key"})
    assert cluster.gateway.send_request(*request).error == (503, "log_unavailable")
    cluster.resume_nodes(*followers)
    wait_until(lambda: cluster.gateway.send_request(*request).status == 200, "successful retry")


@pytest.mark.parametrize("replica_count", [3, 5])
def test_writes_survive_the_permanent_loss_of_a_minority(start_cluster, replica_count):
    cluster = start_cluster(log=replica_count)
    fill_tiers(cluster, IMAGES[:100], IMAGES[100:200])
    cluster.kill_nodes(*get_log_roles(cluster)[: replica_count // 2])
    wait_until(lambda: cluster.gateway.upload_images(IMAGES[200:]), "upload after the election")
    assert_log_holds(cluster, IMAGES)


def test_every_node_in_turn_recovers_from_an_empty_disk(cluster):
    fill_tiers(cluster, IMAGES[:100], IMAGES[100:])
    for name in cluster.nodes:
        cluster.restart_nodes(name, erase_disk=True)
        cluster.wait_until_ready()
    assert_log_holds(cluster, IMAGES)


def test_idempotency_keys_survive_a_crash_of_every_node(cluster):
    cluster.gateway.change_visibility([1], mode="public")
    request = ("POST", "/v1/images", {"images": IMAGES[:2]}, {"Idempotency-Key": "key"})
    original = cluster.gateway.send_request(*request).body
    cluster.gateway.delete_images([0])
    cluster.restart_nodes(*cluster.nodes)
    cluster.wait_until_ready()
    assert cluster.gateways[1].send_request(*request).body == original
    assert_absent(cluster.gateway, IMAGES[:1], cluster.gateway.delete_images([999]))


@pytest.mark.parametrize("disk", ["old", "empty"])
def test_rolled_back_replica_forms_no_majority_with_a_lagging_one(cluster, tmp_path, disk):
    fill_tiers(cluster, [], IMAGES[:100])
    leader, rolled_back, lagging = get_log_roles(cluster)
    data_directory = cluster.nodes[rolled_back].data_directory
    cluster.copy_disk(rolled_back, tmp_path / "old-disk")
    cluster.kill_nodes(lagging)
    wait_until(lambda: cluster.gateway.upload_images(IMAGES[100:]), "upload to two replicas")

    cluster.pause_nodes(leader)
    cluster.kill_nodes(rolled_back)
    shutil.rmtree(data_directory)
    if disk == "old":
        shutil.move(tmp_path / "old-disk", data_directory)
    cluster.start_nodes(rolled_back, lagging)
    time.sleep(2)
    response = cluster.gateway.send_request("POST", "/v1/images/delete", {"image_ids": [999]})
    assert response.error == (503, "log_unavailable")

    cluster.resume_nodes(leader)
    assert_log_holds(cluster, IMAGES)


@pytest.mark.parametrize("damage", ["truncate", "overwrite"])
def test_damaged_replica_is_repaired_from_its_peers(cluster, damage):
    fill_tiers(cluster, [], IMAGES)
    damaged, *others = get_log_roles(cluster)
    cluster.kill_nodes(*cluster.nodes)
    for path in cluster.nodes[damaged].data_directory.rglob("*"):
        if path.is_file() and damage == "truncate":
            os.truncate(path, min(path.stat().st_size // 2, 10_000))
        elif path.is_file():
            with path.open("r+b") as file:
                file.seek(min(path.stat().st_size // 2, 10_000))
                file.write(b"\xa5" * 16)
    cluster.start_nodes(*cluster.nodes)
    cluster.wait_until_ready()
    for name in others:
        cluster.restart_nodes(name, erase_disk=True)
        cluster.wait_until_ready()
    assert_log_holds(cluster, IMAGES)


def test_log_is_not_created_again_after_every_replica_lost_its_disk(cluster):
    fill_tiers(cluster, IMAGES[:100], IMAGES[100:])
    cluster.restart_nodes(*cluster.get_node_names("log"), erase_disk=True)
    time.sleep(2)
    response = cluster.gateway.send_request("POST", "/v1/images/delete", {"image_ids": [1]})
    assert response.error == (503, "log_unavailable")
    assert not cluster.gateway.is_ready()
