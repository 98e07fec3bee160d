"""A late deletion of a merchant takes several records, and can be interrupted between them."""

import json
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.checker.check import check_restore
from tests.checker.history import Recorder
from tests.checker.report import Violation
from tests.checker.workload import FIRST_ID
from tests.harness.images import make_image, make_images
from tests.harness.polling import wait_until
from tests.integration.test_backup import prepare_restored_cluster
from tests.integration.test_import_state import write_options
from tests.integration.test_incremental_backup import add_backup
from tests.integration.test_late_deletions import delete_items, import_products
from tests.integration.test_site_loss import wait_for_metric
from tests.integration.test_versions import put_images

DELETION = ("POST", "/v1/merchants/delete", {"merchant_ids": [1], "versions": [12]})


def import_catalog(cluster, directory, image_count, newer_product_ids):
    """Image i is the only one of product i and merchant 1. The given products have version 13."""
    vectors = np.random.default_rng(1).standard_normal((image_count, 64), np.float32)
    np.save(directory / "rows.npy", vectors)
    rows = (f"{index},{index},1\n" for index in range(image_count))
    (directory / "rows.csv").write_text("".join(["image_id,product_id,merchant_id\n", *rows]))
    versions = ({"type": "images", "id": key, "version": 13} for key in newer_product_ids)
    (directory / "versions.jsonl").write_text("\n".join(map(json.dumps, versions)))
    names = {"--vectors": "rows.npy", "--csv": "rows.csv", "--versions": "versions.jsonl"}
    options = [f"{option}={directory / name}" for option, name in names.items()]
    cluster.run_cli("import", "--merchant-mode", "public", *options)


def list_image_ids(gateway, merchant_id=1):
    image_ids, cursor = [], "0"
    while cursor:
        path = f"/v1/merchants/{merchant_id}/images?limit=1000&cursor={cursor}"
        page = gateway.call_endpoint("GET", path)
        image_ids += [int(image["image_id"]) for image in page["images"]]
        cursor = page.get("next_cursor")
    return image_ids


def test_deletion_spares_over_100000_products(cluster, tmp_path):
    kept_ids = [index for index in range(120_000) if index % 10]
    import_catalog(cluster, tmp_path, 120_000, kept_ids)
    reply = delete_items(cluster.gateway, "merchant", [1, 2], version=12).body
    assert reply["stale_ids"] == []
    assert sum(cluster.gateway.count_images(reply["log_position"])) == len(kept_ids)
    assert list_image_ids(cluster.gateway) == kept_ids
    assert delete_items(cluster.gateway, "merchant", [1, 2], version=12).body == reply


@pytest.mark.parametrize("headers", [{}, {"Idempotency-Key": "deletion"}])
def test_retry_completes_an_interrupted_deletion(cluster, tmp_path, headers):
    image_count = 100_000
    import_catalog(cluster, tmp_path, image_count, [7])
    first, second = cluster.gateways[:2]
    initial_position = int(second.get_status()["commit_position"])
    with ThreadPoolExecutor() as executor:
        attempt = executor.submit(first.send_request, *DELETION, {"Idempotency-Key": "deletion"})
        while second.send_request("GET", "/v1/images/0").status != 404:
            pass
        cluster.kill_nodes("gateway-0")
        assert isinstance(attempt.exception(), OSError)
    cluster.restart_nodes(*cluster.get_node_names("log"))
    # The first page has passed this ID.
    wait_until(lambda: second.upload_images([make_image(0)]), "the log")
    position = second.upload_images([make_image(1)])
    assert 3 < sum(second.count_images(position)) < image_count

    def try_deletion():
        response = second.send_request(*DELETION, headers)
        return response if response.status != 503 else None

    reply = wait_until(try_deletion, "a final reply").body
    assert reply["stale_ids"] == []
    assert list_image_ids(second) == [7]
    # Each image took one position, so no page was applied twice.
    assert int(reply["log_position"]) - initial_position < image_count + 1000


