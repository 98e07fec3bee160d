"""`POST /v1/admin/erasures`, judged by a scan of every byte of every file."""

import json
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.harness.disk_scan import encode_vector, scan_files
from tests.harness.images import make_image
from tests.harness.minio import BUCKET
from tests.harness.polling import wait_until
from tests.harness.s3_proxy import S3Proxy
from tests.harness.served_cluster import ServedCluster
from tests.integration import erased_catalog as catalog
from tests.integration.scenarios import assert_found
from tests.integration.test_backup import prepare_empty_cluster, prepare_restored_cluster
from tests.integration.test_incremental_backup import add_backup
from tests.integration.test_log_expiry import start_expiring_cluster, wait_for_expiry
from tests.integration.test_metrics import scrape_metrics
from tests.integration.test_s3_policies import create_credentials, read_statements
from tests.integration.test_site_loss import lose_site, wait_for_metric

SMALL_FILES = {"log.chunk_kb": 16, "hot.delta_positions": 200, "cold.checkpoint_positions": 200}


def start_site(start_cluster, settings=None):
    return start_cluster(settings, ServedCluster, gateway=1, controller=1)


def test_erasure_under_default_settings(start_cluster, tmp_path):
    cluster = start_site(start_cluster)
    gateway = cluster.gateway
    position = catalog.store_catalog(gateway)
    gateway.count_images(position)
    catalog.assert_stored(cluster.directory)
    old_files = catalog.list_index_files(cluster.directory)

    erasure_id = catalog.request_erasure(gateway)
    assert int(erasure_id) > position
    catalog.assert_rest_is_served(cluster)
    # The same IDs, uploaded later, remain.
    later_image = make_image(catalog.ERASED_IMAGE_ID, product_id=catalog.ERASED_PRODUCT_ID)
    gateway.load_images([later_image])
    catalog.wait_until_done(gateway, erasure_id)

    catalog.assert_erased(cluster.directory)
    assert not old_files & catalog.list_index_files(cluster.directory)
    assert catalog.get_erasure(gateway, erasure_id)["remaining"] == []
    assert gateway.get_status()["erasures"] == {"running": 0}
    # The store has not become the only copy of the other uploads.
    patterns = catalog.KEPT_PATTERNS | {"later": encode_vector(later_image["vector"])}
    for name in cluster.get_node_names("log"):
        assert scan_files([cluster.nodes[name].data_directory], patterns).keys() == patterns.keys()
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    catalog.assert_erased(tmp_path / "backup")

    # This replica replays redacted commands, and the search nodes start from the store.
    cluster.restart_nodes("log-0", "hot-0", "hot-1", "cold-0", "cold-1", erase_disk=True)
    cluster.wait_until_ready()
    catalog.assert_rest_is_served(cluster, extra_image_count=1)
    assert_found(gateway, [later_image])
    catalog.assert_erased(cluster.directory)


def test_requests_are_checked(cluster):
    gateway = cluster.gateway
    for body in ({}, {"image_ids": []}, {"image_ids": list(range(1001))}, {"buyer_ids": [1]}):
        assert gateway.send_request("POST", "/v1/admin/erasures", body).status == 400
    key = gateway.call_endpoint("POST", "/v1/admin/keys", {"name": "feed", "scopes": ["write"]})
    writer = type(gateway)(gateway.url, key["key"])
    assert writer.send_request("POST", "/v1/admin/erasures", catalog.REQUEST).status == 403
    erasure_id = catalog.request_erasure(gateway, {"image_ids": [1, 1]})
    for each_gateway in cluster.gateways:
        assert catalog.get_erasure(each_gateway, erasure_id)["id"] == erasure_id
    assert gateway.send_request("GET", f"/v1/admin/erasures/{int(erasure_id) - 1}").status == 404
    catalog.wait_until_done(gateway, erasure_id)


def get_storage(start_cluster, request, store_type):
    if store_type == "directory":
        cluster = start_site(start_cluster, SMALL_FILES | {"log.trim": True})
        return cluster, [cluster.directory]
    minio = request.getfixturevalue("minio")
    minio.enable_versioning()
    cluster = start_site(start_cluster, SMALL_FILES | minio.get_settings())
    return cluster, [cluster.directory, minio.get_bucket_directory()]


