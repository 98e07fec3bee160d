"""log.retention_days removes old records, and nothing that reads the log needs them."""

import json
import re

import pytest

from tests.harness.images import make_image, make_images
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until
from tests.harness.processes import list_file_sizes, run_command
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers
from tests.integration.test_backup import prepare_empty_cluster, prepare_restored_cluster
from tests.integration.test_health import wait_until_healthy
from tests.integration.test_incremental_backup import add_backup
from tests.integration.test_log_retention import get_log_metrics
from tests.integration.test_site_loss import lose_site, wait_for_metric

SETTINGS = {
    "log.trim": True,
    "log.retention_days": 0.5 / 86_400,
    "log.chunk_kb": 16,
    "log.scrub_interval_s": 1,
    "controller.gc_delay_s": 0,
}
COLD_IMAGES = make_images(range(300))
HOT_IMAGES = make_images(range(300, 600))


def start_expiring_cluster(start_cluster, **settings):
    return start_cluster(SETTINGS | settings, ServedCluster, gateway=1, controller=1)


def list_last_positions(directory):
    """Return the last position of each chunk and tail object of a store or a backup."""
    paths = [*directory.glob("log/chunks/*"), *directory.glob("log/tail/*")]
    return [int(match[1]) for path in paths if (match := re.match(r"\d{20}-(\d{20})", path.name))]


def wait_for_expiry(cluster, position):
    def has_expired():
        return max(get_log_metrics(cluster, "log_expired_position")) >= position

    wait_until(has_expired, f"expired_position={position}", 90)


def wait_for_deletion(cluster, position):
    wait_for_expiry(cluster, position)
    store = cluster.directory / "store"
    wait_until(
        lambda: min(list_last_positions(store), default=0) > position,
        f"the deletion of position={position}",
    )


def delete_record(cluster, position):
    """Expire later writes too, so that no object that ends after `position` still holds it."""
    wait_for_metric(cluster, "log_stored_position", position)
    image_ids = range(10_000, 10_500)
    cluster.gateway.load_images(make_images(image_ids))
    wait_for_deletion(
        cluster, cluster.gateway.load_items("/v1/images/delete", "image_ids", image_ids)
    )


def test_history_leaves_the_store_and_the_disks_but_delistings_stay(start_cluster):
    cluster = start_expiring_cluster(start_cluster)
    gateway = cluster.gateway
    fill_tiers(cluster, COLD_IMAGES, [])
    gateway.delist_products([1, 9000])
    gateway.delete_images([0])
    # Each cycle writes about 0.7 MB. No write changes the cold segment after the first.
    for first_id in (10_000, 20_000, 30_000):
        image_ids = range(first_id, first_id + 5000)
        gateway.load_images(make_images(image_ids))
        position = gateway.load_items("/v1/images/delete", "image_ids", image_ids)
    wait_for_deletion(cluster, position)
    assert sum(list_file_sizes(cluster.directory / "store/log/chunks").values()) < 200_000
    # A replica keeps the index block of its newest records, which has up to 1 MiB.
    wait_until(lambda: max(get_log_metrics(cluster, "log_bytes")) < 1_500_000, "trimming")

    searching_nodes = [*cluster.get_node_names("hot"), *cluster.get_node_names("cold")]
    cluster.restart_nodes(*searching_nodes, "log-0", erase_disk=True)
    cluster.wait_until_ready()
    late_image = make_image(9001, product_id=9000)
    position = gateway.load_images([late_image])
    assert_absent(gateway, [*COLD_IMAGES[:2], late_image], position)
    assert_found(gateway, COLD_IMAGES[1::50], gateway.relist_products([1]))
    wait_until_healthy(cluster)


def test_handoff_repair_and_export_need_no_expired_record(start_cluster, tmp_path):
    cluster = start_expiring_cluster(start_cluster)
    gateway = cluster.gateway
    fill_tiers(cluster, [], COLD_IMAGES)
    replacement_position = gateway.replace_product(5000, make_images(range(5000, 5004)))
    gateway.load_images(HOT_IMAGES)
    wait_for_deletion(cluster, gateway.delete_images([0, 300]))

    gateway.run_handoff(replacement_position - 2)
    assert gateway.count_images(int(gateway.get_status()["commit_position"])) == (299, 303)
    gateway.wait_for_builds()
    for path in cluster.directory.glob("store/builds/*.rows"):
        path.unlink(missing_ok=True)
    gateway.run_rebuild()
    assert gateway.count_images() == (299, 303)
    assert_found(gateway, [*COLD_IMAGES[1::50], *HOT_IMAGES[1::50]])

    cluster.run_cli("export", "--output", tmp_path / "export")
    descriptor = json.loads((tmp_path / "export/export-0-of-1.json").read_text())
    assert sum(part["image_count"] for part in descriptor["parts"]) == 602


