"""`kestrel import --append` is killed, paused and repeated at each of its steps."""

import signal
import subprocess

import pytest

from tests.harness.images import make_image, make_images
from tests.harness.polling import wait_until
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers
from tests.integration.test_backup import prepare_empty_cluster, prepare_restored_cluster
from tests.integration.test_import_append import (
    append_rows,
    list_images,
    make_old_images,
    parse_counts,
    read_manifest,
    write_append,
)
from tests.integration.test_import_of_moved_images import pause_command_at_message
from tests.integration.test_import_state import hold_import, wait_for_writes
from tests.integration.test_incremental_backup import add_backup
from tests.integration.test_late_deletions import delete_items
from tests.integration.test_site_loss import lose_site, start_site, wait_for_metric
from tests.integration.test_versions import put_images

# The first line that each step prints.
STEP_MESSAGES = [
    "Reading input",
    "Comparing with the cluster",
    "Resolving repeated IDs",
    "Appending",
    "Staging",
    "Ordering by upload time",
    "Writing row files",
    "Building partitions",
]


def make_command(cluster, arguments):
    return [cluster.binary, *arguments, "--config", cluster.config_path]


@pytest.mark.parametrize("uses_s3", [False, True])
@pytest.mark.parametrize("is_killed", [False, True])
@pytest.mark.parametrize("messages", [STEP_MESSAGES[:4], STEP_MESSAGES[4:]], ids=["early", "late"])
def test_interrupted_append_adds_all_rows_or_none(
    start_cluster, request, tmp_path, uses_s3, is_killed, messages
):
    cluster = start_cluster(request.getfixturevalue("minio").get_settings() if uses_s3 else {})
    gateway = cluster.gateway
    fill_tiers(cluster, make_images([1]), make_images([2]))
    expected_ids = {1, 2}
    for index, message in enumerate(messages, 1):
        directory = tmp_path / f"step-{index}"
        directory.mkdir()
        ids = range(100 * index, 100 * index + 20)
        arguments = write_append(directory, make_old_images([1, 2, *ids]))
        with pause_command_at_message(make_command(cluster, arguments), message, directory) as run:
            if is_killed:
                run.send_signal(signal.SIGKILL)
            gateway.delete_images([ids[0]])
            gateway.upload_images([make_image(ids[1], product_id=7)])
            expected_ids.add(ids[1])
            assert set(list_images(gateway)) in (expected_ids, expected_ids | set(ids[1:]))
            # This finishes the import of the paused process too.
            cluster.run_cli(*arguments)
        assert run.returncode == (-signal.SIGKILL if is_killed else 0)
        expected_ids |= set(ids[1:])
        images = list_images(gateway)
        assert (set(images), images[ids[1]]["product_id"]) == (expected_ids, "7")
        assert sum(gateway.count_images(wait_for_writes(gateway))) == len(expected_ids)
        assert not {"pending_import", "import_preparation"} & read_manifest(cluster).keys()


def test_writes_after_the_comparison_apply(cluster, tmp_path):
    gateway = cluster.gateway
    append_rows(cluster, tmp_path, make_old_images([9]))
    gateway.change_visibility([2], mode="public")
    rows = [*make_old_images([1, 2]), *make_old_images([3], merchant_id=2)]
    command = make_command(cluster, write_append(tmp_path, rows))
    with pause_command_at_message(command, "Resolving repeated IDs", tmp_path) as process:
        assert put_images(gateway, 4, [4], merchant_id=2, version=13).status == 200
        assert delete_items(gateway, "merchant", [2], version=12).status == 200
        gateway.run_handoff(gateway.upload_images([make_image(2, product_id=7)]))
    assert process.returncode == 0
    assert set(list_images(gateway, 2)) == {4}
    products = {key: image["product_id"] for key, image in list_images(gateway).items()}
    assert products == {1: "1", 2: "7", 9: "9"}


def test_append_waits_for_the_ids_of_an_unavailable_partition(cluster, tmp_path):
    append_rows(cluster, tmp_path, make_old_images([1]))
    cluster.kill_nodes("cold-0", "cold-1")
    command = make_command(cluster, write_append(tmp_path, make_old_images([1, 2])))
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    ) as run:
        is_waiting = any("cannot list the IDs of cold" in line for line in run.stderr)
        cluster.start_nodes("cold-1")
        output, _ = run.communicate()
    assert is_waiting
    assert parse_counts(output) == (1, 1, 0)


