"""Product attributes through builds, restarts, backups and imports, against brute force."""

import csv
import json
import random
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import numpy as np
import pytest

from tests.harness.images import make_image, make_vector
from tests.harness.polling import wait_until
from tests.harness.processes import KESTREL_BINARY
from tests.integration.test_backup import prepare_restored_cluster
from tests.integration.test_import_files import NOW, check_files, write_json_lines

TYPES = {"price": "integer", "in_stock": "boolean", "colors": "tags"}
TAGS = ['quote"', "back\\", "a,b;\n", "é", *(f"tag{index}" for index in range(36))]
PHOTO_COUNT = 4
FILTERS = [
    ({}, lambda values: True),
    ({"in_stock": {"eq": True}}, lambda values: values.get("in_stock") is True),
    ({"price": {"gte": -20, "lt": 30}}, lambda values: -20 <= values.get("price", 99) < 30),
    ({"price": {"lte": -97}}, lambda values: values.get("price", 0) <= -97),
    (
        {"colors": {"none": TAGS[:20]}},
        lambda values: not {*values.get("colors", [])} & {*TAGS[:20]},
    ),
    (
        {"colors": {"any": [TAGS[0], TAGS[-1]]}, "in_stock": {"eq": False}},
        lambda values: (
            values.get("in_stock") is False
            and bool({*values.get("colors", [])} & {TAGS[0], TAGS[-1]})
        ),
    ),
]


class Catalog:
    """Makes random writes, and knows the values that each image must have."""

    def __init__(self):
        self.random = random.Random(1)
        self.images = {}

    def draw_values(self):
        values = {
            "price": self.random.randrange(-100, 900),
            "in_stock": self.random.random() < 0.5,
            "colors": sorted(self.random.sample(TAGS, self.random.randint(1, 3))),
        }
        return {name: value for name, value in values.items() if self.random.random() < 0.9}

    def add_images(self, product_ids, has_values=True):
        """The last photo of every fifth product has values of its own."""
        images = []
        for product_id in product_ids:
            values = self.draw_values()
            for photo in range(PHOTO_COUNT):
                image_id = PHOTO_COUNT * product_id + photo
                if image_id % (5 * PHOTO_COUNT) == PHOTO_COUNT - 1:
                    values = self.draw_values()
                vector = make_vector(image_id, make_vector(-1 - product_id), spread=0.2)
                image = make_image(image_id, product_id=product_id, vector=vector)
                images.append(image | {"attributes": values} if has_values else image)
        self.images |= {image["image_id"]: {"attributes": {}} | image for image in images}
        return images

    def change_products(self, gateway, product_ids):
        changes = []
        for product_id in product_ids:
            values = self.draw_values()
            unset_names = [name for name in TYPES if name not in values]
            values.pop(self.random.choice(list(TYPES)), None)
            changes.append({"product_id": product_id, "set": values, "unset": unset_names})
            for image_id in range(PHOTO_COUNT * product_id, PHOTO_COUNT * (product_id + 1)):
                if image := self.images.get(image_id):
                    merged = image["attributes"] | values
                    image["attributes"] = {k: v for k, v in merged.items() if k not in unset_names}
        return gateway.write_items("/v1/products/attributes", "changes", changes)

    def change_random_products(self, gateway):
        """Some products change twice in one write."""
        end = max(self.images) // PHOTO_COUNT + 10
        return self.change_products(gateway, self.random.choices(range(end), k=200))

    def check_answers(self, gateway):
        position = gateway.get_status()["commit_position"]
        images = list(self.images.values())
        vectors = np.array([image["vector"] for image in images])
        vectors /= np.linalg.norm(vectors, axis=1, keepdims=True)
        for conditions, matches in FILTERS:
            found_count = expected_count = 0
            for target in self.random.sample(images, 5):
                ranking = (images[index] for index in np.argsort(-vectors @ target["vector"]))
                best_ids = {}
                for image in ranking:
                    if len(best_ids) < 20 and matches(image["attributes"]):
                        best_ids.setdefault(image["product_id"], image["image_id"])
                hits = gateway.search_until_complete(
                    target["vector"], filter=conditions, limit=20, min_log_position=position
                )["hits"]
                assert len(hits) == len(best_ids), conditions
                for hit in hits:
                    assert hit["attributes"] == self.images[int(hit["image_id"])]["attributes"]
                    assert matches(hit["attributes"]), conditions
                expected_count += len(best_ids)
                found_count += sum(int(hit["product_id"]) in best_ids for hit in hits)
            assert found_count >= 0.9 * expected_count, conditions
        for image in self.random.sample(images, 30):
            path = f"/v1/images/{image['image_id']}?min_log_position={position}"
            reply = wait_until(lambda path=path: gateway.call_endpoint("GET", path), "a lookup")
            assert reply["attributes"] == image["attributes"]

    def check_export(self, cluster, directory):
        cluster.run_cli("export", "--output", directory)
        exported = {}
        for path in directory.glob("*.csv"):
            with path.open(newline="", encoding="utf-8") as file:
                for row in csv.DictReader(file):
                    values = {name: json.loads(row[name]) for name in TYPES if row[name]}
                    exported[int(row["image_id"])] = values
        assert exported == {key: image["attributes"] for key, image in self.images.items()}