def test_nodes_that_return_after_the_retention_recover(start_cluster):
    cluster = start_expiring_cluster(start_cluster, **{"controller.node_timeout_s": 5})
    gateway = cluster.gateway
    fill_tiers(cluster, COLD_IMAGES, [])
    follower = min(set(cluster.get_node_names("log")) - {gateway.get_log_leader()})
    cluster.pause_nodes(follower, "hot-0")
    cluster.kill_nodes("cold-0")
    # The paused node may have received the first of these writes.
    gateway.delete_images([0])
    gateway.load_images(make_images(range(10_000, 14_000)))
    position = gateway.delete_images([1])
    wait_for_deletion(cluster, position)
    # A replica serves records until it has applied their expiry.
    wait_until(
        lambda: (
            sum(end >= position for end in get_log_metrics(cluster, "log_expired_position")) > 1
        ),
        "the expiry on both running replicas",
    )

    cluster.resume_nodes("hot-0")
    wait_until(lambda: "hot-0" in cluster.get_exited_nodes(), "the exit of hot-0")
    assert "a restart recovers" in cluster.get_log_path("hot-0").read_text()
    cluster.resume_nodes(follower)
    cluster.start_nodes("cold-0")
    cluster.wait_until_ready(restartable_nodes=set(cluster.nodes) - {follower})
    wait_until_healthy(cluster)
    assert gateway.count_images() == (4000, 298)
    assert_absent(gateway, COLD_IMAGES[:2])


def test_backups_hold_a_checkpoint_and_only_the_retained_records(start_cluster, tmp_path):
    cluster = start_expiring_cluster(start_cluster)
    gateway = cluster.gateway
    location = tmp_path / "backups"
    fill_tiers(cluster, COLD_IMAGES, HOT_IMAGES)
    first_position = add_backup(cluster, location)
    gateway.delist_products([1])
    position = gateway.delete_images([0, 300])
    delete_record(cluster, position)

    restored = prepare_empty_cluster(tmp_path / "new")
    options = ["--input", location, "--archive", cluster.directory / "store"]
    with pytest.raises(RuntimeError, match=f"have expired.*--to-position {first_position} "):
        restored.run_cli("restore", *options, "--to-position", position)
    add_backup(cluster, location, "--keep=1")
    assert min(list_last_positions(location)) > position
    cluster.stop_cluster()

    restored.run_cli("restore", "--input", location)
    with restored:
        assert restored.gateway.count_images() == (299, 299)
        assert_absent(restored.gateway, [*COLD_IMAGES[:2], HOT_IMAGES[0]])
        wait_until_healthy(restored)
        restored.run_cli("backup", "--output", tmp_path / "again")


def test_backup_with_a_checkpoint_is_continued_from_the_archive(start_cluster, tmp_path):
    cluster = start_expiring_cluster(start_cluster, **{"log.retention_days": 1})
    location = tmp_path / "backups"
    wait_for_metric(cluster, "log_checkpoint_position", fill_tiers(cluster, COLD_IMAGES, []))
    add_backup(cluster, location)
    cluster.gateway.upload_images(HOT_IMAGES[:10])
    add_backup(cluster, location)
    position = cluster.gateway.delete_images([0])
    store = lose_site(cluster, cluster.gateway.delete_images(range(1, 100)))

    options = ["--input", location, "--archive", store, "--to-position", position]
    with prepare_restored_cluster(tmp_path / "new", *options) as restored:
        assert restored.gateway.count_images() == (10, 299)


def test_lost_site_is_restored_without_its_expired_records(start_cluster, tmp_path):
    cluster = start_expiring_cluster(start_cluster)
    gateway = cluster.gateway
    fill_tiers(cluster, COLD_IMAGES, HOT_IMAGES)
    expired_position = gateway.delist_products([1])
    delete_record(cluster, expired_position)
    store = lose_site(cluster, gateway.delete_images([0, 300]))

    restored = prepare_empty_cluster(tmp_path / "new")
    with pytest.raises(RuntimeError, match=r"have expired.* only the positions from \d+ on"):
        restored.run_cli("restore", "--input", store, "--to-position", expired_position)
    restored.run_cli("restore", "--input", store)
    with restored:
        assert restored.gateway.count_images() == (299, 299)
        assert_absent(restored.gateway, [*COLD_IMAGES[:2], HOT_IMAGES[0]])
        wait_until_healthy(restored)


def test_repeated_restore_copies_no_record_that_has_expired_since(start_cluster, tmp_path):
    cluster = start_cluster({"log.chunk_kb": 16}, ServedCluster, gateway=1, controller=1)
    position = fill_tiers(cluster, COLD_IMAGES, HOT_IMAGES)
    store = lose_site(cluster, position)
    restored = LocalCluster(tmp_path / "new", SETTINGS)
    options = [f"--set={key}={str(value).lower()}" for key, value in SETTINGS.items()]
    run_command(restored.binary, "local", "--init-only", "--data-dir", restored.directory, *options)
    restored.run_cli("restore", "--input", store)
    with restored:
        delete_record(restored, position)
    restored.run_cli("restore", "--input", store)
    assert all(last > position for last in list_last_positions(restored.directory / "store"))


def test_retention_without_trimming_is_refused(start_cluster):
    with pytest.raises(RuntimeError, match=r"log\.retention_days' needs log\.trim"):
        start_expiring_cluster(start_cluster, **{"log.trim": False})
