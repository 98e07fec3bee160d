"""Files that a release wrote open whole."""

import json
import re
import shutil
from pathlib import Path

import pytest

from tests.harness.images import get_hit_ids, make_image
from tests.harness.local_cluster import LocalCluster
from tests.harness.processes import run_command
from tests.harness.rpc import FEATURE_LEVEL
from tests.upgrade.stored_cluster import (
    assert_catalog,
    assert_idempotency_keys,
    get_expected_images,
)

# No stored image ever becomes old enough for a handoff.
SETTINGS = {"handoff.age_days": 20_000}


@pytest.fixture(params=["0.1.0", "0.2.0", "0.3.0", "0.4.0"])
def recorded(request, tmp_path):
    archive_path = Path(__file__).parents[1] / f"data/cluster-{request.param}.tar.xz"
    run_command("tar", "--extract", "--file", archive_path, "--directory", tmp_path)
    return json.loads((tmp_path / "recorded.json").read_text())


def assert_catalog_through_builds(cluster, recorded):
    gateway = cluster.gateway
    assert_catalog(gateway, recorded)
    gateway.run_handoff(int(gateway.get_status()["commit_position"]))
    assert_catalog(gateway, recorded, tier="cold")
    gateway.run_rebuild()
    assert_catalog(gateway, recorded, tier="cold")
    image = make_image(1_000_000)
    position = gateway.upload_images([image])
    answer = gateway.search_until_complete(image["vector"], min_log_position=position)
    assert get_hit_ids(answer)[0] == image["image_id"]
    assert gateway.count_images(position) == (1, len(get_expected_images()))


def test_stored_cluster_opens_and_rebuilds(recorded, tmp_path):
    with LocalCluster(tmp_path / "cluster", SETTINGS) as cluster:
        assert_idempotency_keys(cluster.gateway, recorded)
        assert_catalog_through_builds(cluster, recorded)
        manifest = json.loads(cluster.run_cli("status", "--json"))["manifest"]
        assert manifest["feature_level"] == FEATURE_LEVEL


@pytest.mark.parametrize("keeps_caches", [True, False])
def test_stored_index_files_serve_without_a_build(recorded, tmp_path, keeps_caches):
    directory = tmp_path / "cluster"
    if not keeps_caches:
        for cache_directory in [*directory.glob("nodes/hot-*"), *directory.glob("nodes/cold-*")]:
            shutil.rmtree(cache_directory)
    config_path = directory / "cluster.toml"
    config_path.write_text(re.sub(r"\[nodes\.builder-0\][^[]*", "", config_path.read_text()))
    with LocalCluster(directory, SETTINGS) as cluster:
        assert not cluster.get_node_names("builder")
        assert_catalog(cluster.gateway, recorded)


def test_stored_backup_restores(recorded, tmp_path):
    cluster = LocalCluster(tmp_path / "restored", SETTINGS)
    run_command(cluster.binary, "local", "--init-only", "--data-dir", cluster.directory)
    cluster.run_cli("restore", "--input", tmp_path / "backup")
    with cluster:
        cluster.enable_restored_keys()
        assert_catalog_through_builds(cluster, recorded)
