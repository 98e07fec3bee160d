"""`kestrel backup`, `restore` and `recover-log`."""

from concurrent.futures import ThreadPoolExecutor
from threading import Event

import pytest

from tests.harness.gateway import Gateway
from tests.harness.images import make_image, make_images
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until
from tests.harness.processes import run_command
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers

COLD_IMAGES = make_images(range(500))
HOT_IMAGES = make_images(range(500, 1000))


def prepare_empty_cluster(directory):
    cluster = LocalCluster(directory)
    run_command(cluster.binary, "local", "--init-only", "--data-dir", directory)
    return cluster


def prepare_restored_cluster(directory, *restore_options):
    cluster = prepare_empty_cluster(directory)
    cluster.run_cli("restore", *restore_options)
    return cluster


def test_restored_cluster_keeps_deletes_listings_and_rules(cluster, tmp_path):
    hidden_images = make_images([2000, 2001], merchant_id=2)
    fill_tiers(cluster, [*COLD_IMAGES, hidden_images[0]], [*HOT_IMAGES, hidden_images[1]])
    cluster.gateway.delete_images([0, 500])
    cluster.gateway.delist_products([1, 501])
    cluster.gateway.change_visibility([2], mode="approved_only", approve_buyers=[123456])
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    cluster.gateway.delete_images([2, 502])
    with pytest.raises(RuntimeError, match="holds a backup; use an empty location"):
        cluster.run_cli("backup", "--output", tmp_path / "backup")
    cluster.stop_cluster()

    with prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup") as restored:
        gateway = restored.gateway
        assert gateway.count_images() == (500, 500)
        assert (
            Gateway(gateway.url, cluster.admin_key).send_request("GET", "/v1/status").status == 401
        )
        rule = gateway.call_endpoint("GET", "/v1/merchants/2/visibility")
        assert rule["approved_buyers"] == ["123456"]

        delisted_image = make_image(3000, product_id=1)
        position = gateway.upload_images([delisted_image])
        absent_images = [*COLD_IMAGES[:2], *HOT_IMAGES[:2], *hidden_images, delisted_image]
        assert_absent(gateway, absent_images, position)
        gateway.run_handoff(position)
        gateway.run_rebuild()
        assert_absent(gateway, absent_images)
        position = gateway.relist_products([501])
        assert_found(gateway, [*COLD_IMAGES[2:9], *HOT_IMAGES[1:9]], position)
        assert gateway.count_images(position) == (0, 1001)


def test_restored_keys_work_only_once_they_are_enabled(cluster, tmp_path):
    secrets = {
        name: cluster.run_cli("key", "create", name, "--scope=admin,search").strip()
        for name in ("leaked", "kept", "other")
    }
    secrets["kept-rotated"] = cluster.run_cli("key", "rotate", "kept").strip()
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    cluster.run_cli("key", "revoke", "leaked")
    cluster.stop_cluster()

    with prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup") as restored:

        def list_accepted_names():
            url = restored.gateway.url
            return {
                name
                for name, secret in secrets.items()
                if Gateway(url, secret).send_request("GET", "/v1/status").status != 401
            }

        assert list_accepted_names() == set()
        keys = restored.gateway.call_endpoint("GET", "/v1/admin/keys")["keys"]
        assert [key["name"] for key in keys if "disabled" not in key] == ["admin"]
        assert restored.run_cli("key", "list").count("disabled") == 3
        for arguments, message in (
            (["revoke", "admin"], "last enabled"),
            (["enable"], "Exactly 1 option"),
            (["enable", "other", "--all"], "Exactly 1 option"),
            (["enable", "other", "unknown"], "does not exist"),
        ):
            with pytest.raises(RuntimeError, match=message):
                restored.run_cli("key", *arguments)
        restored.run_cli("key", "enable", "kept")
        wait_until(list_accepted_names, "an enabled key")
        assert list_accepted_names() == {"kept", "kept-rotated"}
        restored.run_cli("key", "revoke", "leaked")
        restored.run_cli("key", "enable", "--all")
        wait_until(lambda: "other" in list_accepted_names(), "the other key")
        assert "leaked" not in list_accepted_names()


def test_backup_to_s3_during_handoffs_holds_a_prefix_of_the_writes(start_cluster, minio, tmp_path):
    cluster = start_cluster({"controller.gc_delay_s": 0})
    fill_tiers(cluster, COLD_IMAGES, [])
    images = list(COLD_IMAGES)
    should_stop = Event()

    def upload_and_hand_off():
        while not should_stop.is_set():
            image = make_image(len(images))
            position = cluster.gateways[1].upload_images([image])
            images.append(image)
            if len(images) % 50 == 0:
                cluster.gateways[1].request_handoff(position)

    settings = minio.get_settings()
    location = [settings["store.url"], "--credentials-file", settings["store.credentials_file"]]
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(upload_and_hand_off)
        try:
            wait_until(lambda: len(images) > 700, "concurrent uploads")
            acknowledged_count = len(images)
            cluster.run_cli("backup", "--output", *location)
        finally:
            should_stop.set()
        writer.result()
    cluster.stop_cluster()

    with prepare_restored_cluster(tmp_path / "new", "--input", *location) as restored:
        image_count = sum(restored.gateway.count_images())
        assert acknowledged_count <= image_count <= len(images)
        assert_found(restored.gateway, images[image_count - 100 : image_count])
        assert_absent(restored.gateway, images[image_count:])


@pytest.mark.parametrize("is_row_file", [True, False])
def test_backup_of_a_corrupt_object_fails_and_cannot_be_restored(cluster, tmp_path, is_row_file):
    fill_tiers(cluster, COLD_IMAGES, [])
    cluster.gateway.wait_for_builds()
    cluster.kill_nodes(*cluster.get_node_names("controller"), *cluster.get_node_names("builder"))
    for path in (cluster.directory / "store/builds").rglob("*"):
        if path.is_file() and path.suffix != ".tmp" and (path.suffix == ".rows") == is_row_file:
            content = bytearray(path.read_bytes())
            content[len(content) // 2] ^= 1
            path.write_bytes(content)
    with pytest.raises(RuntimeError, match="cannot copy key=builds/"):
        cluster.run_cli("backup", "--output", tmp_path / "backup")
    with pytest.raises(RuntimeError, match="not a complete backup"):
        prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup")


def test_recover_log_needs_consent_and_restores_service(cluster):
    fill_tiers(cluster, [], HOT_IMAGES)
    assert "No recovery was forced" in cluster.run_cli("recover-log", "--accept-data-loss")
    cluster.kill_nodes("log-2")
    cluster.restart_nodes("log-1")

    def is_consent_requested():
        with pytest.raises(RuntimeError) as error:
            cluster.run_cli("recover-log")
        return "pass --accept-data-loss" in str(error.value)

    wait_until(is_consent_requested, "log-1 waits in recovery")
    cluster.run_cli("recover-log", "--accept-data-loss")
    position = cluster.gateway.upload_images(COLD_IMAGES)
    assert cluster.gateway.count_images(position) == (1000, 0)
