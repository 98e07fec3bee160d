"""A bulk import commits although a hot partition, with its uploads, would exceed the builder."""

import pytest

from tests.harness.images import make_image, make_vector
from tests.harness.polling import wait_until
from tests.integration.scenarios import assert_absent, assert_found
from tests.integration.test_import_state import hold_import, wait_for_writes, write_options


@pytest.fixture
def cluster(start_cluster):
    """Its builder holds 7,864 hot rows with scratch files."""
    cluster = start_cluster({"builder:node.memory_mb": 2})
    cluster.gateway.change_visibility([1], mode="public")
    return cluster


def make_images(image_ids, **fields):
    return [make_image(image_id, merchant_id=1) | fields for image_id in image_ids]


def test_partition_that_outgrows_the_plan_is_split(cluster, tmp_path):
    rows, uploads = make_images(range(3000)), make_images(range(3000, 9000))
    with hold_import(cluster, write_options(tmp_path, jsonl=rows)) as process:
        cluster.gateway.upload_images(uploads)
        cluster.gateway.delete_images([1, 3001])
        # The next attempt includes the uploads.
        cluster.restart_nodes("builder-0")
    assert process.returncode == 0
    position = wait_for_writes(cluster.gateway)
    assert cluster.gateway.count_images(position) == (8998, 0)
    assert_found(cluster.gateway, (rows + uploads)[::250], position)


@pytest.mark.parametrize("has_handoff", [False, True])
def test_import_commits_after_identical_uploads(cluster, tmp_path, has_handoff):
    gateway = cluster.gateway
    position = gateway.upload_images(make_images([9000]))
    if has_handoff:
        gateway.run_handoff(position)
    rows = make_images([0, 1, 9001, 9002])
    arguments = write_options(tmp_path, jsonl=rows, delisted=[{"product_id": 9002}])
    with hold_import(cluster, arguments) as process:
        gateway.load_images(make_images(range(1, 8400), vector=make_vector(1)))
        gateway.delete_images([2, 9001])
        cluster.restart_nodes("builder-0")
    assert process.returncode == 0
    for change_cluster in (lambda: None, lambda: gateway.run_handoff(wait_for_writes(gateway))):
        change_cluster()
        position = wait_for_writes(gateway)
        assert sum(gateway.count_images(position)) == 8401
        assert_found(gateway, [rows[0], *make_images([9000])], position)
        assert_absent(gateway, rows[2:], position)


@pytest.mark.parametrize(("upload_count", "options"), [(4200, ()), (0, ("--hot-partitions=8",))])
def test_excess_of_identical_vectors_becomes_cold(cluster, tmp_path, upload_count, options):
    images = make_images(range(8400), vector=make_vector(0))
    if upload_count:
        cluster.gateway.upload_images(images[:upload_count])
        wait_until(
            lambda: cluster.gateway.get_status()["tiers"]["hot"]["rows"] == upload_count,
            "the heartbeats that count the uploads",
        )
    arguments = write_options(tmp_path, jsonl=images[upload_count:])
    cluster.run_cli(*arguments, *options, timeout_s=120)
    hot_count, cold_count = cluster.gateway.count_images(wait_for_writes(cluster.gateway))
    assert hot_count + cold_count == len(images)
    assert hot_count > upload_count
