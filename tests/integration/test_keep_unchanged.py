"""keep_unchanged in PUT /v1/products/{id}/images."""

import csv
import json
import random
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.harness.disk_scan import encode_vector, scan_files
from tests.harness.handoff_steps import HANDOFF_STEPS, hold_handoff
from tests.harness.images import make_image, make_images, make_vector
from tests.harness.polling import wait_until
from tests.integration.erased_catalog import wait_until_done
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers
from tests.integration.test_backup import prepare_restored_cluster
from tests.integration.test_import_files import write_json_lines
from tests.integration.test_product_attributes import read_logs, restart_search_nodes
from tests.integration.test_product_images import list_images

OLD_VALUES = {"price": 1, "colors": ["red"]}


def keep_images(gateway, product_id, images, **fields):
    """Repeat the write after a 429 or 503, since it needs the search nodes."""
    return wait_until(
        lambda: gateway.replace_product(product_id, images, keep_unchanged=True, **fields),
        "a saved replacement",
    )


def get_image(gateway, image_id, position=0):
    path = f"/v1/images/{image_id}?min_log_position={position}"
    return wait_until(lambda: gateway.call_endpoint("GET", path), "a lookup")


def get_uploads(gateway, product_id, position=0):
    """Return what identifies the upload of each image."""
    rows = list_images(gateway, product_id, position)["images"]
    return {int(row["image_id"]): (row["uploaded_at"], int(row["log_position"])) for row in rows}


def declare_attributes(gateway):
    gateway.declare_attribute("price", "integer")
    gateway.declare_attribute("rating", "integer", "merchant")
    gateway.declare_attribute("colors", "tags")


def fill_products(cluster, product_ids):
    """Product p has the cold images p to p + 2, and the hot images p + 3 to p + 5."""
    declare_attributes(cluster.gateway)
    cold_images, hot_images = (
        [
            make_image(product_id + offset, product_id=product_id, attributes=OLD_VALUES)
            for product_id in product_ids
            for offset in offsets
        ]
        for offsets in (range(3), range(3, 6))
    )
    return fill_tiers(cluster, cold_images, hot_images)


@pytest.fixture(scope="module")
def gateway(module_cluster):
    fill_products(module_cluster, range(0, 200, 10))
    module_cluster.gateway.change_visibility([2], mode="public")
    return module_cluster.gateway


def test_unchanged_images_keep_their_tier_and_time_and_get_the_attributes(gateway):
    before = get_uploads(gateway, 10)
    images = make_images([13, 19, 10])
    images[0]["vector"] = [4 * component for component in images[0]["vector"]]
    position = keep_images(gateway, 10, images, attributes={"price": 2})
    after = get_uploads(gateway, 10, position)
    assert after.keys() == {10, 13, 19}
    assert (after[10], after[13]) == (before[10], before[13])
    for image_id, tier in ((10, "cold"), (13, "hot"), (19, "hot")):
        image = get_image(gateway, image_id, position)
        assert (image["tier"], image["attributes"]) == (tier, {"price": 2})
    assert_found(gateway, images, position, filter={"price": {"eq": 2}})
    assert_absent(gateway, make_images([11, 12, 14, 15]), position)

    position = keep_images(gateway, 10, images)
    assert get_uploads(gateway, 10, position) == after
    assert [get_image(gateway, each, position)["attributes"] for each in after] == [{}] * 3


def change_vector(image_id):
    vector = make_vector(image_id)
    return make_image(image_id, vector=[vector[0] + 0.01, *vector[1:]])


@pytest.mark.parametrize(
    ("product_id", "images", "fields"),
    [
        (20, [change_vector(20), change_vector(23)], {}),
        (30, make_images([30, 33], category_id=1), {}),
        (40, make_images([40, 43]), {"merchant_id": 2}),
        (50, make_images([60, 63]), {}),
        (70, make_images([70, 73]), {"keep_unchanged": False}),
    ],
    ids=["vector", "category", "merchant", "product", "option"],
)
def test_any_difference_uploads_the_image_again(gateway, product_id, images, fields):
    fields = {"keep_unchanged": True} | fields
    position = wait_until(lambda: gateway.replace_product(product_id, images, **fields), "a write")
    uploads = get_uploads(gateway, product_id, position)
    assert [upload_position for _, upload_position in uploads.values()] == [position - 1, position]


def test_largest_replacement_keeps_every_hot_image(gateway):
    images = [
        make_image(each, vector=make_vector(each, make_vector(0), 0.1))
        for each in range(1000, 2000)
    ]
    before = get_uploads(gateway, 1000, keep_images(gateway, 1000, images))
    assert get_uploads(gateway, 1000, keep_images(gateway, 1000, images[::-1])) == before


