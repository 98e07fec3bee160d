"""Every machine is lost, and `kestrel restore` reads only the cluster's object store."""

import itertools
import re
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from tests.harness.images import make_image, make_images
from tests.harness.polling import wait_until
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers
from tests.integration.test_backup import prepare_empty_cluster, prepare_restored_cluster
from tests.integration.test_health import wait_for_problem, wait_until_healthy
from tests.integration.test_import_state import hold_import, make_old_image, write_options
from tests.integration.test_log_retention import get_log_metrics

MAX_LOSS_S = 10
COLD_IMAGES = make_images(range(500))
HOT_IMAGES = make_images(range(500, 1000))
SETTINGS = {"log.chunk_kb": 16, "controller.gc_delay_s": 0}


def start_site(start_cluster, **settings):
    return start_cluster(SETTINGS | settings, ServedCluster, gateway=1, controller=1)


def wait_for_metric(cluster, metric, position):
    wait_until(lambda: max(get_log_metrics(cluster, metric)) >= position, f"{metric}={position}")


def lose_site(cluster, stored_position=0):
    wait_for_metric(cluster, "log_stored_position", stored_position)
    cluster.kill_nodes(*cluster.nodes)
    shutil.rmtree(cluster.directory / "nodes")
    return cluster.directory / "store"


def describe_files(directory):
    return {path: (path.stat().st_mtime_ns, path.stat().st_size) for path in directory.rglob("*")}