@pytest.mark.parametrize("expected_counts", [(28, 2, 0), (0, 30, 0)])
def test_shards_share_an_append(cluster, tmp_path, expected_counts):
    rows = make_old_images(range(30))
    append_rows(cluster, tmp_path, rows[: expected_counts[1]])
    command = make_command(cluster, write_append(tmp_path, rows))
    processes = [
        subprocess.Popen([*command, f"--shard={index}/3"], stdout=subprocess.PIPE, text=True)
        for index in range(3)
    ]
    outputs = [process.communicate()[0] for process in processes]
    assert [parse_counts(output) for output in outputs] == [expected_counts] * 3
    assert set(list_images(cluster.gateway)) == set(range(30))


def test_restarts_of_every_role_do_not_lose_the_append(cluster, tmp_path):
    fill_tiers(cluster, make_images([1]), make_images([2]))
    with hold_import(cluster, write_append(tmp_path, make_old_images([3]))) as process:
        cluster.restart_nodes("log-0", "controller-0", "cold-0", "gateway-0")
        wait_until(cluster.gateway.is_ready, "a ready gateway")
    assert process.returncode == 0
    assert set(list_images(cluster.gateway)) == {1, 2, 3}


def test_lost_site_has_the_committed_append_and_can_repeat_the_other(start_cluster, tmp_path):
    cluster = start_site(start_cluster)
    rows = make_old_images(range(10, 20))
    fill_tiers(cluster, make_images([1]), make_images([2]))
    append_rows(cluster, tmp_path, rows[:5])
    cluster.pause_nodes("builder-0")
    with subprocess.Popen(make_command(cluster, write_append(tmp_path, rows))) as process:
        try:
            wait_until(lambda: "pending_import" in read_manifest(cluster), "the import's job")
            store = lose_site(cluster, wait_for_writes(cluster.gateway))
        finally:
            process.kill()
    with prepare_restored_cluster(tmp_path / "new", "--input", store) as restored:
        assert_found(restored.gateway, rows[:5])
        assert_absent(restored.gateway, rows[5:])
        assert append_rows(restored, tmp_path, rows) == (5, 5, 0)
        assert restored.gateway.count_images(wait_for_writes(restored.gateway)) == (1, 11)


@pytest.mark.parametrize("options", [(), ("--cold-partitions=3",)])
def test_append_repairs_the_row_files_that_it_merges(cluster, tmp_path, options):
    uploads, rows = make_images(range(200)), make_old_images(range(1000, 1020))
    fill_tiers(cluster, uploads, [])
    append_rows(cluster, tmp_path, rows[:10])
    cluster.gateway.wait_for_builds()
    for path in (cluster.directory / "store/builds").glob("*.rows"):
        path.unlink(missing_ok=True)
    assert append_rows(cluster, tmp_path, rows, *options) == (10, 10, 0)
    cluster.gateway.run_rebuild()
    assert set(list_images(cluster.gateway)) == {*range(200), *range(1000, 1020)}
    assert_found(cluster.gateway, [*uploads[::50], *rows[::3]])


def test_restore_from_the_archive_stops_before_an_append(cluster, tmp_path):
    append_rows(cluster, tmp_path, make_old_images([1]))
    add_backup(cluster, tmp_path / "backups")
    # It adds no row, so a restore can pass it.
    append_rows(cluster, tmp_path, make_old_images([1]), "--snapshot-version=7")
    append_rows(cluster, tmp_path, make_old_images([2]))
    wait_for_metric(cluster, "log_stored_position", wait_for_writes(cluster.gateway))
    cluster.stop_cluster()
    restored = prepare_empty_cluster(tmp_path / "new")
    options = ["restore", "--input", tmp_path / "backups", "--archive", cluster.directory / "store"]
    with pytest.raises(RuntimeError, match="lacks the rows of the bulk import") as error:
        restored.run_cli(*options)
    position = str(error.value).split("--to-position ")[1].split()[0]
    restored.run_cli(*options, "--to-position", position)
    with restored:
        assert put_images(restored.gateway, 3, [3], version=7).body["stale_ids"] == ["3"]
        assert append_rows(restored, tmp_path, make_old_images([1, 2])) == (1, 1, 0)
