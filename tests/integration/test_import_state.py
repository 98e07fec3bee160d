"""Imported rules and delistings are older than every write, and apply at the commit or never."""

import json
import subprocess
from contextlib import contextmanager
from datetime import UTC, datetime, timedelta

import pytest

from tests.harness.images import make_image
from tests.harness.polling import wait_until
from tests.harness.processes import KESTREL_BINARY, run_command
from tests.integration.scenarios import assert_absent, assert_found
from tests.integration.test_backup import prepare_restored_cluster

OLD_TIME = (datetime.now(UTC) - timedelta(days=400)).isoformat()
FILE_RULES = {
    "mode": "approved_only",
    "approved_buyers": ["7", "8"],
    "blocked_buyers": ["5", "6"],
    "excluded_regions": ["FR", "IT"],
}
# Each change, and the fields in which the result differs from FILE_RULES.
RULE_CHANGES = [
    ({"mode": "suspended"}, {"mode": "suspended"}),
    ({"approve_buyers": [9]}, {"approved_buyers": ["7", "8", "9"]}),
    ({"revoke_buyers": [7]}, {"approved_buyers": ["8"]}),
    ({"block_buyers": [7]}, {"blocked_buyers": ["5", "6", "7"]}),
    ({"unblock_buyers": [5]}, {"blocked_buyers": ["6"]}),
    ({"exclude_regions": ["de"]}, {"excluded_regions": ["DE", "FR", "IT"]}),
    ({"include_regions": ["fr"]}, {"excluded_regions": ["IT"]}),
]


def write_options(directory, **rows_by_option):
    """Write one JSON Lines file per option, and return the command's arguments."""
    arguments = ["import"]
    for option, rows in rows_by_option.items():
        path = directory / f"{option}.jsonl"
        path.write_text("".join(json.dumps(row) + "\n" for row in rows))
        arguments += [f"--{option}", path]
    return arguments


def make_old_image(image_id, **fields):
    return make_image(image_id, uploaded_at=OLD_TIME, **fields)


def wait_for_writes(gateway):
    position = gateway.delete_images([10**9])
    gateway.call_endpoint("POST", "/v1/count", {"min_log_position": position})
    return position


def read_rules(gateway, merchant_id):
    reply = gateway.send_request("GET", f"/v1/merchants/{merchant_id}/visibility")
    assert reply.status in (200, 404), reply
    return {name: reply.body.get(name) for name in FILE_RULES} if reply.status == 200 else None


@contextmanager
def hold_import(cluster, arguments):
    """Yield the command's process once everything is staged. It can commit after the block."""
    cluster.pause_nodes("builder-0")
    command = [cluster.binary, *arguments, "--config", cluster.config_path]
    with subprocess.Popen(command) as process:
        try:
            wait_until(
                lambda: any(
                    build["kind"] == "import" and build["tasks"]
                    for build in cluster.gateway.get_status()["builds"]
                ),
                "the import's build tasks",
            )
            yield process
            cluster.resume_nodes("builder-0")
            process.wait(60)
        finally:
            process.kill()


def change_rules(gateway, first_merchant_id):
    """Apply each of RULE_CHANGES, and a replacement, to a merchant of its own."""
    expected = {}
    for merchant_id, (change, difference) in enumerate(RULE_CHANGES, first_merchant_id):
        gateway.change_visibility([merchant_id], **change)
        expected[merchant_id] = FILE_RULES | difference
    merchant_id = first_merchant_id + len(RULE_CHANGES)
    rules = {name: [] for name in FILE_RULES} | {"mode": "public", "blocked_buyers": ["1"]}
    gateway.call_endpoint("PUT", f"/v1/merchants/{merchant_id}/visibility", rules)
    return expected | {merchant_id: rules}


