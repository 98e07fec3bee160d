"""The policies in deploy/s3-policies suffice for each role, and grant nothing else."""

import json

import pytest

from tests.harness.images import make_images
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until
from tests.harness.processes import REPOSITORY_ROOT, run_command
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import assert_found, fill_tiers
from tests.integration.test_backup import prepare_restored_cluster
from tests.integration.test_import_state import make_old_image, write_options
from tests.integration.test_site_loss import lose_site

IMAGES = make_images(range(3000))
ROLES = ("log", "controller", "builder", "hot", "cold")
SETTINGS = {
    "log.trim": True,
    "log.chunk_kb": 64,
    "controller.gc_delay_s": 1,
    "controller.scrub_interval_s": 1,
    "hot.delta_positions": 500,
    "cold.checkpoint_positions": 500,
}
MARKER, CHUNK, INDEX = "log/owner", "log/chunks/1", "builds/1-2.hot"
DELTA, MASKS, OTHER = f"{INDEX}.3.delta", "builds/1-2.cold.masks", "other"
BUILD_KEYS = {INDEX, DELTA, MASKS}
# Policy -> the keys that it may get, put and delete.
PERMITTED_KEYS = {
    "log": ({MARKER, CHUNK}, {MARKER, CHUNK}, {MARKER, CHUNK}),
    "controller": ({MARKER, *BUILD_KEYS}, set(), BUILD_KEYS),
    "builder": ({MARKER, *BUILD_KEYS}, BUILD_KEYS, set()),
    "hot": ({MARKER, *BUILD_KEYS}, set(), set()),
    "cold": ({MARKER, *BUILD_KEYS}, set(), set()),
    "operator": ({MARKER, CHUNK, *BUILD_KEYS}, BUILD_KEYS, set()),
}


def read_statements(name):
    path = REPOSITORY_ROOT / f"deploy/s3-policies/{name}.json"
    return json.loads(path.read_text())["Statement"]


def create_credentials(minio, statements):
    return minio.create_temporary_credentials({"Version": "2012-10-17", "Statement": statements})


@pytest.fixture
def settings(minio, tmp_path):
    """Each role has its own credentials file, ROLE.key. That of the gateways does not exist."""
    for name in (*ROLES, "operator"):
        (tmp_path / f"{name}.key").write_text(create_credentials(minio, read_statements(name)))
    paths = {f"{role}:store.credentials_file": tmp_path / f"{role}.key" for role in ROLES}
    paths["gateway:store.credentials_file"] = tmp_path / "absent.key"
    paths["store.credentials_file"] = tmp_path / "operator.key"
    return SETTINGS | minio.get_settings() | paths


def list_denied_nodes(cluster):
    return {
        name for name in cluster.nodes if "AccessDenied" in cluster.get_log_path(name).read_text()
    }


def store_images(cluster):
    """Afterwards a delta and a mask checkpoint are due."""
    fill_tiers(cluster, IMAGES[:500], IMAGES[500:1000])
    cluster.gateway.run_rebuild()
    for start in range(1000, 3000, 500):
        position = cluster.gateway.upload_images(IMAGES[start : start + 500])
    cluster.gateway.count_images(position)


def assert_recovery_from_the_store(cluster, expected_image_count):
    cluster.restart_nodes("hot-0", "hot-1", "cold-0", "cold-1", "builder-0", erase_disk=True)
    cluster.wait_until_ready()
    cluster.gateway.run_rebuild()
    assert sum(cluster.gateway.count_images()) == expected_image_count
    assert_found(cluster.gateway, IMAGES[::100])
    wait_until(lambda: cluster.gateway.get_status()["healthy"], "a healthy cluster")


