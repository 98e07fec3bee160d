"""Partitions that have shrunk are joined, also while nodes crash."""

import json

from tests.checker.assertions import assert_promises
from tests.checker.handoffs import request_handoffs
from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers

SETTINGS = {"partition.max_rows": 1000, "controller.join_delay_s": 0.5}
IMAGES = make_images(range(8000))


def count_partitions(gateway, tier):
    return gateway.get_status()["partitions"][tier]


def is_joining(gateway):
    return any(build["kind"] == "join" for build in gateway.get_status()["builds"])


def test_both_tiers_join_after_deletes_although_every_role_crashes(start_cluster):
    cluster = start_cluster(SETTINGS, hot=3, cold=3)
    gateway = cluster.gateway
    fill_tiers(cluster, IMAGES[:4000], IMAGES[4000:])
    wait_until(
        lambda: min(count_partitions(gateway, tier) for tier in ("hot", "cold")) >= 4, "splits"
    )
    gateway.wait_for_builds()
    kept = IMAGES[::10]
    deleted = [image for image in IMAGES if image["image_id"] % 10 != 0]
    cluster.pause_nodes("builder-0")
    for start in range(0, len(deleted), 1000):
        position = gateway.delete_images([row["image_id"] for row in deleted[start : start + 1000]])
    wait_until(lambda: is_joining(gateway), "start of a join")
    cluster.restart_nodes("builder-0", "controller-0", "controller-1", "hot-0", "cold-0")

    wait_until(
        lambda: count_partitions(gateway, "hot") == count_partitions(gateway, "cold") == 1, "joins"
    )
    cluster.restart_nodes(*cluster.get_node_names("hot"), *cluster.get_node_names("cold"))
    cluster.wait_until_ready()
    assert gateway.count_images(position) == (400, 400)
    assert_found(gateway, kept[::10], position)
    assert_absent(gateway, deleted[::200], position)


def test_partitions_of_an_import_join_in_groups(start_cluster, tmp_path):
    cluster = start_cluster(SETTINGS)
    gateway = cluster.gateway
    path = tmp_path / "images.jsonl"
    path.write_text("".join(json.dumps(image) + "\n" for image in IMAGES[:7000]))
    cluster.run_cli("import", "--jsonl", path, "--merchant-mode", "public")
    assert count_partitions(gateway, "hot") == 9
    kept = [*IMAGES[:7000:5], *IMAGES[7000:7100]]
    deleted_ids = [image_id for image_id in range(7000) if image_id % 5 != 0]
    gateway.upload_images(IMAGES[7000:7100])
    for start in range(0, len(deleted_ids), 1000):
        gateway.delete_images(deleted_ids[start : start + 1000])
    wait_until(lambda: count_partitions(gateway, "hot") <= 5, "joins")
    gateway.wait_for_builds()

    assert count_partitions(gateway, "hot") >= 3
    kept += IMAGES[7100:7200]
    position = gateway.upload_images(IMAGES[7100:7200])
    assert gateway.count_images(position) == (len(kept), 0)
    assert_found(gateway, kept[::10], position)


def test_joins_and_splits_under_load_keep_every_promise(start_cluster):
    cluster = start_cluster({"partition.max_rows": 100, "controller.join_delay_s": 0})
    gateway = cluster.gateway
    with assert_promises(cluster) as run:
        wait_until(lambda: count_partitions(gateway, "hot") >= 4, "splits")
        partition_count = count_partitions(gateway, "hot")
        with request_handoffs(cluster.gateways, 0.5):
            wait_until(lambda: count_partitions(gateway, "hot") < partition_count, "a join")
            cluster.restart_nodes("builder-0", "hot-1")
            run.wait_for_writes(300)
