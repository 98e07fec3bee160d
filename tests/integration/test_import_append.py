"""`kestrel import --append` adds cold images to a cluster that serves, any number of times."""

import json
import re
from datetime import UTC, datetime, timedelta

import pytest

from tests.harness.images import make_image, make_images, make_vector
from tests.harness.polling import wait_until
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers, find_ids
from tests.integration.test_backup import prepare_restored_cluster
from tests.integration.test_import_state import (
    hold_import,
    make_old_image,
    read_rules,
    wait_for_writes,
    write_options,
)
from tests.integration.test_late_deletions import delete_items
from tests.integration.test_versions import put_images


def make_old_images(image_ids, **fields):
    return [make_old_image(image_id, **fields) for image_id in image_ids]


def write_append(directory, rows, **files):
    return [*write_options(directory, jsonl=rows, **files), "--append", "--merchant-mode=public"]


def parse_counts(output):
    """Return the numbers of imported, existing and removed images."""
    patterns = (r"Imported (\d+)", r"Skipped (\d+) images whose", r"Skipped (\d+) images that")
    return tuple(int(re.search(pattern, output)[1]) for pattern in patterns)


def append_rows(cluster, directory, rows, *options, **files):
    return parse_counts(cluster.run_cli(*write_append(directory, rows, **files), *options))


def read_manifest(cluster):
    return json.loads(cluster.run_cli("status", "--json"))["manifest"]


def get_attributes(gateway, image_id):
    path = f"/v1/images/{image_id}"
    return wait_until(lambda: gateway.call_endpoint("GET", path), "a lookup")["attributes"]


def list_images(gateway, merchant_id=1):
    """Return the merchant's images by ID, after the writes so far."""
    query = f"limit=1000&min_log_position={wait_for_writes(gateway)}"

    def try_listing():
        reply = gateway.send_request("GET", f"/v1/merchants/{merchant_id}/images?{query}")
        return reply.body if reply.status == 200 else None

    return {int(row["image_id"]): row for row in wait_until(try_listing, "a listing")["images"]}


def test_rows_keep_their_times_and_attributes_through_every_job(cluster, tmp_path):
    gateway = cluster.gateway
    gateway.declare_attribute("price", "integer")
    first = [*make_old_images(range(100)), *make_images(range(100, 110), uploaded_at="")]
    cluster.run_cli(
        *write_options(tmp_path, jsonl=first),
        *("--merchant-mode=public", "--allow-missing-times", "--cold-partitions=3"),
    )
    uploads = make_images(range(200, 210))
    gateway.upload_images(uploads)
    now = datetime.now(UTC).replace(microsecond=0)
    times = {300: now - timedelta(days=900), 301: now - timedelta(hours=1), 302: now}
    appended = [make_image(key, uploaded_at=times[key].isoformat(), price=key) for key in times]
    assert "1 images are younger" in cluster.run_cli(*write_append(tmp_path, appended[:2]))
    assert append_rows(cluster, tmp_path, appended) == (1, 2, 0)

    def check_catalog(hot_count):
        position = wait_for_writes(gateway)
        assert gateway.count_images(position) == (hot_count, 123 - hot_count)
        assert_found(gateway, [*first[::20], *uploads[:2]], position)
        for row in appended:
            time, second = times[row["image_id"]], timedelta(seconds=1)
            answer = gateway.search_until_complete(
                row["vector"],
                uploaded_after=(time - second).isoformat(),
                uploaded_before=(time + second).isoformat(),
                filter={"price": {"eq": row["price"]}},
            )
            (hit,) = answer["hits"]
            assert datetime.fromisoformat(hit["uploaded_at"]) == time
            cold_range = answer["coverage"]["ranges"][0]
            assert cold_range["from_time"] <= hit["uploaded_at"] <= cold_range["to_time"]
            assert row["image_id"] not in find_ids(gateway, row, tiers="hot")

    check_catalog(20)
    gateway.run_handoff(wait_for_writes(gateway))
    check_catalog(0)
    gateway.run_rebuild()
    cluster.restart_nodes("cold-0", "cold-1", erase_disk=True)
    check_catalog(0)


