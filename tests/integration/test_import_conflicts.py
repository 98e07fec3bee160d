"""An import never undoes an acknowledged write, and never lets the lower version win."""

import signal
import subprocess
from contextlib import ExitStack

import pytest

from tests.harness.images import make_image, make_vector
from tests.integration.scenarios import assert_absent, assert_found
from tests.integration.test_import_state import hold_import, wait_for_writes, write_options
from tests.integration.test_late_deletions import delete_items


def upload_files(cluster, directory, *options, **rows_by_option):
    arguments = write_options(directory, **rows_by_option)
    return cluster.run_cli(*arguments, "--as-uploads", "--merchant-mode=public", *options)


def test_uploads_of_an_import_skip_what_clients_wrote(cluster, tmp_path):
    gateway = cluster.gateway
    rows = [make_image(index, product_id=index, merchant_id=index) for index in range(1, 7)]
    newer = [row | {"vector": make_vector(100 + row["image_id"])} for row in rows[3:5]]
    newer[1]["image_id"] = 50
    gateway.change_visibility(range(1, 7), mode="public")
    gateway.delete_images([1])
    gateway.write_items("/v1/products/delete", "product_ids", [2])
    gateway.write_items("/v1/merchants/delete", "merchant_ids", [3])
    gateway.upload_images(newer[:1])
    gateway.replace_product(5, newer[1:], 5)

    output = upload_files(cluster, tmp_path, jsonl=rows)
    position = wait_for_writes(gateway)
    assert_found(gateway, [*newer, rows[5]], position)
    assert_absent(gateway, [*rows[:3], rows[4]], position)
    assert "Skipped 5 images" in output
    assert "Imported 1 images" in output

    assert "Imported 5 images" in upload_files(cluster, tmp_path, "--overwrite", jsonl=rows)
    assert_found(gateway, rows, wait_for_writes(gateway))


def test_image_that_moves_to_a_deleted_owner_is_deleted(cluster, tmp_path):
    gateway = cluster.gateway
    first = [make_image(index, product_id=index, merchant_id=1) for index in range(1, 6)]
    changes = [{"merchant_id": 2}, {"product_id": 20}, {"product_id": 30}, {"merchant_id": 2}, {}]
    moved = [row | change for row, change in zip(first, changes, strict=True)]
    replacement = make_image(30, product_id=30, merchant_id=1)
    upload_files(cluster, tmp_path, jsonl=first)
    gateway.write_items("/v1/merchants/delete", "merchant_ids", [2])
    gateway.write_items("/v1/products/delete", "product_ids", [20])
    gateway.replace_product(30, [replacement], 1)
    gateway.upload_images([first[3]])

    def check_import(rows, expected_rows, *options):
        output = upload_files(cluster, tmp_path, *options, jsonl=rows)
        position = wait_for_writes(gateway)
        assert_found(gateway, [*expected_rows, replacement], position)
        expected_ids = {row["image_id"] for row in expected_rows}
        assert_absent(
            gateway, [row for row in first if row["image_id"] not in expected_ids], position
        )
        return output

    assert "image for 3 of them" in check_import(moved, first[3:])
    assert "Deleted" not in check_import(moved, first[3:])
    check_import(first, first)
    check_import(moved, first[3:])
    check_import(moved, moved, "--overwrite")
    # Of the images that --overwrite has restored, only the one with another owner is deleted.
    check_import([moved[0], moved[1] | {"merchant_id": 2}], [moved[0], *moved[2:]])


def test_repeated_import_restores_rows_that_another_import_replaced(cluster, tmp_path):
    first = [make_image(index) for index in range(10)]
    second = [row | {"vector": make_vector(100 + row["image_id"])} for row in first[:6]]
    upload_files(cluster, tmp_path, jsonl=first)
    upload_files(cluster, tmp_path, jsonl=second)
    assert_found(cluster.gateway, second, wait_for_writes(cluster.gateway))
    output = upload_files(cluster, tmp_path, jsonl=first)
    assert_found(cluster.gateway, first, wait_for_writes(cluster.gateway))
    assert "Skipped 4 images that another run saved" in output
    cluster.gateway.delete_images([0])
    assert "Imported 1 images" in upload_files(cluster, tmp_path, "--overwrite", jsonl=first)
    assert_found(cluster.gateway, first, wait_for_writes(cluster.gateway))