def test_restore_of_an_unfinished_deletion_has_its_pages_until_a_retry(cluster, tmp_path):
    recorder, gateway = Recorder(), cluster.gateway
    merchant_id = FIRST_ID
    rule = {"mode": "public"}
    images = [make_image(merchant_id + index, merchant_id=merchant_id) for index in range(3)]
    replacement = {"merchant_id": merchant_id, "version": 13}
    replacement["images"] = [{name: images[0][name] for name in ("image_id", "vector")}]
    deletion = ("POST", "/v1/merchants/delete", {"merchant_ids": [merchant_id], "versions": [12]})
    add_backup(cluster, tmp_path / "series")
    for key, request in (
        ("rule", ("PUT", f"/v1/merchants/{merchant_id}/visibility", rule)),
        ("replacement", ("PUT", f"/v1/products/{merchant_id}/images", replacement)),
        ("upload", ("POST", "/v1/images", {"images": images[1:]})),
        ("deletion", deletion),
    ):
        wait_until(lambda: recorder.send_request(gateway, *request, key).status == 200, key)  # noqa: B023
    last_position = int(recorder.history[-1].parse_response()["log_position"])
    wait_for_metric(cluster, "log_stored_position", last_position)
    cluster.stop_cluster()

    position = last_position - 1  # After the only page.
    backup = recorder.add_command(
        "backup", recorder.history[-1].sent_at, {}, {"position": position}
    )
    options = ["--input", tmp_path / "series", "--archive", cluster.directory / "store"]
    with prepare_restored_cluster(tmp_path / "new", *options, "--to-position", position) as new:
        reads = Recorder()
        search = {"vector": images[1]["vector"], "buyer": {"id": "1"}, "tiers": "all"}
        search |= {"merchant_ids": [merchant_id], "allow_partial": False}
        search["min_log_position"] = new.gateway.delete_images([1])
        assert search["min_log_position"] >= last_position
        wait_until(
            lambda: reads.send_request(new.gateway, "POST", "/v1/search", search).status == 200,
            "a complete answer",
        )
        report = check_restore(recorder.history, backup, reads.history)
        assert report.violations == {Violation.BOUND_EXCEEDED: ["unaudited_merchants=1"]}
        assert list_image_ids(new.gateway, merchant_id) == [merchant_id]
        # Neither the version nor the key was stored, so the retry deletes this upload too.
        new.gateway.upload_images(images[1:])
        response = wait_until(
            lambda: new.gateway.call_endpoint(*deletion, {"Idempotency-Key": "deletion"}), "200"
        )
        assert response["stale_ids"] == []
        assert list_image_ids(new.gateway, merchant_id) == [merchant_id]


def test_deletion_is_not_confirmed_while_a_tier_is_unavailable(cluster):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    gateway.run_handoff(gateway.upload_images([make_image(1)]))
    put_images(gateway, 2, [2], version=13)
    cluster.kill_nodes(*cluster.get_node_names("cold"))
    for _ in range(2):
        assert gateway.send_request(*DELETION).error == (503, "incomplete_coverage")
    cluster.start_nodes(*cluster.get_node_names("cold"))
    assert delete_items(gateway, "merchant", [1], version=12).body["stale_ids"] == []
    assert list_image_ids(gateway) == [2]


def test_deletion_takes_effect_at_its_position_among_continuous_uploads(cluster, tmp_path):
    import_catalog(cluster, tmp_path, 20_000, [7])
    cluster.gateway.change_visibility([2], mode="public")
    is_deleted = threading.Event()

    def upload_images(first_id):
        """Return the position and merchant of each image. The IDs are those of imported ones."""
        uploads = {}
        for image_id in range(first_id, 20_000, 8):
            merchant_id = 1 + image_id % 2
            image = make_image(image_id, merchant_id=merchant_id)
            uploads[image_id] = (cluster.gateways[1].upload_images([image]), merchant_id)
            if is_deleted.is_set():
                break
        return uploads

    with ThreadPoolExecutor() as executor:
        results = executor.map(upload_images, range(8, 12))
        try:
            reply = delete_items(cluster.gateway, "merchant", [1], version=12).body
        finally:
            is_deleted.set()
        uploads = {key: value for result in results for key, value in result.items()}
    assert len(uploads) > 8
    expected_ids = {1: [7], 2: []}
    for image_id, (position, merchant_id) in sorted(uploads.items()):
        if merchant_id == 2 or position > int(reply["log_position"]):
            expected_ids[merchant_id].append(image_id)
    cluster.gateway.delete_images([20_000])  # This gateway's reads then include every upload.
    assert {key: list_image_ids(cluster.gateway, key) for key in (1, 2)} == expected_ids