def test_append_rebuilds_no_stored_row_and_repeating_it_changes_nothing(cluster, tmp_path):
    cluster.run_cli("import", "--synthetic=0:20000", "--cold-partitions=2")

    def list_segment_ids():
        partitions = read_manifest(cluster)["cold"]["partitions"]
        return [[segment["id"] for segment in partition["segments"]] for partition in partitions]

    base_ids = list_segment_ids()
    for first_id in (10**6, 2 * 10**6):
        rows = make_old_images(range(first_id, first_id + 50))
        assert append_rows(cluster, tmp_path, [*rows, *make_old_images([0, 19_999])]) == (50, 2, 0)
        segment_ids = list_segment_ids()
        assert [ids[1:] for ids in segment_ids] == base_ids
    assert append_rows(cluster, tmp_path, rows) == (0, 50, 0)
    assert list_segment_ids() == segment_ids
    assert sum(cluster.gateway.count_images(wait_for_writes(cluster.gateway))) == 20_100


def remove_rows(gateway, first_id):
    """Override the rows first_id to first_id + 5, each with another kind of write."""
    gateway.delete_images([first_id])
    gateway.write_items("/v1/products/delete", "product_ids", [first_id + 1])
    gateway.write_items("/v1/merchants/delete", "merchant_ids", [first_id + 2])
    gateway.replace_product(first_id + 3, [make_image(first_id + 100)])
    body = {"image_ids": [first_id + 4], "versions": [1]}
    gateway.call_endpoint("POST", "/v1/images/delete", body)
    gateway.upload_images([make_image(first_id + 5, product_id=first_id + 200)])


def test_writes_before_and_during_the_append_are_newer(cluster, tmp_path):
    gateway = cluster.gateway
    gateway.declare_attribute("price", "integer")
    stored = make_images([1, 2])
    fill_tiers(cluster, stored[:1], stored[1:])
    rows = [make_old_image(key, price=1) for key in range(1, 40)]
    for row in rows:
        row["merchant_id"] = row["image_id"] if row["image_id"] in (12, 22) else 1
    remove_rows(gateway, 10)
    gateway.delist_products([30])
    gateway.change_attributes("product", [31], set={"price": 2})
    arguments = write_append(tmp_path, rows)
    with hold_import(cluster, arguments) as process:
        remove_rows(gateway, 20)
        gateway.delist_products([32])
        gateway.change_attributes("product", [33], set={"price": 3})
        answer = gateway.search_until_complete(rows[35]["vector"])
        assert answer["coverage"]["full"]
        assert "36" not in [hit["image_id"] for hit in answer["hits"]]
        # The counts are those of the build, and the next attempt includes these writes.
        cluster.restart_nodes("builder-0")
    assert process.returncode == 0
    counts = read_manifest(cluster)["appended_imports"][0]["counts"]
    assert [int(counts[f"{name}_count"]) for name in ("added", "existing", "removed")] == [
        25,
        3,
        11,
    ]

    images = list_images(gateway)
    removed_ids = {*range(10, 15), *range(20, 25)}
    assert set(images) == {*range(1, 40), 110, 120} - removed_ids
    assert [images[key]["product_id"] for key in (15, 25)] == ["210", "220"]
    assert [key for key, image in images.items() if not image["listed"]] == [30, 32]
    for key, attributes in ((1, {}), (31, {"price": 2}), (33, {"price": 3}), (34, {"price": 1})):
        assert get_attributes(gateway, key) == attributes
    assert list_images(gateway, 12) == list_images(gateway, 22) == {}
    assert parse_counts(cluster.run_cli(*arguments)) == (0, 29, 10)


def test_late_deletion_of_a_merchant_removes_its_rows(cluster, tmp_path):
    gateway = cluster.gateway
    append_rows(cluster, tmp_path, make_old_images([1]))
    gateway.change_visibility([2], mode="public")
    assert put_images(gateway, 2, [2], merchant_id=2, version=13).status == 200
    assert delete_items(gateway, "merchant", [2], version=12).status == 200
    assert append_rows(cluster, tmp_path, make_old_images([2, 3], merchant_id=2)) == (0, 1, 1)