def declare_attributes(gateway):
    gateway.change_visibility([1], mode="public")
    for name, type_name in TYPES.items():
        gateway.declare_attribute(name, type_name)


def restart_search_nodes(cluster, erase_disk=False):
    names = cluster.get_node_names("hot") + cluster.get_node_names("cold")
    cluster.restart_nodes(*names, erase_disk=erase_disk)
    cluster.wait_until_ready()


def read_logs(cluster, role):
    return "".join(cluster.get_log_path(name).read_text() for name in cluster.get_node_names(role))


def test_values_survive_handoffs_splits_rebuilds_and_restarts(start_cluster, tmp_path):
    settings = {"partition.max_rows": 1500, "hot.delta_positions": 100}
    cluster = start_cluster(settings | {"cold.checkpoint_positions": 20})
    gateway, catalog = cluster.gateway, Catalog()
    gateway.change_visibility([1], mode="public")
    # Both tiers have built images before the first declaration.
    gateway.run_handoff(gateway.upload_images(catalog.add_images(range(300), False)) - 402)
    gateway.run_rebuild()
    declare_attributes(gateway)
    catalog.change_random_products(gateway)
    catalog.check_answers(gateway)

    for first_id in (300, 290, 350):
        gateway.upload_images(catalog.add_images(range(first_id, first_id + 40)))
        catalog.change_random_products(gateway)
    catalog.check_answers(gateway)
    store = cluster.directory / "store/builds"
    wait_until(lambda: any(path.read_bytes()[16] == 3 for path in store.glob("*.masks")), "a file")
    restart_search_nodes(cluster, erase_disk=True)
    assert "restored deltas" in read_logs(cluster, "hot")
    catalog.check_answers(gateway)
    catalog.check_export(cluster, tmp_path / "first")

    gateway.run_rebuild()
    assert "merged deltas" in read_logs(cluster, "builder")
    position = gateway.upload_images(catalog.add_images(range(400, 900)))
    catalog.change_random_products(gateway)
    wait_until(lambda: gateway.get_status()["partitions"]["hot"] > 1, "a hot split")
    catalog.check_answers(gateway)

    gateway.request_handoff(position - 402)
    while int(gateway.get_status()["watermark"]) < position - 402:
        catalog.change_random_products(gateway)
        catalog.check_answers(gateway)
    wait_until(lambda: gateway.get_status()["partitions"]["cold"] > 1, "a cold split")
    catalog.change_random_products(gateway)
    restart_search_nodes(cluster)
    catalog.check_answers(gateway)
    gateway.run_rebuild()
    catalog.check_answers(gateway)
    catalog.check_export(cluster, tmp_path / "second")


