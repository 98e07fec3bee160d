"""An import's higher version of a product wins over the writes with a lower one."""

import signal

import pytest

from tests.harness.images import make_image
from tests.integration.test_import_append import list_images
from tests.integration.test_import_of_moved_images import pause_command_at_message, write_files
from tests.integration.test_import_state import write_options
from tests.integration.test_versions import post_products, put_images

pytestmark = pytest.mark.parametrize("options", [(), ("--as-uploads",)])


def test_image_that_moved_and_was_deleted_before_the_snapshot_is_absent(cluster, tmp_path, options):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    assert put_images(gateway, 1, [7, 8], version=1).status == 200
    cluster.run_cli(*write_files(tmp_path, [make_image(8, product_id=1)], [1, 3]), *options)
    assert put_images(gateway, 3, [7], version=2).status == 200
    assert post_products(gateway, "delete", [3], versions=[3]).status == 200
    assert set(list_images(gateway)) == {8}


def test_import_supersedes_an_event_whose_successor_needs_its_mode(cluster, tmp_path, options):
    gateway = cluster.gateway
    assert post_products(gateway, "delete", [2], versions=[4]).status == 200
    arguments = write_options(
        tmp_path,
        jsonl=[make_image(7, product_id=2)],
        visibility=[{"merchant_id": 1, "mode": "public"}],
        versions=[{"type": "images", "id": 2, "version": 5}],
    )
    cluster.run_cli(*arguments, *options)
    assert put_images(gateway, 2, [7], version=5).body["stale_ids"] == ["2"]
    assert set(list_images(gateway)) == {7}


def test_only_images_of_a_lower_version_are_deleted(cluster, tmp_path, options):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    for product_id, version in ((1, 4), (2, 4), (3, 5), (4, 6), (5, 4)):
        image_ids = range(10 * product_id, 10 * product_id + 3)
        assert put_images(gateway, product_id, image_ids, version=version).status == 200
    gateway.upload_images([make_image(12, product_id=1), make_image(15, product_id=1)])
    gateway.delete_images([14])
    rows = [make_image(key, product_id=key // 10, category_id=7) for key in (10, 13, 14, 30, 40)]
    versions = [{"type": "images", "id": key, "version": 5} for key in (1, 2, 3, 4)]
    arguments = [*write_options(tmp_path, jsonl=rows, versions=versions), *options]
    assert "Deleted 4 images" in cluster.run_cli(*arguments)
    images = list_images(gateway)
    assert set(images) == {10, 12, 13, 15, 30, 31, 32, 40, 41, 42, 50, 51, 52}
    assert [key for key, image in images.items() if image["category_id"] == 7] == [10, 13]
    assert post_products(gateway, "delete", [1, 2], versions=[5, 5]).body["stale_ids"] == ["1", "2"]
    assert "Deleted" not in cluster.run_cli(*arguments)
    assert list_images(gateway) == images


def test_upload_that_races_with_the_deletion_stays(cluster, tmp_path, options):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    assert put_images(gateway, 2, [7, 8], version=1).status == 200
    arguments = [*write_files(tmp_path, [make_image(9, product_id=2)], [2]), *options]
    command = [cluster.binary, *arguments, "--config", cluster.config_path]
    with pause_command_at_message(command, "Sending rules", tmp_path) as process:
        gateway.upload_images([make_image(7, product_id=2)])
    assert process.returncode == 0
    assert set(list_images(gateway)) == {7, 9}


def test_repeated_command_finishes_after_a_kill(cluster, tmp_path, options):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    assert put_images(gateway, 2, [7], version=1).status == 200
    arguments = [*write_files(tmp_path, [make_image(9, product_id=2)], [2]), *options]
    command = [cluster.binary, *arguments, "--config", cluster.config_path]
    message = "Sending rules" if options else "Building partitions"
    with pause_command_at_message(command, message, tmp_path) as process:
        process.send_signal(signal.SIGKILL)
    cluster.run_cli(*arguments)
    assert set(list_images(gateway)) == {9}