@pytest.mark.parametrize("store_type", ["directory", "versioned_bucket"])
def test_nodes_are_killed_at_each_step(start_cluster, request, store_type):
    cluster, directories = get_storage(start_cluster, request, store_type)
    gateway = cluster.gateway
    catalog.store_catalog(gateway)
    # Each step waits for a node that is down, so that none can be missed.
    cluster.kill_nodes("builder-0")
    erasure_id = catalog.request_erasure(gateway)
    catalog.wait_for_remaining(gateway, erasure_id, "await a rebuild")
    cluster.restart_nodes("controller-0", gateway.get_log_leader())
    cluster.wait_for_nodes(set(cluster.get_node_names("log")))
    dead_name = next(n for n in cluster.get_node_names("log") if n != gateway.get_log_leader())
    cluster.kill_nodes(dead_name)
    cluster.start_nodes("builder-0")

    catalog.wait_for_remaining(gateway, erasure_id, "object store")
    cluster.restart_nodes("controller-0", "builder-0", "hot-0", "cold-0")
    catalog.wait_for_remaining(gateway, erasure_id, f"node {dead_name}: it does not answer")
    assert scan_files([cluster.nodes[dead_name].data_directory], catalog.ERASED_PATTERNS)
    cluster.start_nodes(dead_name)
    cluster.restart_nodes(*cluster.get_node_names("log"))

    catalog.wait_until_done(gateway, erasure_id)
    catalog.assert_erased(*directories)
    cluster.wait_until_ready()
    catalog.assert_rest_is_served(cluster)


def test_dead_node_is_listed_until_it_is_removed(start_cluster):
    cluster = start_cluster({"controller.node_timeout_s": 3}, ServedCluster, gateway=1, cold=3)
    gateway = cluster.gateway
    catalog.store_catalog(gateway)
    cluster.kill_nodes("cold-2")
    erasure_id = catalog.request_erasure(gateway)
    dead_directory = cluster.nodes["cold-2"].data_directory

    def is_rest_erased():
        found = scan_files([cluster.directory], catalog.ERASED_PATTERNS)
        return all(
            path.is_relative_to(dead_directory) for paths in found.values() for path in paths
        )

    wait_until(is_rest_erased, "erasure of the other files", 180, 1)
    catalog.wait_for_remaining(gateway, erasure_id, "node cold-2: it does not answer")
    progress = gateway.get_status()["erasures"]
    assert (progress["running"], progress["oldest"]["id"]) == (1, erasure_id)
    assert "node cold-2: " in cluster.run_cli("status")
    metrics = scrape_metrics(gateway)
    # The redaction has begun, which takes 5 s.
    assert 4 < metrics["oldest_erasure_age_seconds"] < 600
    assert 0 < metrics["erasure_batch_interval_seconds"] < 1
    cluster.run_cli("node", "remove", "cold-2")
    catalog.wait_until_done(gateway, erasure_id)
    wait_until(lambda: scrape_metrics(gateway)["oldest_erasure_age_seconds"] == 0, "an age of 0")
    catalog.assert_rest_is_served(cluster)


def test_old_versions_are_listed_until_a_policy_permits_their_deletion(
    start_cluster, minio, tmp_path
):
    def write_credentials(denied_action=None):
        for role in ("log", "controller"):
            statements = read_statements(role)
            if denied_action:
                denial = {"Action": [denied_action], "Resource": ["arn:aws:s3:::*"]}
                statements.append({"Effect": "Deny", **denial})
            (tmp_path / "next.key").write_text(create_credentials(minio, statements))
            (tmp_path / "next.key").replace(tmp_path / f"{role}.key")

    minio.enable_versioning()
    write_credentials("s3:DeleteObjectVersion")
    paths = {f"{r}:store.credentials_file": tmp_path / f"{r}.key" for r in ("log", "controller")}
    cluster = start_site(start_cluster, SMALL_FILES | minio.get_settings() | paths)
    catalog.store_catalog(cluster.gateway)
    erasure_id = catalog.request_erasure(cluster.gateway)

    def count_denials():
        remaining = catalog.get_erasure(cluster.gateway, erasure_id)["remaining"]
        return sum("AccessDenied" in part for part in remaining)

    wait_until(lambda: count_denials() == 2, "a denial under log/ and under builds/", 180)
    assert scan_files([minio.get_bucket_directory()], catalog.ERASED_PATTERNS)
    write_credentials()
    catalog.wait_until_done(cluster.gateway, erasure_id)
    catalog.assert_erased(cluster.directory, minio.get_bucket_directory())