@pytest.mark.parametrize("uses_s3", [False, True])
def test_restored_cluster_has_the_whole_state(start_cluster, request, tmp_path, uses_s3):
    minio = request.getfixturevalue("minio") if uses_s3 else None
    cluster = start_site(start_cluster, **(minio.get_settings() if minio else {"log.trim": True}))
    gateway = cluster.gateway
    hidden_images = make_images([2000, 2001], merchant_id=2)
    fill_tiers(cluster, [], [*COLD_IMAGES, hidden_images[0]])
    # These precede the checkpoint, and the others follow it.
    gateway.delete_images([0])
    gateway.delist_products([1])
    version = {"merchant_id": 1, "images": [], "version": 5}
    gateway.call_endpoint("PUT", "/v1/products/9000/images", version)
    position = gateway.change_visibility([2], mode="approved_only", approve_buyers=[123456])
    gateway.run_handoff(position)
    wait_for_metric(cluster, "log_checkpoint_position", position)
    gateway.upload_images([*HOT_IMAGES, hidden_images[1]])
    gateway.delete_images([500])
    position = gateway.delist_products([501])
    store = lose_site(cluster, position)

    options = ["--input", store]
    if minio:
        read_access = {"Action": ["s3:GetObject", "s3:ListBucket"], "Resource": ["arn:aws:s3:::*"]}
        policy = {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", **read_access}]}
        (tmp_path / "read.key").write_text(minio.create_temporary_credentials(policy))
        options = ["--input", minio.get_settings()["store.url"]]
        options += ["--credentials-file", tmp_path / "read.key"]
    expected_files = describe_files(store)
    with prepare_restored_cluster(tmp_path / "new", *options) as restored:
        assert describe_files(store) == expected_files
        assert "restoring the checkpoint" in "".join(
            restored.get_log_path(name).read_text() for name in restored.get_node_names("log")
        )
        gateway = restored.gateway
        assert gateway.count_images() == (500, 500)
        rule = gateway.call_endpoint("GET", "/v1/merchants/2/visibility")
        assert rule["approved_buyers"] == ["123456"]
        stale_image = make_image(3001, product_id=9000)
        stale_images = [{name: stale_image[name] for name in ("image_id", "vector")}]
        stale_version = version | {"images": stale_images, "version": 4}
        gateway.call_endpoint("PUT", "/v1/products/9000/images", stale_version)
        delisted_image = make_image(3000, product_id=1)
        position = gateway.upload_images([delisted_image])
        absent_images = [*COLD_IMAGES[:2], *HOT_IMAGES[:2], *hidden_images]
        assert_absent(gateway, [*absent_images, delisted_image, stale_image], position)
        gateway.run_handoff(position)
        gateway.run_rebuild()
        assert_found(gateway, [*COLD_IMAGES[2:9], *HOT_IMAGES[2:9]])
        assert gateway.count_images() == (0, 1001)
        wait_until_healthy(restored)
        restored.run_cli("backup", "--output", tmp_path / "backup")


@pytest.mark.timed
def test_loss_during_writes_handoffs_and_collections(start_cluster, tmp_path):
    cluster = start_site(start_cluster)
    gateway = cluster.gateway
    fill_tiers(cluster, COLD_IMAGES, [])
    writes = []  # The position and the time of each acknowledgement.

    def write_images():
        with suppress(OSError):
            for first_id in itertools.count(1000, 10):
                position = gateway.upload_images(make_images(range(first_id, first_id + 10)))
                writes.append((position, time.monotonic()))
                if len(writes) % 20 == 0:
                    gateway.request_handoff(position)
                time.sleep(0.05)

    with ThreadPoolExecutor() as executor:
        writer = executor.submit(write_images)
        time.sleep(MAX_LOSS_S + 2)
        assert not writer.done(), writer.exception()
        lost_at = time.monotonic()
        store = lose_site(cluster)

    restored = prepare_restored_cluster(tmp_path / "new", "--input", store)
    output = restored.run_cli("restore", "--input", store)
    position = int(re.search(r"position=(\d+)", output)[1])
    assert all(at > lost_at - MAX_LOSS_S for written, at in writes if written > position)
    with restored:
        kept_count = 10 * sum(written <= position for written, _ in writes)
        # The write that the loss interrupted may have been stored without an acknowledgement.
        unacknowledged_count = 10 if position > writes[-1][0] else 0
        extra_count = sum(restored.gateway.count_images()) - len(COLD_IMAGES) - kept_count
        assert extra_count in (0, unacknowledged_count)
        assert_found(restored.gateway, make_images(range(1000, 1000 + kept_count, 97)))


def test_import_in_progress_is_aborted_and_can_be_repeated(start_cluster, tmp_path):
    cluster = start_site(start_cluster)
    fill_tiers(cluster, [], HOT_IMAGES)
    arguments = write_options(
        tmp_path,
        jsonl=[make_old_image(image_id, merchant_id=2) for image_id in range(100)],
        visibility=[{"merchant_id": 2, "mode": "public"}],
        delisted=[{"product_id": 500}],
    )
    with hold_import(cluster, arguments) as process:
        position = int(cluster.gateway.get_status()["commit_position"])
        wait_for_metric(cluster, "log_checkpoint_position", position)
        process.kill()
        store = lose_site(cluster, position)

    with prepare_restored_cluster(tmp_path / "new", "--input", store) as restored:
        assert restored.gateway.count_images() == (500, 0)
        assert restored.gateway.send_request("GET", "/v1/merchants/2/visibility").status == 404
        assert_found(restored.gateway, HOT_IMAGES[:1])
        restored.run_cli(*arguments)
        wait_until(lambda: restored.gateway.count_images() == (500, 100), "the imported images")
        assert_absent(restored.gateway, HOT_IMAGES[:1])


def test_garbage_stays_while_the_store_lacks_the_newest_records(start_cluster, tmp_path):
    cluster = start_site(start_cluster)
    position = fill_tiers(cluster, COLD_IMAGES, HOT_IMAGES)
    wait_for_metric(cluster, "log_stored_position", position)
    directory = cluster.directory / "store/log/tail"
    cluster.pause_nodes(*cluster.get_node_names("log"))
    hidden_directory = directory.rename(tmp_path / "tail")
    directory.symlink_to(directory.name)
    cluster.resume_nodes(*cluster.get_node_names("log"))
    cluster.gateway.delete_images([0])
    cluster.gateway.run_rebuild()
    wait_for_problem(cluster, "store_error", "lacks writes")
    store = lose_site(cluster)
    directory.unlink()
    hidden_directory.rename(directory)

    with prepare_restored_cluster(tmp_path / "new", "--input", store) as restored:
        assert restored.gateway.count_images() == (500, 500)


def test_cluster_serves_before_the_older_records_are_copied(start_cluster, tmp_path):
    cluster = start_site(start_cluster)
    fill_tiers(cluster, [], COLD_IMAGES)
    fill_tiers(cluster, HOT_IMAGES, [])
    cluster.gateway.run_rebuild()
    position = int(cluster.gateway.get_status()["commit_position"])
    wait_for_metric(cluster, "log_checkpoint_position", position)
    first_tail_pattern = f"store/log/tail/*-{0:020}"
    wait_until(lambda: not any(cluster.directory.glob(first_tail_pattern)), "the first chunk")
    store = lose_site(cluster, position)
    first_chunk = min(store.glob("log/chunks/*"))
    hidden_chunk = first_chunk.rename(tmp_path / "chunk")

    restored = prepare_empty_cluster(tmp_path / "new")
    with pytest.raises(RuntimeError, match=r"the cluster may run.*lacks the positions 1 to"):
        restored.run_cli("restore", "--input", store)
    with restored:
        assert restored.gateway.count_images() == (0, 1000)
        wait_for_metric(restored, "log_missing_positions", 1)
        hidden_chunk.rename(first_chunk)
        restored.run_cli("restore", "--input", store)
        restored.run_cli("backup", "--output", tmp_path / "backup")


def test_killed_restore_is_repeated_and_its_cluster_is_restored_again(start_cluster, tmp_path):
    cluster = start_site(start_cluster)
    store = lose_site(cluster, fill_tiers(cluster, COLD_IMAGES, HOT_IMAGES))
    restored = prepare_empty_cluster(tmp_path / "new")
    command = [restored.binary, "restore", "--config", restored.config_path, "--input", store]
    for timeout_ms in (5 * 1.15**attempt for attempt in itertools.count()):
        with suppress(subprocess.TimeoutExpired):
            subprocess.run(command, timeout=timeout_ms / 1000, check=True)
            break
    with restored:
        position = restored.gateway.delete_images([0, 500])
        wait_for_metric(restored, "log_stored_position", position)

    options = ["--input", restored.directory / "store"]
    with prepare_restored_cluster(tmp_path / "third", *options) as third:
        assert third.gateway.count_images() == (499, 499)
