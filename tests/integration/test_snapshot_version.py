"""`kestrel import --snapshot-version N` makes every versioned write at or below N stale."""

import pytest

from tests.harness.images import make_image, make_vector
from tests.harness.processes import KESTREL_BINARY, run_command
from tests.integration.test_backup import prepare_restored_cluster
from tests.integration.test_import_append import list_images
from tests.integration.test_import_state import hold_import, write_options
from tests.integration.test_versions import put_images


def list_versioned_requests(version):
    """Return one request of each versioned kind for the ID 1, or for one that no file has."""
    images = [{"image_id": 5, "vector": make_vector(5)}]
    requests = [
        ("PUT", "/v1/products/5/images", {"merchant_id": 1, "images": images, "version": version}),
        ("PUT", "/v1/merchants/5/visibility", {"mode": "suspended", "version": version}),
    ]
    for path in ("products/relist", "products/delete", "images/delete", "merchants/delete"):
        body = {f"{path.split('/')[0][:-1]}_ids": [1], "versions": [version]}
        requests.append(("POST", f"/v1/{path}", body))
    for path, change in (
        ("merchants/visibility", {"merchant_id": 1, "mode": "public"}),
        ("products/attributes", {"product_id": 6, "set": {"price": 1}}),
        ("merchants/attributes", {"merchant_id": 1, "set": {"rating": 1}}),
    ):
        requests.append(("POST", f"/v1/{path}", {"changes": [change | {"version": version}]}))
    return requests


def assert_snapshot_version(gateway, version):
    for stale_version in (0, version):
        for request in list_versioned_requests(stale_version):
            assert len(gateway.call_endpoint(*request)["stale_ids"]) == 1, request
    assert set(list_images(gateway)) == {1}


def prepare_import(cluster, directory):
    cluster.gateway.declare_attribute("price", "integer")
    cluster.gateway.declare_attribute("rating", "integer", "merchant")
    cluster.gateway.change_visibility([1], mode="public")
    return [*write_options(directory, jsonl=[make_image(1)]), "--snapshot-version=100"]


@pytest.mark.parametrize("options", [(), ("--append",)])
def test_version_applies_at_the_commit_or_never(cluster, tmp_path, options):
    gateway = cluster.gateway
    arguments = [*prepare_import(cluster, tmp_path), *options]
    with hold_import(cluster, arguments):
        for request in list_versioned_requests(100):
            assert gateway.send_request(*request).status == 409, request
        cluster.run_cli("import", "--abort")
    assert put_images(gateway, 9, [], version=100).body["stale_ids"] == []

    cluster.run_cli(*arguments)
    cluster.restart_nodes(*cluster.get_node_names("log"))
    cluster.wait_until_ready()
    assert_snapshot_version(gateway, 100)
    body = {"product_ids": [1, 2], "versions": [100, 101]}
    assert gateway.call_endpoint("POST", "/v1/products/delist", body)["stale_ids"] == ["1"]
    for request in list_versioned_requests(101):
        assert gateway.call_endpoint(*request)["stale_ids"] == [], request


def test_backup_and_export_hold_the_version(start_cluster, tmp_path):
    cluster = start_cluster()
    arguments = prepare_import(cluster, tmp_path)
    cluster.run_cli(*arguments[:-1])
    with pytest.raises(RuntimeError, match="without the snapshot version 200"):
        cluster.run_cli(*arguments[:-1], "--snapshot-version=200")
    cluster.run_cli(*arguments[:-1], "--snapshot-version=200", "--append")
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    cluster.run_cli("export", "--output", tmp_path / "export")
    cluster.stop_cluster()
    with prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup") as restored:
        assert_snapshot_version(restored.gateway, 200)
    for options in ((), ("--as-uploads",)):
        target = start_cluster()
        target.run_cli("import", "--export", tmp_path / "export", *options)
        assert_snapshot_version(target.gateway, 200)
        target.stop_cluster()


def test_later_import_needs_the_same_version(cluster, tmp_path):
    """The higher of two versions would make events stale that the older files do not reflect."""
    first_arguments = prepare_import(cluster, tmp_path)
    cluster.run_cli(*first_arguments)
    with pytest.raises(RuntimeError, match="without the snapshot version 200"):
        cluster.run_cli(*first_arguments[:-1], "--snapshot-version=200")
    arguments = write_options(tmp_path, jsonl=[make_image(2)])
    for option in ("--append", "--as-uploads"):
        for version in (50, 200):
            with pytest.raises(
                RuntimeError, match="an earlier import has the snapshot version 100"
            ):
                cluster.run_cli(*arguments, option, f"--snapshot-version={version}")
    assert_snapshot_version(cluster.gateway, 100)
    cluster.run_cli(*arguments, "--append", "--snapshot-version=100")
    body = {"product_ids": [1], "versions": [150]}
    assert cluster.gateway.call_endpoint("POST", "/v1/products/delete", body)["stale_ids"] == []
    assert set(list_images(cluster.gateway)) == {2}


@pytest.mark.parametrize("options", [(), ("--as-uploads",)])
def test_import_is_refused_while_an_older_write_would_override_it(cluster, tmp_path, options):
    gateway = cluster.gateway
    arguments = [*prepare_import(cluster, tmp_path), *options]
    assert put_images(gateway, 1, [2], version=99).status == 200
    with pytest.raises(RuntimeError, match="wrote product_id=1 with version=99"):
        cluster.run_cli(*arguments)
    gateway.change_attributes("product", [3], set={"price": 1}, version=50)
    assert put_images(gateway, 1, [1], version=100).body["stale_ids"] == []
    with pytest.raises(RuntimeError, match="wrote product_id=3 with version=50"):
        cluster.run_cli(*arguments)
    gateway.change_attributes("product", [3], set={"price": 2}, version=101)
    cluster.run_cli(*arguments)
    assert_snapshot_version(gateway, 100)


@pytest.mark.parametrize(
    ("options", "message"),
    [
        (["--snapshot-version=-1"], "not an unsigned 64-bit"),
        (["--snapshot-version=18446744073709551616"], "not an unsigned 64-bit"),
        (["--snapshot-version=1", "--versions=versions.jsonl"], "excludes"),
        (["--append", "--versions=versions.jsonl"], "excludes"),
        (["--base-position=1"], "needs --append"),
    ],
)
def test_invalid_options_are_refused(tmp_path, options, message):
    arguments = write_options(tmp_path, jsonl=[make_image(1)])
    with pytest.raises(RuntimeError, match=message):
        run_command(KESTREL_BINARY, *arguments, *options, "--dry-run")