def test_restored_site_finishes_the_erasure(start_cluster, tmp_path):
    """The new log begins with a checkpoint that has the buyer lists."""
    cluster = start_site(start_cluster, SMALL_FILES)
    position = catalog.store_catalog(cluster.gateway)
    cluster.gateway.run_rebuild()
    wait_for_metric(cluster, "log_checkpoint_position", position)
    store = lose_site(cluster, position)
    with prepare_restored_cluster(tmp_path / "new", "--input", store) as restored:
        erasure_id = catalog.request_erasure(restored.gateway)
        catalog.wait_until_done(restored.gateway, erasure_id)
        catalog.assert_erased(restored.directory)
        restored.restart_nodes("log-1", erase_disk=True)
        restored.wait_until_ready()
        catalog.assert_rest_is_served(restored)


def test_erasure_waits_for_the_older_records_of_a_restored_site(start_cluster, tmp_path):
    cluster = start_site(start_cluster, SMALL_FILES)
    position = catalog.store_catalog(cluster.gateway)
    cluster.gateway.run_rebuild()
    wait_for_metric(cluster, "log_checkpoint_position", position)
    first_tail_pattern = f"store/log/tail/*-{0:020}"
    wait_until(lambda: not any(cluster.directory.glob(first_tail_pattern)), "the first chunk")
    store = lose_site(cluster, position)
    first_chunk = min(store.glob("log/chunks/*"))
    hidden_chunk = first_chunk.rename(tmp_path / "chunk")
    restored = prepare_empty_cluster(tmp_path / "new")
    with pytest.raises(RuntimeError, match="the cluster may run"):
        restored.run_cli("restore", "--input", store)
    with restored:
        erasure_id = catalog.request_erasure(restored.gateway)
        catalog.wait_for_remaining(restored.gateway, erasure_id, "`kestrel restore`")
        hidden_chunk.rename(first_chunk)
        restored.run_cli("restore", "--input", store)
        catalog.wait_until_done(restored.gateway, erasure_id)
        catalog.assert_erased(restored.directory)


def test_backup_that_began_before_an_erasure_is_not_redacted(start_cluster, minio, tmp_path):
    cluster = start_site(start_cluster)
    catalog.store_catalog(cluster.gateway)
    image = make_image(6050, merchant_id=catalog.ERASED_MERCHANT_ID)
    position = cluster.gateway.load_images([image])
    is_pinned, may_continue = threading.Event(), threading.Event()

    def refuse_builds(request):
        if request.command != "PUT" or "/builds/" not in request.path:
            return None
        is_pinned.set()
        return None if may_continue.is_set() else 503

    settings = minio.get_settings()
    credentials = ["--credentials-file", settings["store.credentials_file"]]
    with S3Proxy(minio.address) as proxy, ThreadPoolExecutor() as executor:
        proxy.choose_fault = refuse_builds
        url = f"http://127.0.0.1:{proxy.server_port}/{BUCKET}"
        backup = executor.submit(cluster.run_cli, "backup", "--output", url, *credentials)
        try:
            wait_until(is_pinned.is_set, "the backup's first build")
            erasure_id = catalog.request_erasure(cluster.gateway)
            catalog.wait_for_remaining(cluster.gateway, erasure_id, "command backup-")
            time.sleep(8)  # Without the pin, the redaction would begin after 5 s.
        finally:
            may_continue.set()
        backup.result()
    catalog.wait_until_done(cluster.gateway, erasure_id)
    catalog.assert_erased(cluster.directory)
    cluster.stop_cluster()
    options = ["--input", settings["store.url"], *credentials]
    with prepare_restored_cluster(tmp_path / "new", *options) as restored:
        path = f"/v1/merchants/{catalog.ERASED_MERCHANT_ID}/visibility"
        rule = wait_until(lambda: restored.gateway.call_endpoint("GET", path), path)
        assert rule["blocked_buyers"] == [str(catalog.ERASED_BUYER_IDS[0])]
        assert_found(restored.gateway, [image], position)


