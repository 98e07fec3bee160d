"""Builds, imports, backups and garbage collection beside an outdated copy of the store."""

import time

import pytest

from tests.harness.polling import wait_until
from tests.harness.processes import run_command
from tests.harness.served_cluster import ServedCluster
from tests.integration.test_commit_marker import advance_marker, copy_store, swap_store
from tests.integration.test_health import wait_for_problem, wait_until_healthy

ROW_COUNT = 300
IMPORT_ARGUMENTS = ("import", f"--synthetic=1000:{1000 + ROW_COUNT}")


@pytest.fixture
def cluster(start_cluster):
    settings = {"controller.gc_delay_s": 1}
    return start_cluster(settings, cluster_type=ServedCluster, gateway=1, controller=1)


@pytest.fixture
def copy_path(tmp_path):
    return tmp_path / "copy"


def make_outdated_copy(cluster, copy_path):
    advance_marker(cluster)
    copy_store(cluster, copy_path)
    advance_marker(cluster)


def swap_while_paused(cluster, copy_path):
    cluster.pause_nodes(*cluster.nodes)
    swap_store(cluster, copy_path)
    cluster.resume_nodes(*cluster.nodes)


def write_config_with_store(cluster, store_path):
    path = cluster.config_path.with_name("copy.toml")
    store_url = str(cluster.directory.absolute() / "store")
    path.write_text(cluster.config_path.read_text().replace(store_url, str(store_path)))
    return path


def request_rebuild(cluster):
    cluster.gateway.delete_images([1000])
    cluster.gateway.call_endpoint("POST", "/v1/admin/rebuild", {})


def wait_for_node_message(cluster, name, text):
    wait_until(lambda: text in cluster.get_log_path(name).read_text(), f"{text!r} from {name}")


def assert_store_holds_rows(cluster, expected_count):
    names = cluster.get_node_names("cold") + cluster.get_node_names("hot")
    cluster.restart_nodes(*names, erase_disk=True)
    assert sum(cluster.gateway.count_images()) == expected_count


@pytest.mark.parametrize("is_copy_accepted", [False, True])
def test_build_commits_only_into_the_store_that_stays(cluster, copy_path, is_copy_accepted):
    cluster.run_cli(*IMPORT_ARGUMENTS)
    make_outdated_copy(cluster, copy_path)
    swap_while_paused(cluster, copy_path)
    request_rebuild(cluster)
    wait_for_node_message(cluster, "builder-0", "outdated copy")
    if is_copy_accepted:
        wait_for_problem(cluster, "store_error", "outdated copy")
        cluster.run_cli("recover-log", "--accept-data-loss")
    else:
        swap_while_paused(cluster, copy_path)
    cluster.gateway.wait_for_builds()
    assert_store_holds_rows(cluster, ROW_COUNT - 1)
    wait_until_healthy(cluster)


def test_commands_and_garbage_collection_refuse_the_copy(cluster, copy_path, tmp_path):
    make_outdated_copy(cluster, copy_path)
    swap_while_paused(cluster, copy_path)
    wait_for_problem(cluster, "store_error", "outdated copy")
    garbage_path = cluster.directory / "store/builds/1-garbage"
    garbage_path.parent.mkdir(exist_ok=True)
    garbage_path.touch()
    for arguments in [
        IMPORT_ARGUMENTS,
        ("backup", "--output", tmp_path / "backup"),
        ("export", "--output", tmp_path / "export"),
    ]:
        with pytest.raises(RuntimeError, match="outdated copy"):
            cluster.run_cli(*arguments)
    wait_for_node_message(cluster, "controller-0", "cannot collect garbage: the log's object store")
    time.sleep(3)
    assert garbage_path.exists()

    swap_while_paused(cluster, copy_path)
    cluster.run_cli(*IMPORT_ARGUMENTS)
    assert_store_holds_rows(cluster, ROW_COUNT)


def test_import_into_a_copy_that_the_log_does_not_see_commits_nothing(cluster, copy_path):
    copy_store(cluster, copy_path)
    config_path = write_config_with_store(cluster, copy_path)
    with pytest.raises(RuntimeError, match="written to a copy of the store"):
        run_command(cluster.binary, *IMPORT_ARGUMENTS, "--config", config_path, timeout_s=60)
    assert sum(cluster.gateway.count_images()) == 0
    cluster.run_cli(*IMPORT_ARGUMENTS)
    assert_store_holds_rows(cluster, ROW_COUNT)


def test_build_into_a_copy_that_the_log_does_not_see_is_repeated(cluster, copy_path):
    cluster.run_cli(*IMPORT_ARGUMENTS)
    copy_store(cluster, copy_path)
    command = cluster.nodes["builder-0"].command
    config_option = command[2]
    command[2] = f"--config={write_config_with_store(cluster, copy_path)}"
    cluster.restart_nodes("builder-0")
    request_rebuild(cluster)
    wait_for_node_message(cluster, "builder-0", "written to a copy of the store")
    command[2] = config_option
    cluster.restart_nodes("builder-0")
    cluster.gateway.wait_for_builds()
    assert_store_holds_rows(cluster, ROW_COUNT - 1)