def test_cluster_and_commands_work_with_the_policies(start_cluster, minio, settings, tmp_path):
    """Search nodes also have the optional write access, so no request at all is denied."""
    for role, suffix in (("hot", "delta"), ("cold", "masks")):
        write_access = {
            "Effect": "Allow",
            "Action": ["s3:PutObject", "s3:AbortMultipartUpload"],
            "Resource": [f"arn:aws:s3:::kestrel/builds/*.{suffix}"],
        }
        statements = [*read_statements(role), write_access]
        (tmp_path / f"{role}.key").write_text(create_credentials(minio, statements))
    cluster = start_cluster(settings)
    cluster.run_cli("import", "--synthetic=1000000:1002000")
    store_images(cluster)
    for text in (".delta", ".masks", "log/chunks/"):
        wait_until(lambda text=text: any(text in key for key in minio.list_keys()), f"key {text}")
    old_deltas = {key for key in minio.list_keys() if key.endswith(".delta")}
    assert_recovery_from_the_store(cluster, 5000)
    wait_until(lambda: not old_deltas & minio.list_keys(), "garbage collection")
    cluster.restart_nodes("log-0", erase_disk=True)
    cluster.wait_until_ready()
    cluster.run_cli("export", "--output", tmp_path / "export")
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    assert list_denied_nodes(cluster) == set()


def test_restore_works_with_the_operator_and_log_policies(cluster, minio, settings, tmp_path):
    fill_tiers(cluster, IMAGES[:100], IMAGES[100:200])
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    statements = read_statements("operator") + read_statements("log")
    (tmp_path / "operator.key").write_text(create_credentials(minio, statements))
    restored = LocalCluster(tmp_path / "new")
    options = [f"--set={key}={value}" for key, value in settings.items() if "store." in key]
    run_command(restored.binary, "local", "--init-only", "--data-dir", restored.directory, *options)
    restored.run_cli("restore", "--input", tmp_path / "backup")
    with restored:
        assert restored.gateway.count_images() == (100, 100)


def test_lost_site_is_restored_with_the_operator_policy(start_cluster, settings, tmp_path):
    cluster = start_cluster(settings, ServedCluster)
    fill_tiers(cluster, IMAGES[:100], IMAGES[100:200])
    lose_site(cluster, cluster.gateway.delete_images([0]))
    options = ["--input", settings["store.url"], "--credentials-file", tmp_path / "operator.key"]
    with prepare_restored_cluster(tmp_path / "new", *options) as restored:
        assert restored.gateway.count_images() == (100, 99)


def test_backup_location_works_with_the_backup_policy(cluster, minio, tmp_path):
    fill_tiers(cluster, IMAGES[:100], IMAGES[100:200])
    key_path = tmp_path / "backup.key"
    key_path.write_text(create_credentials(minio, read_statements("backup")))
    url = f"{minio.get_settings()['store.url']}/monday"
    cluster.run_cli("backup", "--output", url, "--credentials-file", key_path)
    assert "monday/backup" in minio.list_keys()


def test_search_nodes_stay_healthy_with_read_only_access(start_cluster, settings, tmp_path):
    cluster = start_cluster(settings)
    rows = [make_old_image(image_id) for image_id in range(10_000, 10_100)]
    cluster.run_cli(*write_options(tmp_path, jsonl=rows), "--merchant-mode=public")
    store_images(cluster)
    search_nodes = {"hot-0", "hot-1", "cold-0", "cold-1"}
    wait_until(lambda: list_denied_nodes(cluster) == search_nodes, "a denied write on each node")
    cluster.wait_until_ready()  # Waits for newer heartbeats.
    assert cluster.gateway.get_status()["problems"] == []
    assert_recovery_from_the_store(cluster, 3100)


def test_policies_deny_everything_else(minio):
    for name, expected_keys in PERMITTED_KEYS.items():
        credentials = create_credentials(minio, read_statements(name))
        for method, expected in zip(("GET", "PUT", "DELETE"), expected_keys, strict=True):
            keys = (MARKER, CHUNK, OTHER, *BUILD_KEYS)
            statuses = {key: minio.send_request(credentials, method, key) for key in keys}
            assert set(statuses.values()) <= {200, 204, 403, 404}
            assert {key for key in keys if statuses[key] != 403} == expected, (name, method)