def test_later_import_wins_although_no_write_separates_the_starts(cluster, tmp_path):
    cluster.gateway.change_visibility([1, 2], mode="public")
    processes = []
    with ExitStack() as stack:
        commands = []
        for merchant_id in (1, 2):
            directory = tmp_path / f"merchant-{merchant_id}"
            directory.mkdir()
            rows = [make_image(index, merchant_id=merchant_id) for index in range(3000)]
            arguments = [*write_options(directory, jsonl=rows), "--as-uploads", "--threads=1"]
            commands.append([cluster.binary, *arguments, "--config", cluster.config_path])
        for command in commands:
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE))
            stack.callback(process.kill)
            assert any(b"Reading input" in line for line in process.stderr)
            process.send_signal(signal.SIGSTOP)
            processes.append(process)
        for process in processes:
            process.send_signal(signal.SIGCONT)
            assert process.wait(60) == 0
    wait_for_writes(cluster.gateway)
    assert cluster.gateway.call_endpoint("GET", "/v1/images/2999")["merchant_id"] == "2"


def test_later_import_stores_no_version_that_keeps_the_state_of_an_earlier_one(cluster, tmp_path):
    rows = [make_image(index, product_id=index) for index in (1, 2)]
    upload_files(cluster, tmp_path, jsonl=rows[:1], delisted=[{"product_id": 1}])
    for kind, later_rows in (("listing", rows[:1]), ("images", rows[1:])):
        versions = [{"type": kind, "id": 1, "version": 9}]
        with pytest.raises(RuntimeError, match="product_id=1 of an earlier one"):
            upload_files(cluster, tmp_path, jsonl=later_rows, versions=versions)
    versions = [{"type": kind, "id": 2, "version": 9} for kind in ("listing", "images")]
    upload_files(cluster, tmp_path, jsonl=rows[1:], versions=versions)
    for action in ("delist", "delete"):
        body = {"product_ids": [2], "versions": [8]}
        reply = cluster.gateway.call_endpoint("POST", f"/v1/products/{action}", body)
        assert reply["stale_ids"] == ["2"]


@pytest.mark.parametrize("options", [(), ("--as-uploads",)])
def test_deletion_removes_only_the_rows_of_no_higher_version(cluster, tmp_path, options):
    gateway = cluster.gateway
    body = {"image_ids": [1, 2], "versions": [2, 5]}
    gateway.call_endpoint("POST", "/v1/images/delete", body)
    body = {"merchant_ids": [3, 4], "versions": [2, 5]}
    gateway.call_endpoint("POST", "/v1/merchants/delete", body)
    rows = [make_image(index, merchant_id=index) for index in range(1, 6)]
    versions = [{"type": "images", "id": index, "version": 5} for index in range(1, 6)]
    arguments = write_options(tmp_path, jsonl=rows, versions=versions)
    cluster.run_cli(*arguments, "--merchant-mode=public", *options)
    position = wait_for_writes(gateway)
    assert_found(gateway, rows[::2], position)
    assert_absent(gateway, rows[1::2], position)


def test_later_import_spares_the_products_that_a_late_deletion_kept(cluster, tmp_path):
    gateway = cluster.gateway
    rows = [make_image(index, product_id=index, merchant_id=1) for index in (1, 2)]
    versions = [{"type": "images", "id": 1, "version": 13}]
    cluster.run_cli(
        *write_options(tmp_path, jsonl=rows, versions=versions), "--merchant-mode=public"
    )
    delete_items(gateway, "merchant", [1], version=12)
    newer = [row | {"vector": make_vector(100 + row["image_id"])} for row in rows]
    upload_files(cluster, tmp_path, jsonl=newer)
    position = wait_for_writes(gateway)
    assert_found(gateway, newer[:1], position)
    assert sum(gateway.count_images(position)) == 1