def test_kept_images_stay_delisted(gateway):
    gateway.delist_products([80])
    images = make_images([80, 83, 89])
    assert_absent(gateway, images, keep_images(gateway, 80, images))
    assert_found(gateway, images, gateway.relist_products([80]))


def test_versions_apply_as_in_any_replacement(gateway):
    before = get_uploads(gateway, 90)
    gateway.change_attributes("product", [90], set={"price": 7}, version=7)
    gateway.call_endpoint("POST", "/v1/images/delete", {"image_ids": [94], "versions": [6]})
    gateway.upload_images([make_image(94, product_id=90)])
    values = {"price": 5, "colors": ["blue"]}
    keep_images(gateway, 90, make_images([90, 93, 94]), attributes=values, version=5)
    position = keep_images(gateway, 90, make_images([91]), version=4)
    assert get_uploads(gateway, 90, position) == {90: before[90], 93: before[93]}
    for image_id in (90, 93):
        assert get_image(gateway, image_id, position)["attributes"] == values | {"price": 7}


def test_comparison_holds_at_the_position_of_the_write(module_cluster, gateway):
    """A deletion through another gateway races with each replacement."""
    images = make_images([100, 103])
    with ThreadPoolExecutor() as executor:
        for _ in range(20):
            before = get_uploads(gateway, 100, keep_images(gateway, 100, images))
            deletion = executor.submit(module_cluster.gateways[1].delete_images, [103])
            position = keep_images(gateway, 100, images)
            after = get_uploads(gateway, 100, max(position, deletion.result()))
            assert after[100] == before[100]
            if deletion.result() < position:
                assert after[103][1] == position - 1
            else:
                assert 103 not in after


def test_concurrent_replacements_keep_the_same_images(module_cluster, gateway):
    before = get_uploads(gateway, 110)

    def set_price(price):
        sender = module_cluster.gateways[price % 2]
        return keep_images(sender, 110, make_images([110, 113]), attributes={"price": price}), price

    with ThreadPoolExecutor(8) as executor:
        position, price = max(executor.map(set_price, range(64)))
    assert get_uploads(gateway, 110, position) == {110: before[110], 113: before[113]}
    assert get_image(gateway, 110, position)["attributes"] == {"price": price}


def test_write_is_refused_while_an_image_cannot_be_read(cluster):
    fill_products(cluster, [0])
    before = get_uploads(cluster.gateway, 0)
    cluster.kill_nodes(*cluster.get_node_names("cold"))
    body = {"merchant_id": 1, "images": [{"image_id": 0, "vector": make_vector(0)}]}

    def is_refused():
        response = cluster.gateway.send_request("PUT", "/v1/products/0/images", body)
        assert response.status in (429, 503)
        return response.body["error"]["code"] == "incomplete_coverage"

    body["keep_unchanged"] = True
    wait_until(is_refused, "a refusal that names the coverage")
    cluster.start_nodes(*cluster.get_node_names("cold"))
    assert (
        get_uploads(cluster.gateway, 0, cluster.gateway.get_status()["commit_position"]) == before
    )


class Catalog:
    """Replaces random products, and knows each image's upload and attributes."""

    def __init__(self, cluster):
        self.random = random.Random(1)
        self.product_ids = range(0, 100, 10)
        position = fill_products(cluster, self.product_ids)
        self.uploads = {
            product_id: get_uploads(cluster.gateway, product_id, position)
            for product_id in self.product_ids
        }
        self.values = dict.fromkeys(self.product_ids, OLD_VALUES)

    def replace_products(self, gateway, product_count=5):
        for product_id in self.random.choices(self.product_ids, k=product_count):
            before = self.uploads[product_id]
            image_ids = {*self.random.sample(sorted(before), len(before) - 1)}
            image_ids.add(product_id + self.random.randrange(10))
            self.values[product_id] = {"price": self.random.randrange(1000)}
            position = keep_images(
                gateway, product_id, make_images(image_ids), attributes=self.values[product_id]
            )
            after = self.uploads[product_id] = get_uploads(gateway, product_id, position)
            assert after.keys() == image_ids
            assert all(after[each] == before[each] for each in image_ids & before.keys())

    def check_images(self, gateway):
        position = gateway.get_status()["commit_position"]
        for product_id, expected in self.uploads.items():
            assert get_uploads(gateway, product_id, position) == expected
            for image_id in expected:
                image = get_image(gateway, image_id, position)
                assert image["attributes"] == self.values[product_id]
        assert sum(gateway.count_images(position)) == sum(map(len, self.uploads.values()))

    def check_export(self, cluster, directory):
        cluster.run_cli("export", "--output", directory)
        exported = {
            int(row["image_id"]): (np.datetime64(row["uploaded_at"][:-1]), json.loads(row["price"]))
            for path in directory.glob("*.csv")
            for row in csv.DictReader(path.read_text().splitlines())
        }
        assert exported == {
            image_id: (np.datetime64(uploaded_at[:-1]), self.values[product_id]["price"])
            for product_id, uploads in self.uploads.items()
            for image_id, (uploaded_at, _) in uploads.items()
        }


