"""`kestrel backup --incremental`, and `kestrel restore --archive` to a position or a time."""

import itertools
import subprocess
from contextlib import suppress

import pytest

from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers
from tests.integration.test_backup import prepare_empty_cluster, prepare_restored_cluster
from tests.integration.test_import_state import hold_import, make_old_image, write_options
from tests.integration.test_metrics import scrape_metrics
from tests.integration.test_site_loss import wait_for_metric

COLD_IMAGES = make_images(range(2000))
HOT_IMAGES = make_images(range(2000, 3000))
LATER_IMAGES = make_images(range(3000, 3015))


def get_total_bytes(directory):
    return sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())


def get_backup_age_s(cluster):
    return scrape_metrics(cluster.gateway)["last_backup_age_seconds"]


def add_backup(cluster, *options):
    """Return the backup's position."""
    output = cluster.run_cli("backup", "--incremental", "--output", *options)
    return int(output.partition("at log position ")[2].partition(":")[0])


def read_log_time(gateway):
    """Uploads an image again, which changes no count."""
    position = gateway.upload_images(LATER_IMAGES[:1])
    return gateway.call_endpoint("GET", f"/v1/images/3000?min_log_position={position}")[
        "uploaded_at"
    ]


def test_small_change_adds_few_bytes_and_each_backup_restores_alone(cluster, tmp_path):
    location = tmp_path / "backups"
    fill_tiers(cluster, COLD_IMAGES, HOT_IMAGES)
    assert get_backup_age_s(cluster) == -1
    first_position = add_backup(cluster, location)
    full_bytes = get_total_bytes(location)
    cluster.gateway.upload_images(LATER_IMAGES)
    cluster.gateway.delete_images(range(15))
    add_backup(cluster, location)
    assert get_total_bytes(location) - full_bytes < 0.05 * full_bytes
    wait_until(lambda: 0 <= get_backup_age_s(cluster) < 60, "a recent backup")
    cluster.stop_cluster()

    with prepare_restored_cluster(tmp_path / "newest", "--input", location) as restored:
        assert restored.gateway.count_images() == (1015, 1985)
        assert get_backup_age_s(restored) == -1
    restored = prepare_empty_cluster(tmp_path / "first")
    with pytest.raises(RuntimeError, match=rf"positions \d+, {first_position}, and none"):
        restored.run_cli("restore", "--input", location, "--to-position", first_position + 1)
    restored.run_cli("restore", "--input", location, "--to-position", first_position)
    with restored:
        assert restored.gateway.count_images() == (1000, 2000)


def test_backup_restores_although_a_later_descriptor_is_damaged(cluster, tmp_path):
    location = tmp_path / "backups"
    fill_tiers(cluster, [], LATER_IMAGES)
    first_position = add_backup(cluster, location)
    cluster.gateway.delete_images([3000])
    last_position = add_backup(cluster, location)
    cluster.stop_cluster()
    descriptor_path = location / f"log/backups/{last_position:020}"
    descriptor_path.write_bytes(descriptor_path.read_bytes()[:-1])

    restored = prepare_empty_cluster(tmp_path / "new")
    for point in ([], ["--to-position", last_position]):
        with pytest.raises(RuntimeError, match=descriptor_path.name):
            restored.run_cli("restore", "--input", location, *point)
    restored.run_cli("restore", "--input", location, "--to-position", first_position)
    with restored:
        assert restored.gateway.count_images() == (15, 0)


