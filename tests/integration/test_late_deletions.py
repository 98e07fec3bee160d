"""The deletion of an image or merchant that arrives after a PUT with a higher version."""

import json
import random

import numpy as np
import pytest

from tests.harness.gateway import Gateway
from tests.harness.images import make_image, make_vector
from tests.harness.polling import wait_until
from tests.integration.test_backup import prepare_restored_cluster
from tests.integration.test_versions import get_listing, put_images


def import_products(cluster, directory, product_ids, versions, *options):
    """Import one image of merchant 1 for each product, and `versions`, which is by product ID."""
    version_lines = [{"type": "images", "id": key, "version": versions[key]} for key in versions]
    for option, lines in (("jsonl", map(make_image, product_ids)), ("versions", version_lines)):
        path = directory / f"{option}.jsonl"
        path.write_text("\n".join(map(json.dumps, lines)))
        options += (f"--{option}", path)
    cluster.run_cli("import", "--merchant-mode", "public", *options)


def delete_items(gateway, kind, item_ids, version):
    """Return the first response other than 503. Every call for one `kind` is the same write."""
    body = {f"{kind}_ids": item_ids, "versions": [version] * len(item_ids)}

    def try_deletion():
        response = gateway.send_request(
            "POST", f"/v1/{kind}s/delete", body, {"Idempotency-Key": kind}
        )
        return response if response.status != 503 else None

    return wait_until(try_deletion, "a final reply")


@pytest.mark.parametrize(("kind", "item_id"), [("image", 20), ("merchant", 21)])
def test_late_deletion_keeps_the_images_of_a_newer_put(module_cluster, kind, item_id):
    gateway = module_cluster.gateway
    gateway.change_visibility([item_id], mode="public")
    assert put_images(gateway, item_id, [item_id], item_id, version=13).status == 200
    for version, expected_status in ((12, 200), (13, 404)):
        deletion = {f"{kind}_ids": [item_id], "versions": [version]}
        gateway.call_endpoint("POST", f"/v1/{kind}s/delete", deletion)
        assert gateway.send_request("GET", f"/v1/images/{item_id}").status == expected_status


def test_late_merchant_deletion_is_the_same_in_both_tiers_and_after_restarts(start_cluster):
    cluster = start_cluster({"hot.delta_positions": 4})
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")

    def add_products(first_id):
        put_images(gateway, first_id, [first_id], version=13)
        put_images(gateway, first_id + 1, [first_id + 1], version=11)
        return gateway.upload_images([make_image(first_id + 2)])

    def check_images():
        assert gateway.count_images(position) == (1, 1)
        for product_id in (10, 20):
            assert get_listing(gateway, product_id) == {product_id: True}

    gateway.run_handoff(add_products(10))
    add_products(20)
    gateway.call_endpoint("POST", "/v1/merchants/delete", {"merchant_ids": [1], "versions": [12]})
    position = gateway.delete_images(range(100, 110))  # Completes the hot delta.
    check_images()
    cluster.restart_nodes(*cluster.get_node_names("hot"), *cluster.get_node_names("cold"))
    check_images()
    gateway.run_rebuild()
    check_images()


@pytest.mark.parametrize("options", [(), ("--as-uploads",)])
def test_late_deletion_keeps_the_imported_images_of_a_higher_version(cluster, tmp_path, options):
    gateway = cluster.gateway
    import_products(cluster, tmp_path, range(1500), {1: 13, 2: 12, 3: 11, 1400: 13}, *options)
    image_ids = [1, 2, *range(1480, 1520)]
    reply = delete_items(gateway, "image", image_ids, version=12).body
    assert reply["stale_ids"] == ["1"]
    assert delete_items(gateway, "image", image_ids, version=12).body == reply
    assert sum(gateway.count_images(reply["log_position"])) == 1479

    assert delete_items(gateway, "merchant", [1, 2], version=12).body["stale_ids"] == []
    images = gateway.call_endpoint("GET", "/v1/merchants/1/images")["images"]
    assert [image["image_id"] for image in images] == ["1", "1400"]

    cluster.kill_nodes(*cluster.get_node_names("hot"), *cluster.get_node_names("cold"))
    # The log itself knows the version of an imported upload.
    for image_id, version, expected in (
        (1000, 12, (503, None)),
        (1400, 12, (200, ["1400"]) if options else (503, None)),
        (1400, 13, (200, [])),
    ):
        deletion = {"image_ids": [image_id], "versions": [version]}
        response = gateway.send_request("POST", "/v1/images/delete", deletion)
        assert (response.status, response.body.get("stale_ids")) == expected