def test_deletion_with_a_lower_version_spares_the_rows_that_are_not_sent_yet(cluster, tmp_path):
    gateway = cluster.gateway
    rows = [make_image(index, product_id=index, merchant_id=1 + index // 2) for index in range(4)]
    versions = [{"type": "images", "id": index, "version": 13 - index % 2} for index in range(4)]
    arguments = write_options(tmp_path, jsonl=rows, versions=versions)
    arguments += ["--as-uploads", "--merchant-mode=public"]
    # The only write belongs to shard 0, so this stores the versions and no row.
    cluster.run_cli(*arguments, "--shard=1/2")
    delete_items(gateway, "merchant", [1], version=12)
    delete_items(gateway, "image", [2, 3], version=12)
    cluster.run_cli(*arguments, "--shard=0/2")
    position = wait_for_writes(gateway)
    assert_found(gateway, rows[::2], position)
    assert_absent(gateway, rows[1::2], position)

    newer = [row | {"vector": make_vector(100 + row["image_id"])} for row in rows]
    upload_files(cluster, tmp_path, jsonl=newer)
    position = wait_for_writes(gateway)
    assert_found(gateway, newer[::2], position)
    assert sum(gateway.count_images(position)) == 2


def test_deletion_is_compared_with_the_versions_of_the_bulk_import(cluster, tmp_path):
    gateway = cluster.gateway
    first = [make_image(index, product_id=index, merchant_id=1) for index in (1, 5, 6)]
    versions = [{"type": "images", "id": index, "version": 13} for index in (1, 5)]
    options = write_options(tmp_path, jsonl=first, versions=versions)
    cluster.run_cli(*options, "--merchant-mode=public")
    delete_items(gateway, "image", [2], version=12)
    delete_items(gateway, "merchant", [5], version=12)
    spared = [make_image(2, product_id=1, merchant_id=1), first[1] | {"merchant_id": 5}]
    unversioned = first[2] | {"merchant_id": 5}
    upload_files(cluster, tmp_path, jsonl=[*spared, unversioned])
    position = wait_for_writes(gateway)
    assert_found(gateway, spared, position)
    assert_absent(gateway, [unversioned], position)


@pytest.mark.parametrize("options", [(), ("--as-uploads",)])
def test_expired_version_restores_no_deleted_image(cluster, tmp_path, options):
    rows = [make_image(index, product_id=index, merchant_id=index) for index in (1, 2, 3)]
    versions = [{"type": "images", "id": key, "version": 13, "age_hours": 200} for key in (1, 2)]
    arguments = write_options(tmp_path, jsonl=rows[:2], versions=versions)
    cluster.run_cli(*arguments, "--merchant-mode=public", *options)
    delete_items(cluster.gateway, "image", [1], version=12)
    delete_items(cluster.gateway, "merchant", [2], version=12)
    upload_files(cluster, tmp_path, jsonl=rows)
    assert sum(cluster.gateway.count_images(wait_for_writes(cluster.gateway))) == 1


def test_deletion_is_compared_with_the_stored_version_during_an_overwrite(cluster, tmp_path):
    gateway = cluster.gateway
    rows = [make_image(index, product_id=index, merchant_id=1) for index in range(5000)]
    gateway.change_visibility([1], mode="public")
    body = {"product_ids": [4999], "versions": [5]}
    gateway.call_endpoint("POST", "/v1/products/delete", body)
    versions = [{"type": "images", "id": index, "version": 13} for index in (4998, 4999)]
    arguments = [*write_options(tmp_path, jsonl=rows, versions=versions), "--as-uploads"]
    command = [cluster.binary, *arguments, "--overwrite", "--config", cluster.config_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as process:
        assert any(b"Uploading" in line for line in process.stderr)
        process.send_signal(signal.SIGSTOP)
        try:
            delete_items(gateway, "merchant", [1], version=12)
        finally:
            process.send_signal(signal.SIGCONT)
        process.communicate()
    assert process.returncode == 0
    wait_for_writes(gateway)
    images = gateway.call_endpoint("GET", "/v1/merchants/1/images")["images"]
    assert [image["image_id"] for image in images] == ["4998"]


def test_uploads_use_the_versions_of_a_bulk_import_that_commits_meanwhile(cluster, tmp_path):
    gateway = cluster.gateway
    gateway.change_visibility([1, 4, 5], mode="public")
    first = [make_image(1, product_id=1, merchant_id=1), make_image(5, product_id=5, merchant_id=4)]
    versions = [{"type": "images", "id": index, "version": 13} for index in (1, 5)]
    spared = [make_image(9002, product_id=1, merchant_id=1), first[1] | {"merchant_id": 5}]
    earlier = [make_image(index, product_id=index, merchant_id=1) for index in range(100, 5100)]
    # The rows are sent in the order of their upload times.
    rows = [row | {"uploaded_at": "2020-01-01T00:00:00Z"} for row in earlier]
    rows += [row | {"uploaded_at": "2020-01-02T00:00:00Z"} for row in spared]
    (tmp_path / "later").mkdir()
    arguments = [*write_options(tmp_path / "later", jsonl=rows), "--as-uploads"]
    command = [cluster.binary, *arguments, "--config", cluster.config_path]
    with ExitStack() as stack:
        with hold_import(cluster, write_options(tmp_path, jsonl=first, versions=versions)) as bulk:
            process = stack.enter_context(subprocess.Popen(command, stderr=subprocess.PIPE))
            stack.callback(process.kill)
            assert any(b"Uploading" in line for line in process.stderr)
            process.send_signal(signal.SIGSTOP)
        assert bulk.returncode == 0
        delete_items(gateway, "image", [9002], version=12)
        delete_items(gateway, "merchant", [5], version=12)
        process.send_signal(signal.SIGCONT)
        process.communicate()
    if process.returncode != 0:  # The pause can outlast the timeout of a write.
        cluster.run_cli(*arguments)
    assert_found(gateway, [first[0], *spared], wait_for_writes(gateway))


SUSPENSION_FILES = {
    "jsonl": [make_image(1, merchant_id=1)],
    "visibility": [{"merchant_id": 1, "mode": "suspended"}],
    "versions": [{"type": "mode", "id": 1, "version": 5}],
}


def put_older_rules(gateway):
    gateway.call_endpoint("PUT", "/v1/merchants/1/visibility", {"mode": "public", "version": 1})


def assert_suspension_applies(gateway):
    body = {"changes": [{"merchant_id": 1, "mode": "suspended", "version": 5}]}
    gateway.call_endpoint("POST", "/v1/merchants/visibility", body)
    wait_for_writes(gateway)
    assert gateway.call_endpoint("GET", "/v1/merchants/1/visibility")["mode"] == "suspended"


def test_overwrite_stores_no_version_of_a_suspension_that_it_does_not_apply(cluster, tmp_path):
    put_older_rules(cluster.gateway)
    with pytest.raises(RuntimeError, match="merchant_id=1 has version=1 in the cluster"):
        upload_files(cluster, tmp_path, "--overwrite", **SUSPENSION_FILES)
    assert_suspension_applies(cluster.gateway)
    upload_files(cluster, tmp_path, "--overwrite", **SUSPENSION_FILES)


@pytest.mark.parametrize("options", [(), ("--keep-existing-rules",)])
def test_conflict_that_arises_while_delistings_are_sent_can_be_resolved(cluster, tmp_path, options):
    if options:
        cluster.gateway.change_visibility([1], mode="suspended")
    delisted = [{"product_id": index} for index in range(100, 300_000)]
    arguments = [*write_options(tmp_path, **SUSPENSION_FILES, delisted=delisted), "--as-uploads"]
    arguments += options
    command = [cluster.binary, *arguments, "--config", cluster.config_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE) as process:
        assert any(b"Sending rules" in line for line in process.stderr)
        process.send_signal(signal.SIGSTOP)
        try:
            put_older_rules(cluster.gateway)
        finally:
            process.send_signal(signal.SIGCONT)
        process.communicate()
    assert_suspension_applies(cluster.gateway)
    cluster.run_cli(*arguments)


def test_import_with_versions_can_be_repeated(cluster, tmp_path):
    files = {
        "jsonl": [make_image(1, product_id=1)],
        "delisted": [{"product_id": 1}],
        "versions": [{"type": "listing", "id": 1, "version": 9}],
    }
    upload_files(cluster, tmp_path, **files)
    assert "Skipped 1 images that another run saved" in upload_files(cluster, tmp_path, **files)


def test_lower_version_and_default_mode_do_not_override_a_bulk_import(cluster, tmp_path):
    gateway = cluster.gateway
    rows = [make_image(index, product_id=index, merchant_id=1) for index in (1, 2)]
    arguments = write_options(
        tmp_path,
        jsonl=rows,
        visibility=[{"merchant_id": 1, "mode": "suspended"}],
        delisted=[{"product_id": index} for index in (1, 2)],
        versions=[{"type": "listing", "id": index, "version": 10} for index in (1, 2)],
    )

    def send_listing(action, product_id, version):
        body = {"product_ids": [product_id], "versions": [version]}
        return gateway.send_request("POST", f"/v1/products/{action}", body)

    assert send_listing("relist", 1, 5).status == 200
    with pytest.raises(RuntimeError, match="product_id=1 has version=5 in the cluster"):
        cluster.run_cli(*arguments)
    assert send_listing("delist", 1, 10).status == 200
    with hold_import(cluster, arguments) as process:
        assert send_listing("relist", 2, 5).status == 409
        (tmp_path / "later").mkdir()
        with pytest.raises(RuntimeError, match="a bulk import is in progress"):
            upload_files(cluster, tmp_path / "later", jsonl=[make_image(3, merchant_id=1)])
    assert process.returncode == 0
    assert send_listing("relist", 2, 5).body["stale_ids"] == ["2"]
    wait_for_writes(gateway)
    assert gateway.call_endpoint("GET", "/v1/merchants/1/visibility")["mode"] == "suspended"
    for image_id in (1, 2):
        assert not gateway.call_endpoint("GET", f"/v1/images/{image_id}")["listed"]
    for kind, item_id, version, message in (
        ("listing", 2, 9, "has version=10 in the cluster"),
        ("listing", 2, 11, "has version=10 in the cluster"),
        ("images", 3, 11, "cannot store versions of products"),
    ):
        versions = [{"type": kind, "id": item_id, "version": version}]
        with pytest.raises(RuntimeError, match=message):
            upload_files(
                cluster, tmp_path, jsonl=rows, delisted=[{"product_id": 2}], versions=versions
            )
