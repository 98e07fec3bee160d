"""Restarts and changes of the log's voters, beside a store that is absent or an outdated copy."""

import re
import shutil
import time

import pytest

from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import fill_tiers
from tests.integration.test_health import (
    wait_for_problem,
    wait_for_status_error,
    wait_until_healthy,
)
from tests.integration.test_membership import join_node

LOG_NAMES = ("log-0", "log-1", "log-2")


def read_markers(cluster):
    paths = sorted(cluster.directory.glob("store/log/commit-markers/*[0-9]"))
    return [path.read_bytes() for path in paths]


def advance_marker(cluster):
    """Return once an entry of the log records a marker that is later than the present one."""
    for _ in range(2):
        markers = wait_until(lambda: read_markers(cluster), "a marker")
        cluster.gateway.delete_images([1])
        wait_until(lambda old=markers: read_markers(cluster) != old, "a later marker")
    cluster.gateway.delete_images([1])


def copy_store(cluster, destination):
    cluster.pause_nodes(*cluster.nodes)
    shutil.copytree(cluster.directory / "store", destination)
    cluster.resume_nodes(*cluster.nodes)


def swap_store(cluster, path):
    swapped_path = (cluster.directory / "store").rename(path.with_suffix(".swapped"))
    path.rename(cluster.directory / "store")
    swapped_path.rename(path)


def test_removed_replicas_form_no_log_during_a_store_outage(start_cluster, tmp_path):
    cluster = start_cluster(cluster_type=ServedCluster)
    fill_tiers(cluster, [], make_images([7]))
    old_config = cluster.config_path.read_text()
    for name in LOG_NAMES:
        cluster.copy_disk(name, tmp_path / name)
    for name in LOG_NAMES[1:]:
        join_node(cluster, f"new-{name}", "log", "replace", name, f"new-{name}")
    cluster.gateway.delete_images([7])
    cluster.kill_nodes(*cluster.nodes)
    for name in LOG_NAMES:
        shutil.rmtree(cluster.nodes[name].data_directory)
        (tmp_path / name).rename(cluster.nodes[name].data_directory)
    new_config = cluster.config_path.read_text()
    cluster.config_path.write_text(old_config)
    (cluster.directory / "store").rename(tmp_path / "store")
    cluster.start_nodes(*LOG_NAMES)
    wait_for_status_error(cluster, "recovery waits for the object store")
    log_path = cluster.get_log_path("log-1")
    wait_until(lambda: "recovery waits for the object store" in log_path.read_text(), "a report")

    (tmp_path / "store").rename(cluster.directory / "store")
    wait_for_status_error(cluster, "recovery waits for new-log-1, new-log-2")
    cluster.kill_nodes(*LOG_NAMES)
    cluster.config_path.write_text(new_config)
    cluster.start_nodes(*(name for name in cluster.nodes if name not in LOG_NAMES[1:]))
    cluster.wait_until_ready()
    assert cluster.gateway.send_request("GET", "/v1/images/7").status == 404


def test_removal_ends_only_once_the_store_has_it(start_cluster, tmp_path):
    cluster = start_cluster(cluster_type=ServedCluster, log=5)
    (cluster.directory / "store").rename(tmp_path / "store")
    for name in ("log-4", "log-3"):
        with pytest.raises(RuntimeError, match="only once the commit marker"):
            cluster.run_cli("node", "remove", name, "--timeout=8")
    (tmp_path / "store").rename(cluster.directory / "store")
    for name in ("log-4", "log-3"):
        cluster.run_cli("node", "remove", name)


@pytest.mark.parametrize("has_restart", [False, True])
def test_outdated_copy_of_the_store_is_used_only_once_it_is_accepted(
    cluster, tmp_path, has_restart
):
    advance_marker(cluster)
    copy_store(cluster, tmp_path / "copy")
    advance_marker(cluster)
    cluster.pause_nodes(*LOG_NAMES)
    swap_store(cluster, tmp_path / "copy")
    copied_markers = read_markers(cluster)
    if has_restart:
        cluster.restart_nodes(*LOG_NAMES)
        wait_for_status_error(cluster, "outdated copy")
    else:
        cluster.resume_nodes(*LOG_NAMES)
        cluster.gateway.delete_images([2])
        wait_for_problem(cluster, "store_error", "outdated copy")
    with pytest.raises(RuntimeError, match="--accept-data-loss"):
        cluster.run_cli("recover-log")
    assert read_markers(cluster) == copied_markers
    assert "outdated copy" in cluster.run_cli("recover-log", "--accept-data-loss")
    advance_marker(cluster)
    wait_until_healthy(cluster)


def test_outdated_copy_with_a_damaged_marker_gets_no_chunk(start_cluster, tmp_path):
    settings = {"log.trim": True, "log.chunk_kb": 4}
    cluster = start_cluster(settings, ServedCluster, gateway=1, controller=1)
    cluster.gateway.change_visibility([1], mode="public")
    advance_marker(cluster)
    copy_store(cluster, tmp_path / "copy")
    advance_marker(cluster)
    max(tmp_path.glob("copy/log/commit-markers/*[0-9]")).write_bytes(b"")
    cluster.pause_nodes(*cluster.nodes)
    swap_store(cluster, tmp_path / "copy")
    copied_chunks = set(cluster.directory.glob("store/log/chunks/*"))
    cluster.resume_nodes(*cluster.nodes)
    for first_id in range(100, 1600, 100):
        cluster.gateway.upload_images(make_images(range(first_id, first_id + 100)))
        time.sleep(1)
    new_chunks = set(cluster.directory.glob("store/log/chunks/*")) - copied_chunks
    assert not new_chunks
    wait_for_problem(cluster, "store_error", "outdated copy")


def wait_for_risk_report(cluster, verdict):
    def read_report():
        with pytest.raises(RuntimeError) as error:
            cluster.run_cli("recover-log")
        return verdict in str(error.value) and str(error.value)

    return wait_until(read_report, verdict)


def test_recover_log_reports_the_risk_of_a_cold_start(start_cluster, tmp_path):
    cluster = start_cluster(cluster_type=ServedCluster, log=5)
    names = cluster.get_node_names("log")[:4]
    fill_tiers(cluster, [], make_images([7]))
    for name in names:
        cluster.copy_disk(name, tmp_path / name)
    copied_at = time.time()
    advance_marker(cluster)
    cluster.kill_nodes("log-4", *names)
    cluster.start_nodes(*names)
    assert "at most the last 2 s" in wait_for_risk_report(cluster, "logs reach the commit marker")

    cluster.kill_nodes(*names)
    for name in names:
        shutil.rmtree(cluster.nodes[name].data_directory)
        (tmp_path / name).rename(cluster.nodes[name].data_directory)
    cluster.start_nodes(*names)
    lost_s = time.time() - copied_at
    report = wait_for_risk_report(cluster, "do not reach the commit marker")
    assert int(re.search(r"at most (\d+) s", report)[1]) >= lost_s

    cluster.kill_nodes(*names)
    (cluster.directory / "store").rename(tmp_path / "store")
    cluster.start_nodes(*names)
    wait_for_risk_report(cluster, "cannot be compared")