@pytest.mark.parametrize("uses_s3", [False, True])
def test_killed_runs_with_keep_leave_complete_backups(cluster, request, tmp_path, uses_s3):
    location = [tmp_path / "backups"]
    if uses_s3:
        minio = request.getfixturevalue("minio")
        settings = minio.get_settings()
        location = [settings["store.url"], "--credentials-file", settings["store.credentials_file"]]

    def list_keys(prefix):
        paths = location[0].glob(f"{prefix}*") if not uses_s3 else []
        keys = minio.list_keys() if uses_s3 else {str(p.relative_to(location[0])) for p in paths}
        return {key for key in keys if key.startswith(prefix) and "proposal" not in key}

    fill_tiers(cluster, COLD_IMAGES, HOT_IMAGES)
    add_backup(cluster, *location)
    first_builds = list_keys("builds/")
    cluster.gateway.delete_images([0])
    cluster.gateway.run_rebuild()
    add_backup(cluster, *location)
    assert first_builds < list_keys("builds/")
    command = [cluster.binary, "backup", "--config", cluster.config_path, "--incremental"]
    command += ["--keep=1", "--output", *location]
    for attempt in itertools.count():
        cluster.gateway.upload_images(make_images([5000 + attempt]))
        with suppress(subprocess.TimeoutExpired):
            subprocess.run(command, timeout=0.02 * 1.2**attempt, check=True)
            break
    assert len({key for key in list_keys("log/backups/") if key[-1].isdigit()}) == 1
    assert not first_builds & list_keys("builds/")
    cluster.stop_cluster()

    with prepare_restored_cluster(tmp_path / "new", "--input", *location) as restored:
        assert restored.gateway.count_images() == (1001 + attempt, 1999)


@pytest.mark.parametrize("uses_time", [False, True])
def test_restore_to_the_moment_before_a_wrong_deletion(start_cluster, tmp_path, uses_time):
    cluster = start_cluster({"controller.gc_delay_s": 0, "log.chunk_kb": 64})
    gateway = cluster.gateway
    location = tmp_path / "backups"
    fill_tiers(cluster, COLD_IMAGES, HOT_IMAGES)
    add_backup(cluster, location)
    # The backup lacks the builds of this handoff, and the rebuild below replaces them.
    gateway.run_handoff(gateway.upload_images(LATER_IMAGES))
    cluster.run_cli("key", "create", "later", "--scope=search")
    gateway.delist_products([1])
    gateway.delete_images([0])
    time_before = read_log_time(gateway)
    wait_until(lambda: read_log_time(gateway) != time_before, "a later log time")
    position = gateway.delete_images(range(2, 1000))
    gateway.run_rebuild()
    wait_for_metric(cluster, "log_stored_position", add_backup(cluster, location))

    # A position within the deletion is rounded down.
    point = ["--to-time", time_before] if uses_time else ["--to-position", position - 1]
    options = ["--input", location, "--archive", cluster.directory / "store", *point]
    with prepare_restored_cluster(tmp_path / "new", *options) as restored:
        cluster.stop_cluster()
        gateway = restored.gateway
        assert gateway.count_images() == (1015, 1999)
        assert "later" in restored.run_cli("key", "list")
        gateway.run_handoff(gateway.delete_images([2]))
        assert_absent(gateway, COLD_IMAGES[:3])
        assert_found(gateway, [*COLD_IMAGES[3:1000:100], *LATER_IMAGES])
        restored.run_cli("backup", "--output", tmp_path / "again")
    with prepare_restored_cluster(tmp_path / "third", "--input", tmp_path / "again") as third:
        assert third.gateway.count_images() == (0, 3013)


def test_restore_does_not_pass_an_import_that_the_backup_lacks(cluster, tmp_path):
    location = tmp_path / "backups"
    fill_tiers(cluster, [], HOT_IMAGES)
    add_backup(cluster, location)
    arguments = write_options(
        tmp_path,
        jsonl=[make_old_image(image_id, merchant_id=2) for image_id in range(100)],
        visibility=[{"merchant_id": 2, "mode": "public"}],
    )
    with hold_import(cluster, arguments):
        cluster.gateway.delete_images([2000])
    wait_for_metric(cluster, "log_stored_position", cluster.gateway.delete_images([2001]))
    cluster.stop_cluster()

    restored = prepare_empty_cluster(tmp_path / "new")
    options = ["restore", "--input", location, "--archive"]
    with pytest.raises(RuntimeError, match="not the object store of the backup's cluster"):
        restored.run_cli(*options, location)
    options.append(cluster.directory / "store")
    with pytest.raises(RuntimeError, match="lacks the rows of the bulk import") as error:
        restored.run_cli(*options)
    restored.run_cli(
        *options, "--to-position", str(error.value).split("--to-position ")[1].split()[0]
    )
    with restored:
        assert restored.gateway.count_images() == (999, 0)
        assert restored.gateway.send_request("GET", "/v1/merchants/2/visibility").status == 404
        restored.run_cli(*arguments)
        assert restored.gateway.count_images(restored.gateway.delete_images([2001])) == (998, 100)