def test_kept_images_survive_restarts_builds_and_a_restore(start_cluster, tmp_path):
    cluster = start_cluster({"hot.delta_positions": 10, "cold.checkpoint_positions": 10})
    gateway, catalog = cluster.gateway, Catalog(cluster)
    gateway.run_rebuild()  # Deltas follow a snapshot.
    catalog.replace_products(gateway, 20)
    wait_until(lambda: any((cluster.directory / "store").rglob("*.delta")), "a stored delta")
    restart_search_nodes(cluster, erase_disk=True)
    assert "restored deltas" in read_logs(cluster, "hot")
    catalog.check_images(gateway)
    catalog.check_export(cluster, tmp_path / "export")

    gateway.call_endpoint("POST", "/v1/admin/rebuild", {})
    catalog.replace_products(gateway)
    gateway.wait_for_builds()
    catalog.check_images(gateway)

    catalog.replace_products(gateway)
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    cluster.stop_cluster()
    with prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup") as restored:
        catalog.check_images(restored.gateway)
        catalog.replace_products(restored.gateway)
        restored.gateway.run_rebuild()
        catalog.check_images(restored.gateway)


@pytest.mark.parametrize("step", HANDOFF_STEPS[1:])
def test_replacement_during_a_handoff(cluster, step):
    """The cold nodes may be paused, so the product has only hot images."""
    gateway = cluster.gateway
    declare_attributes(gateway)
    position = fill_tiers(cluster, [], make_images(range(3), product_id=0, attributes=OLD_VALUES))
    before = get_uploads(gateway, 0)
    with hold_handoff(cluster, position, step):
        last_position = keep_images(gateway, 0, make_images([0, 1]), attributes={"price": 2})
    gateway.wait_for_watermark(position)
    assert get_uploads(gateway, 0, last_position) == {0: before[0], 1: before[1]}
    image = get_image(gateway, 0, last_position)
    assert (image["tier"], image["attributes"]) == ("cold", {"price": 2})


@pytest.mark.parametrize("options", [[], ["--as-uploads"], ["--append"]])
def test_later_import_changes_no_kept_image(cluster, tmp_path, options):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    gateway.upload_images(make_images([0, 1], product_id=0))
    before = get_uploads(gateway, 0, keep_images(gateway, 0, make_images([0])))
    rows = [*make_images([0, 2], product_id=0), make_image(3)]
    cluster.run_cli("import", "--jsonl", write_json_lines(tmp_path / "rows.jsonl", rows), *options)
    position = gateway.get_status()["commit_position"]
    assert get_uploads(gateway, 0, position) == before
    assert sum(gateway.count_images(position)) == 2


@pytest.mark.parametrize("option", ["--as-uploads", "--append"])
def test_repeated_import_spares_the_imported_images_that_were_kept(cluster, tmp_path, option):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    rows = make_images([0, 1], product_id=0)
    cluster.run_cli("import", "--jsonl", write_json_lines(tmp_path / "first.jsonl", rows))
    before = get_uploads(gateway, 0, gateway.get_status()["commit_position"])
    keep_images(gateway, 0, make_images([0]))
    path = write_json_lines(tmp_path / "second.jsonl", [*rows, make_image(3)])
    cluster.run_cli("import", option, "--jsonl", path)
    assert get_uploads(gateway, 0, gateway.get_status()["commit_position"]) == {0: before[0]}


def test_erasure_of_a_kept_image_spares_the_others_and_their_attributes(cluster):
    gateway = cluster.gateway
    fill_products(cluster, [10])
    images = make_images([10, 13, 14])
    before = get_uploads(gateway, 10, keep_images(gateway, 10, images, attributes={"price": 990}))
    reply = gateway.call_endpoint("POST", "/v1/admin/erasures", {"image_ids": [14]})
    wait_until_done(gateway, reply["id"])
    assert not scan_files([cluster.directory], {"erased": encode_vector(make_vector(14))})
    restart_search_nodes(cluster, erase_disk=True)
    for image_id in (10, 13):
        assert get_image(gateway, image_id)["attributes"] == {"price": 990}
    position = keep_images(gateway, 10, images)
    after = get_uploads(gateway, 10, position)
    assert (after[10], after[13], after[14][1]) == (before[10], before[13], position - 2)