def make_events(generator, event_count):
    """Return requests with ascending versions, and the merchant of each image after all of them."""
    requests, merchant_ids = [], {}
    for version in range(event_count):
        product_id = generator.randrange(40)
        product_image_ids = range(product_id * 10, product_id * 10 + 5)
        image_ids, merchant_id = generator.sample(product_image_ids, 2), generator.randrange(4)
        kind = generator.choices(["product", "image", "merchant"], [75, 21, 4])[0]
        deleted_ids = {
            "product": product_image_ids,
            "image": image_ids,
            "merchant": [key for key in merchant_ids if merchant_ids[key] == merchant_id],
        }[kind]
        merchant_ids = {key: merchant_ids[key] for key in merchant_ids.keys() - deleted_ids}
        if kind == "product":
            merchant_ids |= dict.fromkeys(image_ids, merchant_id)
            images = [{"image_id": key, "vector": make_vector(key)} for key in image_ids]
            body = {"merchant_id": merchant_id, "images": images, "version": version}
            requests.append(("PUT", f"/v1/products/{product_id}/images", body))
        else:
            item_ids = image_ids if kind == "image" else [merchant_id]
            body = {f"{kind}_ids": item_ids, "versions": [version] * len(item_ids)}
            requests.append(("POST", f"/v1/{kind}s/delete", body))
    return requests, merchant_ids


def test_shuffled_events_converge_across_a_restore(cluster, tmp_path):
    generator = random.Random(1)
    requests, expected_merchant_ids = make_events(generator, 300)
    generator.shuffle(requests)
    cluster.gateway.change_visibility(range(4), mode="public")
    replies = [cluster.gateway.call_endpoint(*request) for request in requests[:100]]
    cluster.gateway.run_handoff(int(replies[50]["log_position"]))
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    cluster.stop_cluster()
    with prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup") as restored:
        for request in requests[100:]:
            restored.gateway.call_endpoint(*request)
        restored.gateway.count_images()  # Waits until every partition answers.
        paths = [f"/v1/merchants/{merchant_id}/images?limit=1000" for merchant_id in range(4)]
        pages = [restored.gateway.call_endpoint("GET", path)["images"] for path in paths]
    merchant_ids = {int(row["image_id"]): int(row["merchant_id"]) for page in pages for row in page}
    assert merchant_ids == expected_merchant_ids != {}


@pytest.mark.parametrize(("merchant_ids", "expected_count"), [([1, 3], 101), ([1, 2], 100)])
def test_late_deletion_reads_many_pages(cluster, tmp_path, merchant_ids, expected_count):
    """Merchant 1 has 100,000 images in 1,000 products, and merchant 2 has one more."""
    image_count = 100_001
    np.save(tmp_path / "rows.npy", np.random.default_rng(1).random((image_count, 64), np.float32))
    rows = (f"{index},{index // 100},{1 + index // 100_000}" for index in range(image_count))
    (tmp_path / "rows.csv").write_text("\n".join(["image_id,product_id,merchant_id", *rows, ""]))
    (tmp_path / "versions.jsonl").write_text('{"type": "images", "id": 999, "version": 13}')
    names = {"--vectors": "rows.npy", "--csv": "rows.csv", "--versions": "versions.jsonl"}
    options = [f"{option}={tmp_path / name}" for option, name in names.items()]
    cluster.run_cli("import", "--merchant-mode", "public", *options)

    reply = delete_items(cluster.gateway, "merchant", merchant_ids, version=12).body
    assert sum(cluster.gateway.count_images(reply["log_position"])) == expected_count


def test_late_deletion_of_a_large_merchant_applies(cluster, tmp_path):
    import_products(cluster, tmp_path, range(10_001), {1: 13}, "--as-uploads")
    response = delete_items(cluster.gateway, "merchant", [1], version=12)
    assert response.status == 200
    assert sum(cluster.gateway.count_images(response.body["log_position"])) == 1


def test_retry_with_a_new_key_is_compared_with_imported_versions(cluster, tmp_path):
    import_products(cluster, tmp_path, (1, 2), {1: 13, 2: 11})
    key = cluster.run_cli("key", "create", "old", "--scope", "write").strip()
    old_gateway = Gateway(cluster.gateway.url, key)
    wait_until(lambda: delete_items(old_gateway, "image", [1, 2], 12).status == 200, "the deletion")
    cluster.run_cli("key", "revoke", "old")
    response = delete_items(cluster.gateway, "image", [1, 2], version=12)
    assert (response.status, response.body.get("stale_ids")) == (200, ["1", "2"])