def test_hits_have_the_values_of_their_read_position(cluster):
    gateway, catalog = cluster.gateway, Catalog()
    declare_attributes(gateway)
    gateway.run_handoff(gateway.upload_images(catalog.add_images(range(40))) - 80)
    prices = {gateway.change_attributes("product", range(40), set={"price": 0}): 0}
    first_position = min(prices)

    def change_prices():
        for price in range(1, 300):
            prices[gateway.change_attributes("product", range(40), set={"price": price})] = price

    answers = []
    with ThreadPoolExecutor() as executor:
        writer = executor.submit(change_prices)
        while not writer.done():
            answers.append(
                gateway.search_until_complete(
                    make_vector(0),
                    filter={"price": {"in": list(range(0, 300, 2))}},
                    limit=40,
                    min_log_position=first_position,
                )
            )
        writer.result()
    for answer in answers:
        price = prices[
            max(key for key in prices if key <= int(answer["coverage"]["as_of_position"]))
        ]
        expected_prices = [] if price % 2 else [price] * 40
        assert [hit["attributes"]["price"] for hit in answer["hits"]] == expected_prices


def test_values_survive_a_restore_and_an_export(start_cluster, tmp_path):
    source, catalog = start_cluster(), Catalog()
    declare_attributes(source.gateway)
    position = source.gateway.upload_images(catalog.add_images(range(400)))
    source.gateway.run_handoff(position - 800)
    catalog.change_random_products(source.gateway)
    source.run_cli("backup", "--output", tmp_path / "backup")
    catalog.check_export(source, tmp_path / "export")
    source.stop_cluster()
    with prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup") as restored:
        catalog.check_answers(restored.gateway)
        restored.gateway.run_rebuild()
        catalog.check_answers(restored.gateway)

    # The target numbers attributes and tags differently.
    target = start_cluster()
    target.gateway.declare_attribute("colors", "tags")
    target.gateway.change_attributes("product", [10**6], set={"colors": ["other", TAGS[-1]]})
    target.run_cli("import", "--export", tmp_path / "export")
    catalog.check_answers(target.gateway)
    catalog.check_export(target, tmp_path / "again")


def make_rows(images):
    """Products with odd IDs are old enough for the cold tier."""
    rows = []
    for image in images:
        age = timedelta(days=400 if image["product_id"] % 2 else 1)
        fields = {name: value for name, value in image.items() if name != "attributes"}
        rows.append(fields | image["attributes"] | {"uploaded_at": (NOW - age).isoformat()})
    return rows


def write_table(directory, rows):
    """Write the values as pandas does: a column with missing integers holds floats."""
    directory.mkdir()
    with (directory / "rows.csv").open("w", newline="", encoding="utf-8") as file:
        writer = csv.writer(file)
        names = ["image_id", "product_id", "merchant_id", "uploaded_at"]
        writer.writerow([*names, "Price", "In Stock", "colors"])
        for row in rows:
            price = float(row["price"]) if "price" in row else ""
            cells = [price, row.get("in_stock", ""), json.dumps(row.get("colors", []))]
            writer.writerow([row[name] for name in names] + cells)
    np.save(directory / "rows.npy", np.array([row["vector"] for row in rows]))
    return ["--csv", directory / "rows.csv", "--vectors", directory / "rows.npy"]


