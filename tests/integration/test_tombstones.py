"""Deleted and delisted images stay absent through builds, handoffs and restarts."""

import time

import pytest

from tests.harness.gateway import DEFAULT_BUYER
from tests.harness.handoff_steps import HANDOFF_STEPS, hold_handoff
from tests.harness.images import get_hit_ids, make_images
from tests.harness.polling import wait_until
from tests.harness.processes import list_file_sizes
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers

IMAGES = make_images(range(3000))


@pytest.mark.parametrize("step", HANDOFF_STEPS)
def test_removal_during_a_handoff_survives_rebuild_and_restart(start_cluster, step):
    cluster = start_cluster({"controller.gc_delay_s": 1})
    gateway = cluster.gateway
    fill_tiers(cluster, IMAGES[:1000], IMAGES[1000:2000])
    cut_position = gateway.delete_images(range(0, 2000, 20))
    with hold_handoff(cluster, cut_position, step):
        gateway.delete_images(range(1, 2000, 20))
        position = gateway.delist_products(range(2, 2000, 20))

    def assert_removals_hold():
        assert gateway.count_images(position) == (0, 1800)
        for offset in range(3):
            assert_absent(gateway, IMAGES[offset:2000:20])
        assert_found(gateway, IMAGES[3:2000:100])

    gateway.wait_for_watermark(cut_position)
    assert_removals_hold()
    cluster.restart_nodes(*cluster.nodes)
    assert_removals_hold()
    gateway.run_rebuild()
    assert_removals_hold()
    cluster.restart_nodes(*cluster.get_node_names("cold"), erase_disk=True)
    assert_removals_hold()
    assert_found(gateway, IMAGES[2:2000:20], gateway.relist_products(range(2000)))


@pytest.mark.parametrize("role", ["hot", "cold"])
@pytest.mark.parametrize("is_killed", [True, False], ids=["killed", "paused"])
def test_replica_that_missed_deletes_catches_up_before_it_answers(start_cluster, role, is_killed):
    cluster = start_cluster({"log.trim": True, "log.chunk_kb": 8})
    gateway = cluster.gateway
    fill_tiers(cluster, IMAGES[:1500], IMAGES[1500:])
    stale_node, peer = cluster.get_node_names(role)
    (cluster.kill_nodes if is_killed else cluster.pause_nodes)(stale_node)
    gateway.delete_images(range(0, 3000, 3))
    # These replacements make the log trim the deletes.
    gateway.load_images(IMAGES[1501::3] * 40)
    time.sleep(5)
    log_nodes = [node for node in gateway.get_status()["nodes"] if node["role"] == "log"]
    assert all(node["metrics"]["log_first_entry_index"] > 1 for node in log_nodes)
    cluster.kill_nodes(peer)
    (cluster.start_nodes if is_killed else cluster.resume_nodes)(stale_node)
    deleted_image = IMAGES[0 if role == "cold" else 1500]

    def is_answer_complete():
        answer = gateway.search_vector(deleted_image["vector"], limit=100)
        assert all(image_id % 3 for image_id in get_hit_ids(answer))
        body = {"image_id": deleted_image["image_id"], "buyer": DEFAULT_BUYER}
        assert gateway.send_request("POST", "/v1/search", body).status in (404, 503)
        return not answer["partial"]

    wait_until(is_answer_complete, f"complete answer from {stale_node}", interval_s=0)
    assert gateway.count_images() == (1000, 1000)


@pytest.mark.parametrize("damage", ["delete", "overwrite"])
def test_segments_rebuilt_from_the_log_keep_their_removals(cluster, damage):
    gateway = cluster.gateway
    fill_tiers(cluster, IMAGES[:1500], IMAGES[1500:])
    gateway.delete_images(range(0, 3000, 30))
    gateway.delist_products(range(1, 3000, 30))
    gateway.run_rebuild()
    cluster.kill_nodes(*cluster.nodes)
    for path, size in list_file_sizes(cluster.directory / "store/builds").items():
        if damage == "delete":
            path.unlink()
        else:
            path.write_bytes(path.read_bytes()[: size // 2].ljust(size, b"\xa5"))
    cluster.restart_nodes("hot-0", "hot-1", "cold-0", "cold-1", erase_disk=True)
    cluster.restart_nodes(*cluster.nodes)
    assert gateway.count_images() == (1450, 1450)
    assert_absent(gateway, IMAGES[::30] + IMAGES[1::30])
    assert_found(gateway, IMAGES[2::30])