def test_deletion_ends_while_each_pass_meets_over_1000_uploads(cluster, tmp_path):
    import_catalog(cluster, tmp_path, 90_000, range(5000, 90_000))
    bodies = [json.dumps({"images": make_images(range(key, key + 1000))}) for key in (0, 1000)]
    is_deleted = threading.Event()

    def upload_images():
        while not is_deleted.wait(0.1):
            for body in bodies:
                cluster.gateways[1].send_request("POST", "/v1/images", body)

    with ThreadPoolExecutor() as executor:
        uploader = executor.submit(upload_images)
        try:
            assert delete_items(cluster.gateway, "merchant", [1], version=12).status == 200
        finally:
            is_deleted.set()
        uploader.result()
    assert [key for key in list_image_ids(cluster.gateway) if key >= 2000] == [*range(5000, 90_000)]


def test_deletion_does_not_override_the_imported_row_of_another_merchant(cluster, tmp_path):
    import_products(cluster, tmp_path, [1], {2: 5})
    put_images(cluster.gateway, 9, [9], version=13)
    assert delete_items(cluster.gateway, "merchant", [1], version=12).status == 200
    options = write_options(tmp_path, jsonl=[make_image(1, merchant_id=2)])
    cluster.run_cli(*options, "--as-uploads", "--merchant-mode=public")
    cluster.gateway.delete_images([100])  # This gateway's reads then include the import.
    assert list_image_ids(cluster.gateway, 2) == [1]


def test_deletion_does_not_hide_the_conflict_of_a_moved_image(cluster, tmp_path):
    cluster.gateway.change_visibility([1], mode="public")
    for product_id, version in ((1, 10), (9, 13)):
        put_images(cluster.gateway, product_id, [product_id], version=version)
    assert delete_items(cluster.gateway, "merchant", [1], version=12).status == 200
    rows = [make_image(1, product_id=5, merchant_id=2)]
    versions = [{"type": "images", "id": 5, "version": 14}]
    options = write_options(tmp_path, jsonl=rows, versions=versions)
    with pytest.raises(RuntimeError, match="the lower version would win"):
        cluster.run_cli(*options, "--merchant-mode=public")


@pytest.mark.parametrize("options", [(), ("--as-uploads",)])
def test_imported_version_spares_no_later_upload(cluster, tmp_path, options):
    gateway = cluster.gateway
    import_products(cluster, tmp_path, (1, 2, 5, 6), dict.fromkeys((1, 2, 5, 6), 13), *options)
    gateway.upload_images([make_image(3, product_id=1), make_image(4, product_id=1)])
    gateway.upload_images([make_image(5), make_image(6)])
    assert delete_items(gateway, "image", [1, 3, 5], version=12).body["stale_ids"] == ["1"]
    assert list_image_ids(gateway) == [1, 2, 4, 6]
    assert delete_items(gateway, "merchant", [1], version=12).status == 200
    assert list_image_ids(gateway) == [1, 2]


@pytest.mark.parametrize("options", [(), ("--as-uploads",)])
def test_later_import_does_not_undo_the_deletion(cluster, tmp_path, options):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    put_images(gateway, 100, [100], version=13)
    assert delete_items(gateway, "merchant", [1], version=12).status == 200
    gateway.upload_images([make_image(101)])
    import_products(cluster, tmp_path, range(50), {1: 11}, *options)
    for _ in range(2):
        assert sum(gateway.count_images(gateway.delete_images([200]))) == 2
        assert list_image_ids(gateway) == [100, 101]
        gateway.run_rebuild()