def test_import_reads_every_format_and_yields_to_changes(start_cluster, tmp_path):
    cluster, catalog = start_cluster(), Catalog()
    gateway = cluster.gateway
    declare_attributes(gateway)
    rows = make_rows(catalog.add_images(range(600)))
    options = ["--jsonl", write_json_lines(tmp_path / "first.jsonl", rows[:800])]
    for in_stock in (True, False, None):
        part = [row | {"in_stock": None} for row in rows[800:] if row.get("in_stock") is in_stock]
        directory = tmp_path / f"in_stock={'NULL' if in_stock is None else in_stock}"
        directory.mkdir()
        options.append(write_json_lines(directory / "part.jsonl", part))
    gateway.change_attributes("product", [10**6], set={"colors": [TAGS[5]]})
    catalog.change_products(gateway, range(10))
    with ThreadPoolExecutor() as executor:
        shards = [
            executor.submit(cluster.run_cli, "import", *options, "--shard", f"{index}/2")
            for index in range(2)
        ]
        catalog.change_products(gateway, range(10, 20))
        for shard in shards:
            shard.result()
    assert gateway.count_images() == (1200, 1200)
    catalog.check_answers(gateway)

    rows = make_rows(catalog.add_images(range(600, 700)))
    options = write_table(tmp_path / "table", rows)
    declarations = [word for item in TYPES.items() for word in ("--attribute", *item)]
    same_path = write_json_lines(tmp_path / "same.jsonl", reversed(rows))
    assert check_files(*declarations, *options) == check_files(*declarations, "--jsonl", same_path)
    catalog.change_products(gateway, range(590, 610))
    cluster.run_cli("import", "--as-uploads", *options)
    catalog.check_export(cluster, tmp_path / "first")

    # The import's rows are lost, so a rebuild takes their values from the attribute files.
    gateway.run_handoff(int(gateway.get_status()["commit_position"]))
    gateway.run_rebuild()
    catalog.change_random_products(gateway)
    for path in (cluster.directory / "store/builds").glob("*.rows"):
        path.write_bytes(b"corrupt")
    gateway.run_rebuild()
    assert "recovering rows from the index file" in read_logs(cluster, "builder")
    catalog.check_export(cluster, tmp_path / "second")


def test_whole_number_may_have_an_exponent(tmp_path):
    def check_prices(*prices):
        rows = [make_image(index, price=price) for index, price in enumerate(prices)]
        path = write_json_lines(tmp_path / "rows.jsonl", rows)
        return check_files("--attribute", "price", "integer", "--jsonl", path)

    assert check_prices("1e+05", "-1.2345678E7") == check_prices(100_000, -12_345_678)


def test_corrupt_attribute_file_is_rebuilt(cluster):
    gateway, catalog = cluster.gateway, Catalog()
    declare_attributes(gateway)
    gateway.run_handoff(gateway.upload_images(catalog.add_images(range(200))) - 400)
    gateway.run_rebuild()
    paths = list((cluster.directory / "store/builds").glob("*.attributes"))
    assert {path.suffixes[-2] for path in paths} == {".hot", ".cold"}
    for path in paths:
        path.write_bytes(bytes(path.stat().st_size))
    restart_search_nodes(cluster, erase_disk=True)
    catalog.check_answers(gateway)


@pytest.mark.parametrize(
    ("values", "expected_message"),
    [
        ([{"price": 9.5}], 'row 1: price: "9.5" is not an integer'),
        ([{}, {"price": 2**31}], 'row 2: price: "2147483648" is not an integer'),
        ([{"price": "1.55e1"}], 'row 1: price: "1.55e1" is not an integer'),
        ([{"price": "3e9"}], 'row 1: price: "3e9" is not an integer'),
        ([{"in_stock": "yes"}], 'row 1: in_stock: "yes" is not true or false'),
        ([{"colors": "red"}], 'row 1: colors: "red" is not a JSON array of strings'),
        ([{"colors": [1]}], 'row 1: colors: "[1]" is not a JSON array of strings'),
        ([{"colors": ["x" * 33]}], 'row 1: colors: tag "xxx'),
        ([{"colors": [f"t{index}"]} for index in range(257)], 'row 257: colors: tag "t256"'),
        ([{"colors": ["red"], "weight": 1}], 'unknown field "weight"'),
    ],
)
def test_invalid_value_names_its_row_and_imports_nothing(
    module_cluster, tmp_path, values, expected_message
):
    declare_attributes(module_cluster.gateway)
    images = [make_image(index, **fields) for index, fields in enumerate(values)]
    command = [KESTREL_BINARY, "import", "--config", module_cluster.config_path, "--jsonl"]
    path = write_json_lines(tmp_path / "rows.jsonl", images)
    result = subprocess.run([*command, path], capture_output=True, text=True, check=False)
    assert result.returncode != 0
    assert expected_message in result.stderr
    assert module_cluster.gateway.count_images() == (0, 0)