@pytest.mark.parametrize("sends_uploads", [False, True])
def test_every_rule_change_and_relisting_is_newer_than_the_files(cluster, tmp_path, sends_uploads):
    gateway = cluster.gateway
    images = [make_old_image(image_id, merchant_id=1) for image_id in (1, 2, 3)]
    arguments = write_options(
        tmp_path,
        jsonl=images,
        visibility=[FILE_RULES | {"merchant_id": merchant_id} for merchant_id in range(100, 300)],
        delisted=[{"product_id": product_id} for product_id in range(3000)],
    )
    arguments.append("--merchant-mode=public")
    expected = change_rules(gateway, 100) | {299: FILE_RULES}
    gateway.relist_products([1])
    if sends_uploads:
        cluster.run_cli(*arguments, "--as-uploads")
        gateway.relist_products([2])
        cluster.run_cli(*arguments, "--as-uploads")
    else:
        with hold_import(cluster, arguments) as process:
            expected |= change_rules(gateway, 200)
            gateway.relist_products([2])
            cluster.restart_nodes("log-0", "hot-0", "cold-0", "gateway-0")
            wait_until(gateway.is_ready, "a ready gateway")
        assert process.returncode == 0
    position = wait_for_writes(gateway)
    assert {key: read_rules(gateway, key) for key in expected} == expected
    assert_found(gateway, images[:2], position)
    assert_absent(gateway, images[2:], position)


def test_nothing_applies_before_the_commit_or_after_an_abort(cluster, tmp_path):
    gateway = cluster.gateway
    images = [make_image(image_id, merchant_id=1) for image_id in range(10, 15)]
    gateway.change_visibility([1], mode="public")
    gateway.run_handoff(gateway.upload_images(images[:1]))
    gateway.upload_images(images[1:2])
    row = make_old_image(1, merchant_id=2)
    arguments = write_options(
        tmp_path,
        jsonl=[row],
        visibility=[{"merchant_id": 1, "blocked_buyers": [5]}, FILE_RULES | {"merchant_id": 2}],
        delisted=[{"product_id": image["product_id"]} for image in images],
    )

    def assert_unchanged(uploaded_images):
        position = wait_for_writes(gateway)
        for image in uploaded_images:
            hits = gateway.search_vector(image["vector"], min_log_position=position)["hits"]
            assert hits[0]["image_id"] == str(image["image_id"])
        assert (read_rules(gateway, 1)["blocked_buyers"], read_rules(gateway, 2)) == ([], None)

    with hold_import(cluster, arguments) as process:
        gateway.upload_images(images[2:3])
        assert_unchanged(images[:3])
        cluster.run_cli("import", "--abort")
    assert process.returncode != 0
    gateway.run_rebuild()
    assert_unchanged(images[:3])

    # A paused cold node delays the commit, so the staged hot segment gets an upload from the log.
    with hold_import(cluster, arguments) as process:
        cluster.pause_nodes("cold-0", "cold-1")
        cluster.resume_nodes("builder-0")
        wait_until(
            lambda: any(
                build["kind"] == "import" and build["finished_tasks"] == build["tasks"]
                for build in gateway.get_status()["builds"]
            ),
            "the import's builds",
        )
        position = gateway.upload_images(images[3:4])
        answer = gateway.search_vector(images[3]["vector"], min_log_position=position, tiers="hot")
        assert answer["hits"][0]["image_id"] == str(images[3]["image_id"])
        cluster.resume_nodes("cold-0", "cold-1")
    assert process.returncode == 0
    gateway.upload_images(images[4:])
    for change_cluster in (
        lambda: None,
        lambda: cluster.restart_nodes("hot-0", "hot-1", erase_disk=True),
        lambda: gateway.run_handoff(wait_for_writes(gateway)),
    ):
        change_cluster()
        assert_absent(gateway, images, wait_for_writes(gateway))
    assert (read_rules(gateway, 1)["blocked_buyers"], read_rules(gateway, 2)) == (["5"], FILE_RULES)
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    assert_found(gateway, images, gateway.relist_products(image["product_id"] for image in images))
    cluster.stop_cluster()

    with prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup") as restored:
        assert read_rules(restored.gateway, 2) == FILE_RULES
        assert_absent(restored.gateway, images, restored.gateway.upload_images(images[:1]))


