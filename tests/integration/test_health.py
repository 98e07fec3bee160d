"""What status and metrics report when nodes or the object store fail."""

import json
import shutil
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.processes import reserve_ports, run_command
from tests.harness.served_cluster import ServedCluster
from tests.harness.transport import HttpClient
from tests.integration.scenarios import fill_tiers
from tests.integration.test_metrics import scrape_metrics, wait_for_metric

IMAGES = make_images(range(200))


def get_status(cluster):
    return cluster.gateway.call_endpoint("GET", "/v1/status")


def list_problems(cluster):
    return [f"{item['code']}: {item['message']}" for item in get_status(cluster)["problems"]]


def wait_for_problem(cluster, *texts):
    def has_problem():
        return any(all(text in problem for text in texts) for problem in list_problems(cluster))

    wait_until(has_problem, f"a problem with {texts}")


def wait_until_healthy(cluster):
    wait_until(lambda: get_status(cluster)["healthy"], "a healthy cluster")


def wait_for_status_error(cluster, text):
    def has_error():
        with pytest.raises(RuntimeError) as error:
            cluster.run_cli("status")
        return text in str(error.value)

    wait_until(has_error, f"a status with {text!r}")


def force_recovery_without_the_store(cluster):
    wait_for_status_error(cluster, "recovery waits for the object store")
    cluster.run_cli("recover-log", "--accept-data-loss")


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_dead_nodes_stay_listed_after_the_log_restarts_until_they_are_removed(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    # No running gateway has this node in its configuration.
    address, data_directory = cluster.provision_node("builder-1", "builder")
    cluster.run_cli("node", "add", "builder-1", "--role=builder", f"--address={address}")
    cluster.start_nodes("builder-1")
    cluster.wait_until_ready()
    assert data_directory.is_dir()

    def is_member_recorded():
        members = json.loads(cluster.run_cli("status", "--json"))["manifest"]["members"]
        return "builder-1" in {member["name"] for member in members}

    wait_until(is_member_recorded, "builder-1 in the manifest")
    wait_until_healthy(cluster)
    version = run_command(cluster.binary, "--version").strip()
    assert {node["version"] for node in get_status(cluster)["nodes"]} == {version}

    dead_names = ["builder-0", "builder-1", "controller-0", "controller-1"]
    cluster.kill_nodes(*dead_names)
    cluster.restart_nodes(*cluster.get_node_names("log"))
    cluster.wait_until_ready()
    assert not get_status(cluster)["healthy"]
    assert list_problems(cluster) == [
        "role_unavailable: no controller node is ready",
        "role_unavailable: no builder node is ready",
        *(f"node_not_ready: {name[:-2]} node {name} is silent" for name in dead_names),
    ]
    metrics = scrape_metrics(cluster.gateway)
    assert metrics['node_ready{node="builder-1",role="builder"}'] == 0
    assert metrics['role_nodes{role="controller"}'] == 2
    assert metrics['role_ready_nodes{role="controller"}'] == metrics["healthy"] == 0
    assert "no controller node is ready" in cluster.run_cli("status")
    cli_problems = json.loads(cluster.run_cli("status", "--json"))["problems"]
    assert cli_problems == get_status(cluster)["problems"]

    cluster.start_nodes("controller-0", "controller-1", "builder-1")
    cluster.wait_until_ready()
    cluster.run_cli("node", "remove", "builder-0")
    wait_until_healthy(cluster)
    assert not any("builder-0" in series for series in scrape_metrics(cluster.gateway))


def test_log_without_a_leader_names_the_replica_that_it_waits_for(cluster):
    cluster.kill_nodes("log-2")
    cluster.restart_nodes("log-1")
    wait_for_metric(cluster.gateway, 'log_awaited_member{node="log-2"}', 1)
    wait_for_metric(cluster.gateway, 'log_replica_state{node="log-1",state="recovering"}', 1)
    with pytest.raises(RuntimeError, match="log-2 is unreachable; recovery waits for log-2"):
        cluster.run_cli("status")


def test_empty_mount_point_is_reported_and_stays_empty(cluster, tmp_path):
    fill_tiers(cluster, IMAGES[:100], IMAGES[100:])
    cluster.stop_cluster()
    store_directory = cluster.directory / "store"
    store_directory.rename(tmp_path / "unmounted")
    store_directory.mkdir()
    cluster.start_nodes(*cluster.nodes)
    force_recovery_without_the_store(cluster)
    cluster.wait_until_ready()
    assert not get_status(cluster)["healthy"]
    cluster.restart_nodes("log-2", erase_disk=True)
    cluster.wait_until_ready()
    position = cluster.gateway.delete_images([0])
    cluster.gateway.request_handoff(position)
    wait_for_problem(cluster, "store_error", "builder-0", "log-2", "is mounted")
    wait_for_problem(cluster, "build_failing", "is mounted")
    assert scrape_metrics(cluster.gateway)['node_store_error{node="log-2",role="log"}'] == 1
    assert list(store_directory.iterdir()) == []
    (tmp_path / "unmounted").rename(store_directory)
    cluster.gateway.wait_for_watermark(position)
    assert cluster.gateway.count_images(position) == (0, 199)
    wait_until_healthy(cluster)


def test_unwritable_commit_marker_is_reported_until_it_is_written(cluster):
    path = cluster.directory / "store/log/commit-markers"
    wait_until(path.exists, "a marker")
    cluster.pause_nodes(*cluster.get_node_names("log"))
    hidden_path = path.rename(cluster.directory / "hidden-markers")
    path.symlink_to(path.name)
    cluster.resume_nodes(*cluster.get_node_names("log"))
    wait_until(lambda: cluster.gateway.delete_images([1]), "a write")
    wait_for_problem(cluster, "store_error", "cannot update the commit marker")
    old_names = {marker.name for marker in hidden_path.iterdir()}
    path.unlink()
    hidden_path.rename(path)
    wait_until_healthy(cluster)
    assert {marker.name for marker in path.iterdir()} - old_names


def test_cluster_leaves_the_store_of_another_cluster_unchanged(start_cluster):
    owner = start_cluster()
    fill_tiers(owner, IMAGES, [])
    owner.stop_cluster()
    other = start_cluster({"controller.gc_delay_s": 0, "log.chunk_kb": 1})
    fill_tiers(other, [], IMAGES)
    for _ in range(3):  # Its garbage collector ignores build IDs above its own.
        other.gateway.run_rebuild()
    other.stop_cluster()
    files_before = read_files(owner.directory / "store")
    other.settings["store.url"] = owner.directory / "store"
    with ThreadPoolExecutor() as executor:
        start = executor.submit(other.start_cluster)
        force_recovery_without_the_store(other)
        start.result()
    other.gateway.request_handoff(other.gateway.upload_images(IMAGES))
    wait_for_problem(other, "store_error", "controller-0", "controller-1", "another cluster")
    wait_for_problem(other, "build_failing", "another cluster")
    assert read_files(owner.directory / "store") == files_before


def test_lost_objects_are_reported_as_corruption(cluster):
    fill_tiers(cluster, IMAGES, [])
    cluster.gateway.wait_for_builds()
    cluster.kill_nodes("builder-0")
    shutil.rmtree(cluster.directory / "store/builds")
    cluster.restart_nodes("cold-0", erase_disk=True)
    wait_for_problem(cluster, "corruption: cold-0", "segment_id=")
    wait_for_metric(cluster.gateway, "healthy", 0)


def test_node_listens_apart_from_its_address_and_answers_probes(start_cluster):
    with reserve_ports() as port:
        settings = {
            "hot-0:node.probe_address": f"127.0.0.1:{port}",
            "builder-0:node.probe_address": f"127.0.0.1:{port + 1}",
        }
        cluster = start_cluster(settings, ServedCluster)

        def get_probe_status(path, probe_port=port):
            return (
                HttpClient(f"http://127.0.0.1:{probe_port}", None).send_request("GET", path).status
            )

        assert get_probe_status("/readyz") == get_probe_status("/readyz", port + 1) == 200
        cluster.pause_nodes(*cluster.get_node_names("log"))
        cluster.restart_nodes("hot-0")
        wait_until(lambda: get_probe_status("/livez") == 200, "the probe's server")
        assert get_probe_status("/readyz") == 503
        cluster.resume_nodes(*cluster.get_node_names("log"))
        wait_until(lambda: get_probe_status("/readyz") == 200, "readiness")

        with cluster.config_path.open("a") as config:
            config.write(f'[nodes.gateway-1.settings.node]\nlisten_address = "127.0.0.9:{port}"\n')
        cluster.restart_nodes("gateway-1")
        gateway = HttpClient(f"http://127.0.0.9:{port}", None)
        wait_until(lambda: gateway.send_request("GET", "/readyz").status == 200, "gateway-1")
        addresses = {node["name"]: node["address"] for node in get_status(cluster)["nodes"]}
        assert addresses["gateway-1"] == cluster.nodes["gateway-1"].address
