"""Every clock moves at once, as after long downtime or with a wrong time server."""

from datetime import UTC, datetime, timedelta

from tests.faults.injectors import FAKETIME_LIBRARY
from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.processes import run_command
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers
from tests.integration.test_backup import prepare_restored_cluster
from tests.integration.test_health import wait_for_problem, wait_until_healthy


def restart_with_clock_offset(cluster, offset):
    prefix = ["env", f"LD_PRELOAD={FAKETIME_LIBRARY}", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
    commands = {name: node.command for name, node in cluster.nodes.items()}
    for node in cluster.nodes.values():
        node.command = [*prefix, f"FAKETIME={offset}", *node.command]
    cluster.restart_nodes(*cluster.nodes)
    for name, command in commands.items():
        cluster.nodes[name].command = command
    cluster.wait_until_ready()


def test_cluster_works_after_every_clock_steps_forward_and_back(cluster):
    gateway = cluster.gateway
    images = make_images(range(200))
    position = fill_tiers(cluster, [], images[:100])
    restart_with_clock_offset(cluster, "+400d")
    wait_for_problem(cluster, "clock_step", "400.0 days", "kestrel accept-time")
    assert gateway.count_images(position) == (100, 0)
    assert "400.0 days" in cluster.run_cli("accept-time")
    assert "no step" in cluster.run_cli("accept-time")
    wait_until(lambda: int(gateway.get_status()["watermark"]) >= position, "handoff by age")
    gateway.delete_images([0])

    restart_with_clock_offset(cluster, "+0")
    gateway.delete_images([1])
    position = fill_tiers(cluster, images[100:150], images[150:])
    assert gateway.count_images(position) == (50, 148)
    assert_absent(gateway, images[:2], position)
    assert_found(gateway, images[2:], position)


def get_upload_time(gateway, image_id):
    gateway.upload_images(make_images([image_id]))
    uploaded_at = gateway.call_endpoint("GET", f"/v1/images/{image_id}")["uploaded_at"]
    return datetime.fromisoformat(uploaded_at)


def test_upload_time_follows_corrected_clocks(cluster):
    gateway = cluster.gateway
    restart_with_clock_offset(cluster, "+400d")
    gateway.change_visibility([1], mode="public")
    assert get_upload_time(gateway, 6) <= datetime.now(UTC)
    restart_with_clock_offset(cluster, "+0")
    start_time = datetime.now(UTC) - timedelta(seconds=1)
    assert start_time < get_upload_time(gateway, 7) <= datetime.now(UTC)
    wait_until_healthy(cluster)


def test_local_cluster_accepts_the_time_at_its_start(cluster, monkeypatch):
    cluster.gateway.change_visibility([1], mode="public")
    cluster.stop_cluster()
    monkeypatch.setenv("LD_PRELOAD", FAKETIME_LIBRARY)
    monkeypatch.setenv("FAKETIME", "+3d")
    monkeypatch.setenv("FAKETIME_DONT_FAKE_MONOTONIC", "1")
    cluster.start_cluster()
    wait_until_healthy(cluster)
    assert get_upload_time(cluster.gateway, 7) > datetime.now(UTC) + timedelta(days=2)


def test_backup_with_records_from_the_future_serves_reads_and_writes(cluster, tmp_path):
    images = make_images(range(300))
    restart_with_clock_offset(cluster, "+1h")
    fill_tiers(cluster, [], images[:100])
    restart_with_clock_offset(cluster, "+0")
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    cluster.stop_cluster()

    with prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup") as restored:
        gateway = restored.gateway
        assert_found(gateway, images[:10])
        gateway.delete_images([0])
        position = fill_tiers(restored, images[100:200], images[200:])
        assert gateway.count_images(position) == (100, 199)
        assert_absent(gateway, images[:1], position)
        assert_found(gateway, images[1::10], position)
        restored.run_cli("backup", "--output", tmp_path / "second-backup")
        restored.run_cli("export", "--output", tmp_path / "export")
    assert ":299:" in run_command(
        cluster.binary, "import", "--dry-run", "--export", tmp_path / "export"
    )