def test_earlier_deletes_hold_and_recent_uploads_stay_hot(cluster, tmp_path):
    gateway = cluster.gateway
    gateway.change_visibility([1, 2], mode="public")
    gateway.delete_images([1])
    gateway.call_endpoint("POST", "/v1/products/delete", {"product_ids": [2]})
    gateway.call_endpoint("PUT", "/v1/products/3/images", {"merchant_id": 1, "images": []})
    gateway.call_endpoint("POST", "/v1/merchants/delete", {"merchant_ids": [2]})
    upload = make_image(6, merchant_id=1)
    gateway.upload_images([upload])
    rows = [make_old_image(index, merchant_id=2 if index == 4 else 1) for index in range(1, 7)]
    # Without a time, this row is newer than the upload.
    rows.append(make_image(7, merchant_id=1))
    cluster.run_cli(*write_options(tmp_path, jsonl=rows), "--allow-missing-times")
    for change_cluster in (lambda: None, gateway.run_rebuild):
        change_cluster()
        position = wait_for_writes(gateway)
        assert gateway.count_images(position) == (2, 1)
        assert_absent(gateway, rows[:4], position)
        assert_found(gateway, [upload, rows[6]], position, tiers="hot")
    newest = gateway.call_endpoint("GET", "/v1/images/7")
    gateway.run_handoff(int(newest["log_position"]))
    assert_found(gateway, [upload], position, uploaded_before=newest["uploaded_at"])


@pytest.mark.parametrize("options", [(), ("--as-uploads",)])
def test_failed_import_stores_nothing_and_other_files_are_refused(cluster, tmp_path, options):
    gateway = cluster.gateway
    image = make_old_image(1, merchant_id=1)

    def import_files(rules, **files):
        arguments = write_options(
            tmp_path, jsonl=[image], visibility=[rules | {"merchant_id": 1}], **files
        )
        return cluster.run_cli(*arguments, *options)

    with pytest.raises(RuntimeError, match="no visibility mode"):
        import_files({"approved_buyers": [3]}, delisted=[{"product_id": 1}])
    import_files(FILE_RULES)
    import_files(FILE_RULES)
    for rules in ({"approved_buyers": ["8"]}, {"mode": "public"}):
        with pytest.raises(RuntimeError, match=r"other --visibility|an earlier import"):
            import_files(FILE_RULES | rules)
    if not options:
        with pytest.raises(RuntimeError, match="other --visibility, --delisted"):
            import_files(FILE_RULES, delisted=[{"product_id": 1}])
    wait_for_writes(gateway)
    assert read_rules(gateway, 1) == FILE_RULES
    assert gateway.call_endpoint("GET", "/v1/images/1")["listed"]


def test_empty_rules_file_is_an_error(tmp_path):
    arguments = write_options(tmp_path, jsonl=[make_image(1)], visibility=[])
    with pytest.raises(RuntimeError, match=r"visibility\.jsonl: has no rules"):
        run_command(KESTREL_BINARY, *arguments, "--dry-run")


def test_import_whose_rules_the_log_refuses_is_discarded(start_cluster, tmp_path):
    cluster = start_cluster({"cold:node.memory_mb": 64})
    buyer_ids = list(range(0, 10**8, 1000))
    rules = [
        {"merchant_id": key, "mode": "public", "blocked_buyers": buyer_ids} for key in range(20)
    ]
    arguments = write_options(tmp_path, jsonl=[make_image(1, merchant_id=1)], visibility=rules)
    with pytest.raises(RuntimeError, match="the visibility rules would need"):
        cluster.run_cli(*arguments)
    manifest = json.loads(cluster.run_cli("status", "--json"))["manifest"]
    assert not {"pending_import", "import_preparation"} & manifest.keys()
