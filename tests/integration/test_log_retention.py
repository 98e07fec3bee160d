"""Every acknowledged record stays in a majority's logs or in the archive."""

import shutil
from contextlib import contextmanager

import pytest

from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import assert_found, fill_tiers
from tests.integration.test_membership import join_node, remove_process

# The first part fills two blocks of the log's index, which are the unit of trimming. The second
# one exceeds the snapshot interval.
ARCHIVED_IMAGES = make_images(range(16_000))
RECENT_IMAGES = make_images(range(16_000, 20_000))
IMAGES = ARCHIVED_IMAGES + RECENT_IMAGES


def get_log_metrics(cluster, metric):
    running_names = {name for name in cluster.get_node_names("log") if cluster.nodes[name].pid}
    nodes = cluster.gateway.get_status()["nodes"]
    return [node["metrics"].get(metric, 0) for node in nodes if node["name"] in running_names]


def start_archiving_cluster(start_cluster, should_trim):
    settings = {"log.trim": str(should_trim).lower(), "log.chunk_kb": 16, "log.scrub_interval_s": 1}
    cluster = start_cluster(settings, ServedCluster)
    position = fill_tiers(cluster, [], ARCHIVED_IMAGES)
    wait_until(
        lambda: max(get_log_metrics(cluster, "log_archived_position")) >= position, "archiving"
    )
    if should_trim:
        wait_until(lambda: min(get_log_metrics(cluster, "log_first_entry_index")) > 1, "trimming")
    return cluster


def get_chunk_directory(cluster):
    return cluster.directory / "store/log/chunks"


@contextmanager
def make_archive_unavailable(cluster):
    directory = get_chunk_directory(cluster)
    hidden_directory = directory.rename(cluster.directory / "hidden-chunks")

    def create_obstacle():
        # A write that was in progress may have created the directory again.
        if directory.exists():
            shutil.copytree(directory, hidden_directory, dirs_exist_ok=True)
            shutil.rmtree(directory)
        directory.symlink_to(directory.name)
        return True

    wait_until(create_obstacle, "a symbolic link loop")
    yield
    directory.unlink()
    hidden_directory.rename(directory)


def list_log_files(cluster, name, pattern):
    return sorted(cluster.nodes[name].data_directory.glob(f"replica/{pattern}"))


def upload_past_snapshot(cluster):
    names = cluster.get_node_names("log")
    old_snapshots = {name: list_log_files(cluster, name, "*.snapshot") for name in names}
    cluster.gateway.upload_images(RECENT_IMAGES)
    wait_until(
        lambda: all(list_log_files(cluster, n, "*.snapshot") != old_snapshots[n] for n in names),
        "new snapshots",
    )


def replace_replica(cluster, name):
    join_node(cluster, f"new-{name}", "log", "replace", name, f"new-{name}")
    remove_process(cluster, name)


def wipe_replica(cluster, name):
    cluster.restart_nodes(name, erase_disk=True)
    cluster.wait_until_ready()


def delete_segments(cluster, name):
    cluster.kill_nodes(name)
    for path in list_log_files(cluster, name, "*.log"):
        path.unlink()
    cluster.start_nodes(name)
    cluster.wait_until_ready()


def delete_segments_while_running(cluster, name):
    for path in list_log_files(cluster, name, "*.log"):
        path.unlink()
    wait_until(lambda: name in cluster.get_exited_nodes(), f"exit of {name}")
    cluster.restart_nodes(name)
    cluster.wait_until_ready()


def assert_log_holds_every_image(cluster):
    cluster.restart_nodes(*cluster.get_node_names("hot"), erase_disk=True)
    cluster.wait_until_ready()
    assert cluster.gateway.count_images() == (len(IMAGES), 0)
    assert_found(cluster.gateway, IMAGES[::500])
    wait_until(lambda: not any(get_log_metrics(cluster, "log_missing_positions")), "no gap")


@pytest.mark.parametrize(
    ("should_trim", "lose_replica"),
    [
        (True, replace_replica),
        (True, wipe_replica),
        (True, delete_segments),
        (False, delete_segments),
        (False, delete_segments_while_running),
    ],
)
def test_unarchived_records_survive_the_loss_of_each_replica_in_turn(
    start_cluster, tmp_path, should_trim, lose_replica
):
    cluster = start_archiving_cluster(start_cluster, should_trim)
    with make_archive_unavailable(cluster):
        upload_past_snapshot(cluster)
        for name in cluster.get_node_names("log"):
            lose_replica(cluster, name)
    assert_log_holds_every_image(cluster)
    cluster.run_cli("backup", "--output", tmp_path / "backup")


def test_gap_in_the_archive_is_reported_and_never_covered(start_cluster, tmp_path):
    cluster = start_archiving_cluster(start_cluster, should_trim=True)
    cluster.gateway.upload_images(RECENT_IMAGES)
    chunk_path = sorted(get_chunk_directory(cluster).iterdir())[1]
    first_position, last_position = map(int, chunk_path.name.split("-"))
    hidden_path = chunk_path.rename(tmp_path / "chunk")
    # A restart empties the replicas' caches.
    cluster.restart_nodes(*cluster.get_node_names("log"))
    expected_counts = [last_position - first_position + 1] * 3
    wait_until(lambda: get_log_metrics(cluster, "log_missing_positions") == expected_counts, "gap")
    assert max(get_log_metrics(cluster, "log_archived_position")) == first_position - 1
    assert "corruption" in {problem["code"] for problem in cluster.gateway.get_status()["problems"]}

    hot_names = cluster.get_node_names("hot")
    cluster.restart_nodes(*hot_names, erase_disk=True)
    wait_until(
        lambda: all("has no chunk" in cluster.get_log_path(n).read_text() for n in hot_names),
        "hot nodes reach the gap",
    )
    assert wait_until(lambda: cluster.gateway.call_endpoint("POST", "/v1/count", {}), "count")[
        "partial"
    ]
    assert cluster.gateway.search_vector(IMAGES[0]["vector"])["partial"]

    hidden_path.rename(chunk_path)
    assert_log_holds_every_image(cluster)


@pytest.mark.parametrize(("segment_index", "damage"), [(0, "missing"), (1, "corrupt")])
def test_segment_that_every_replica_lost_needs_forced_recovery(
    start_cluster, segment_index, damage
):
    cluster = start_archiving_cluster(start_cluster, should_trim=False)
    upload_past_snapshot(cluster)
    names = cluster.get_node_names("log")
    # No snapshot covers these writes.
    cluster.gateway.upload_images(make_images([len(IMAGES)]))
    position = cluster.gateway.delete_images([2])
    cluster.kill_nodes(*names)
    for name in names:
        list_log_files(cluster, name, "*.log")[segment_index].unlink()
    cluster.start_nodes(*names)
    wait_until(
        lambda: all(f"entries are {damage}" in cluster.get_log_path(n).read_text() for n in names),
        "failed repairs",
    )
    response = cluster.gateway.send_request("POST", "/v1/images/delete", {"image_ids": [1]})
    assert response.error == (503, "log_unavailable")
    output = cluster.run_cli("recover-log", "--accept-data-loss")
    assert int(output.split()[-1].rstrip(".")) >= position
    assert_log_holds_every_image(cluster)
    for image_id, status in ((len(IMAGES), 200), (2, 404)):
        assert cluster.gateway.send_request("GET", f"/v1/images/{image_id}").status == status
