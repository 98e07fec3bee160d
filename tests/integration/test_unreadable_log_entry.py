"""One old entry is corrupt on every log replica, and one of them is erased."""

import hashlib
import shutil

import pytest

from tests.harness.polling import wait_until
from tests.integration.test_health import wait_for_problem
from tests.integration.test_log_retention import (
    assert_log_holds_every_image,
    get_chunk_directory,
    get_log_metrics,
    list_log_files,
    start_archiving_cluster,
    upload_past_snapshot,
)

# The first manifest reserves the positions of imported images.
FIRST_RECORD_POSITION_COUNT = 100_000_000_001


def corrupt_first_manifest(path, admin_key):
    """Only a manifest holds the key's hash. A rejected one of another controller may follow it."""
    data = bytearray(path.read_bytes())
    data[data.index(hashlib.sha256(admin_key.encode()).digest())] ^= 1
    path.write_bytes(data)


def corrupt_entry_and_erase_replica(cluster, is_archive_lost=False):
    """Return the corrupt segment of each other replica. The restart empties their caches."""
    upload_past_snapshot(cluster)
    cluster.kill_nodes("log-0", "log-1", "log-2")
    paths = [list_log_files(cluster, name, "*.log")[0] for name in ("log-0", "log-1", "log-2")]
    for path in paths:
        corrupt_first_manifest(path, cluster.admin_key)
    if is_archive_lost:
        shutil.rmtree(get_chunk_directory(cluster))
    cluster.start_nodes("log-0", "log-1", "log-2")
    cluster.wait_for_nodes({"log-0", "log-1", "log-2"})
    cluster.restart_nodes("log-2", erase_disk=True)
    return paths[:2]


def test_archived_entry_blocks_no_erased_replica(start_cluster):
    cluster = start_archiving_cluster(start_cluster, should_trim=False)
    paths = corrupt_entry_and_erase_replica(cluster)
    cluster.wait_until_ready()
    assert_log_holds_every_image(cluster)
    assert all(path.exists() for path in paths)


def test_unarchived_entry_is_given_up_only_by_an_operator(start_cluster):
    cluster = start_archiving_cluster(start_cluster, should_trim=False)
    paths = corrupt_entry_and_erase_replica(cluster, is_archive_lost=True)
    wait_for_problem(cluster, "corruption", "log_unreadable_entry_index")
    with pytest.raises(RuntimeError, match="--accept-data-loss"):
        cluster.run_cli("recover-log")
    assert "log-2" not in {
        node["name"] for node in cluster.gateway.get_status()["nodes"] if node["ready"]
    }

    assert "is corrupt" in cluster.run_cli("recover-log", "--accept-data-loss")
    cluster.wait_for_nodes({"log-2"})
    assert any(path.with_suffix(".damaged").exists() for path in paths)
    # Only that record is lost, and no other record of its block.
    wait_until(
        lambda: all(
            count == FIRST_RECORD_POSITION_COUNT
            for count in get_log_metrics(cluster, "log_missing_positions")
        ),
        "a gap of one record",
    )