def test_replica_with_an_old_disk_redacts_it_again(start_cluster, tmp_path):
    cluster = start_site(start_cluster, SMALL_FILES)
    catalog.store_catalog(cluster.gateway)
    cluster.copy_disk("log-0", tmp_path / "old")
    catalog.wait_until_done(cluster.gateway, catalog.request_erasure(cluster.gateway))
    cluster.kill_nodes("log-0")
    directory = cluster.nodes["log-0"].data_directory
    shutil.rmtree(directory)
    shutil.move(tmp_path / "old", directory)
    assert scan_files([directory], catalog.ERASED_PATTERNS)
    cluster.start_nodes("log-0")
    cluster.wait_until_ready()
    wait_until(lambda: not scan_files([directory], catalog.ERASED_PATTERNS), "redaction", 60, 0.5)
    catalog.assert_erased(cluster.directory)


@pytest.mark.parametrize("should_trim", [False, True])
def test_backup_series_loses_the_data_with_its_older_backups(start_cluster, tmp_path, should_trim):
    cluster = start_site(start_cluster, SMALL_FILES | {"log.trim": should_trim})
    series = tmp_path / "series"
    catalog.store_catalog(cluster.gateway)
    add_backup(cluster, series)
    assert scan_files([series], catalog.ERASED_PATTERNS)
    catalog.wait_until_done(cluster.gateway, catalog.request_erasure(cluster.gateway))
    add_backup(cluster, series, "--keep", 1)
    catalog.assert_erased(series)
    cluster.stop_cluster()
    with prepare_restored_cluster(tmp_path / "new", "--input", series) as restored:
        catalog.assert_rest_is_served(restored)
        catalog.assert_erased(restored.directory)


def test_restore_passes_an_erasure_or_stops_before_its_data(start_cluster, tmp_path):
    cluster = start_site(start_cluster, SMALL_FILES)
    add_backup(cluster, tmp_path / "series")
    position = catalog.store_catalog(cluster.gateway)
    erasure_id = catalog.request_erasure(cluster.gateway)
    catalog.wait_until_done(cluster.gateway, erasure_id)
    cluster.stop_cluster()

    store = cluster.directory / "store"
    options = ["--input", tmp_path / "series", "--archive", store]
    for index, input_options in enumerate([options, ["--input", store]]):
        refused = prepare_empty_cluster(tmp_path / f"refused-{index}")
        with pytest.raises(RuntimeError, match=f"the positions from {erasure_id} on"):
            refused.run_cli("restore", *input_options, "--to-position", position)
    with prepare_restored_cluster(tmp_path / "new", *options) as restored:
        catalog.wait_until_done(restored.gateway, erasure_id)
        catalog.assert_rest_is_served(restored)
        catalog.assert_erased(restored.directory)


@pytest.mark.parametrize("options", [[], ["--append"]])
def test_import_of_older_files_brings_nothing_back(start_cluster, tmp_path, options):
    cluster = start_site(start_cluster, {"controller.gc_delay_s": 0})
    catalog.store_catalog(cluster.gateway)
    catalog.wait_until_done(cluster.gateway, catalog.request_erasure(cluster.gateway))
    images = [*catalog.MERCHANT_IMAGES, *catalog.PRODUCT_IMAGES, catalog.IMAGE_COPIES[0]]
    rows = [
        {name: value for name, value in image.items() if name != "attributes"}
        | {"uploaded_at": "2020-01-01T00:00:00Z"}
        for image in [*images, make_image(9000)]
    ]
    (tmp_path / "images.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
    cluster.run_cli("import", *options, "--jsonl", tmp_path / "images.jsonl")
    catalog.assert_rest_is_served(cluster, extra_image_count=1)
    # The import's own files hold the rows until they are rebuilt or collected.
    wait_until(
        lambda: not scan_files([cluster.directory], catalog.ERASED_PATTERNS), "no copy", 90, 1
    )


def test_erasure_while_records_expire(start_cluster):
    cluster = start_expiring_cluster(start_cluster)
    position = catalog.store_catalog(cluster.gateway)
    catalog.wait_until_done(cluster.gateway, catalog.request_erasure(cluster.gateway))
    assert scan_files([cluster.directory], catalog.ERASED_PATTERNS) == {}
    wait_for_expiry(cluster, position)
    cluster.restart_nodes("log-0", "hot-0", "cold-0", erase_disk=True)
    cluster.wait_until_ready()
    catalog.assert_rest_is_served(cluster)