def test_base_position_spares_rows_from_earlier_writes_for_good(cluster, tmp_path):
    gateway = cluster.gateway
    gateway.declare_attribute("price", "integer")
    # The first import's row files reflect no record, so a rebuild replays all of them.
    first = make_old_images([1, 2])
    arguments = write_options(tmp_path, jsonl=first, delisted=[{"product_id": 7}])
    cluster.run_cli(*arguments, "--merchant-mode=public")
    gateway.delete_images([1, 3])
    gateway.write_items("/v1/products/delete", "product_ids", [4])
    gateway.change_attributes("product", [4], set={"price": 9})
    gateway.relist_products([8])
    base_position = gateway.delist_products([5])
    gateway.delete_images([6])
    rows = make_old_images(range(1, 9), price=1)
    options = ["--base-position", base_position]
    counts = append_rows(cluster, tmp_path, rows, *options, delisted=[{"product_id": 8}])
    assert counts == (6, 1, 1)
    cluster.run_cli("export", "--output", tmp_path / "export")
    assert "Read 7 images" in cluster.run_cli(
        "import", "--dry-run", "--export", tmp_path / "export"
    )
    for change_cluster in (lambda: None, gateway.run_rebuild):
        change_cluster()
        listing = {key: image["listed"] for key, image in list_images(gateway).items()}
        assert listing == {1: True, 2: True, 3: True, 4: True, 5: False, 7: False, 8: False}
        assert get_attributes(gateway, 4) == {"price": 1}
    with pytest.raises(RuntimeError, match="above the log's position"):
        append_rows(cluster, tmp_path, rows, "--base-position", 10**12)


def test_rules_and_delistings_apply_at_the_commit_or_never(cluster, tmp_path):
    gateway = cluster.gateway
    stored = make_images([1, 2])
    fill_tiers(cluster, stored[:1], stored[1:])
    rows = make_old_images([3, 4], merchant_id=2)
    arguments = write_append(
        tmp_path,
        rows,
        visibility=[{"merchant_id": 2, "mode": "public", "blocked_buyers": [999]}],
        delisted=[{"product_id": key} for key in (1, 2, 3, 5)],
    )
    with hold_import(cluster, arguments) as process:
        cluster.run_cli("import", "--abort")
    assert process.returncode != 0
    assert_found(gateway, stored, wait_for_writes(gateway))
    assert read_rules(gateway, 2) is None

    with hold_import(cluster, arguments) as process:
        gateway.upload_images([make_image(5)])
        gateway.relist_products([2])
    assert process.returncode == 0
    position = gateway.upload_images([make_image(6, product_id=3)])
    assert_found(gateway, [stored[1], rows[1]], position)
    assert_absent(gateway, [stored[0], rows[0], *make_images([5, 6])], position)
    assert read_rules(gateway, 2)["blocked_buyers"] == ["999"]


def test_large_append_divides_the_partitions(start_cluster, tmp_path):
    cluster = start_cluster({"partition.max_rows": 400}, cold=3)
    stored = make_images(range(300))
    fill_tiers(cluster, stored, [])
    rows = make_old_images(range(1000, 3000))
    output = cluster.run_cli(*write_append(tmp_path, rows))
    assert parse_counts(output) == (2000, 0, 0)
    assert len(read_manifest(cluster)["cold"]["partitions"]) >= 6
    assert cluster.gateway.count_images(wait_for_writes(cluster.gateway)) == (0, 2300)
    assert_found(cluster.gateway, [*stored[::30], *rows[::200]])
    with pytest.raises(RuntimeError, match="Pass --append"):
        cluster.run_cli(*write_options(tmp_path, jsonl=rows[:1]))


def test_export_and_backup_hold_the_appended_rows(start_cluster, tmp_path):
    cluster = start_cluster()
    gateway = cluster.gateway
    uploads = make_images([1, 2])
    fill_tiers(cluster, [], uploads)
    rows = make_old_images(range(10, 20))
    append_rows(cluster, tmp_path, rows[:5])
    append_rows(cluster, tmp_path, rows)
    gateway.delete_images([10])
    cluster.run_cli("export", "--output", tmp_path / "export")
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    cluster.stop_cluster()

    with prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup") as restored:
        assert restored.gateway.count_images() == (2, 9)
        other = make_old_image(11, vector=make_vector(999))
        assert append_rows(restored, tmp_path, [rows[0], other, make_old_image(20)]) == (1, 1, 1)
        assert_found(restored.gateway, rows[1:], wait_for_writes(restored.gateway))

    target = start_cluster()
    fill_tiers(target, [], [make_image(11), make_image(99)])
    output = target.run_cli("import", "--append", "--export", tmp_path / "export")
    assert parse_counts(output) == (10, 1, 0)
