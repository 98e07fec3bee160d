"""`kestrel export`, and the import of its output."""

import csv
import json
import re
import shutil
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from tests.harness.images import get_hit_ids, make_image, make_images, make_vector
from tests.harness.polling import wait_until
from tests.harness.processes import KESTREL_BINARY, REPOSITORY_ROOT, list_file_sizes, run_command
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers
from tests.integration.test_import_files import make_dated_image, write_json_lines

MAX_ID = 2**64 - 1
SAMPLE_DIRECTORY = REPOSITORY_ROOT / "tests/data/export_v1"
FIELDS = ("image_id", "product_id", "merchant_id", "category_id", "uploaded_at")


def read_images(*directories):
    """Return the exported rows by image ID, as (fields, vector bytes)."""
    images = {}
    for path in (path for directory in directories for path in directory.glob("*.npy")):
        with path.with_suffix(".csv").open() as file:
            for row, vector in zip(csv.DictReader(file), np.load(path), strict=True):
                assert int(row["image_id"]) not in images
                images[int(row["image_id"])] = ([row[name] for name in FIELDS], vector.tobytes())
    return images


def read_state(directory):
    names = ("visibility.jsonl", "delisted.jsonl")
    return [sorted((directory / name).read_text().splitlines()) for name in names]


def list_catalog(gateway, merchant_ids):
    """Return what the search nodes hold, as (fields, listed) by image ID."""
    position = gateway.get_status()["commit_position"]
    images = {}
    for merchant_id in merchant_ids:
        page = {"next_cursor": ""}
        while "next_cursor" in page:
            query = f"limit=1000&min_log_position={position}&cursor={page['next_cursor']}"
            path = f"/v1/merchants/{merchant_id}/images?{query}"
            page = wait_until(lambda path=path: gateway.call_endpoint("GET", path), "a page")
            for row in page["images"]:
                images[int(row["image_id"])] = ([str(row[name]) for name in FIELDS], row["listed"])
    return images


def test_export_imports_into_an_equal_catalog_without_showing_hidden_items(start_cluster, tmp_path):
    source = start_cluster({"partition.max_rows": 1000})
    gateway = source.gateway
    gateway.change_visibility([1, 2, 3, MAX_ID], mode="public")
    gateway.replace_product(6, make_images([7000]))
    dated_path = write_json_lines(tmp_path / "dated.jsonl", map(make_dated_image, range(2000)))
    source.run_cli("import", "--jsonl", dated_path)
    # Normalizing such a vector again changes its float16 form for some angles.
    sparse_images = [
        make_image(3000 + index, vector=[1, index / 500] + [0] * 62, category_id=65_535)
        for index in range(500)
    ]
    hidden_images = [make_image(4000, merchant_id=2), make_image(4001, merchant_id=3)]
    gateway.run_handoff(gateway.upload_images(sparse_images + hidden_images) - 200)
    gateway.upload_images([make_image(MAX_ID, merchant_id=MAX_ID), make_image(1, category_id=9)])
    gateway.delete_images([2, 3, 3001])
    gateway.replace_product(5, make_images([5000, 5001]))
    gateway.delist_products([8, 9, 10, MAX_ID, *range(10**6, 10**6 + 2500)])
    gateway.relist_products([10])
    gateway.change_visibility([2], mode="suspended")
    gateway.change_visibility([3], block_buyers=list(range(120_000)), exclude_regions=["fr"])
    gateway.change_visibility([4], approve_buyers=[MAX_ID])
    merchant_ids = [1, 2, 3, MAX_ID]
    catalog = list_catalog(gateway, merchant_ids)

    assert f"Exported {len(catalog)} images" in source.run_cli("export", "--output", tmp_path / "a")
    images = read_images(tmp_path / "a")
    assert {key: row[0] for key, row in images.items()} == {
        key: row[0] for key, row in catalog.items()
    }
    expected_vector = np.array(make_vector(5000)) / np.linalg.norm(make_vector(5000))
    assert np.frombuffer(images[5000][1], np.float16) == pytest.approx(expected_vector, abs=3e-4)

    target = start_cluster()
    with ThreadPoolExecutor() as executor:
        command = executor.submit(target.run_cli, "import", "--export", tmp_path / "a")
        while not command.done():
            for image in (*hidden_images, make_dated_image(8), make_dated_image(9)):
                answer = target.gateway.search_vector(image["vector"])
                assert image["image_id"] not in get_hit_ids(answer)
        command.result()
    assert list_catalog(target.gateway, merchant_ids) == catalog
    for merchant_id in (*merchant_ids, 4):
        path = f"/v1/merchants/{merchant_id}/visibility"
        assert target.gateway.call_endpoint("GET", path) == gateway.call_endpoint("GET", path)
    target.run_cli("export", "--output", tmp_path / "b")
    assert read_images(tmp_path / "b") == images
    assert read_state(tmp_path / "b") == read_state(tmp_path / "a")
    assert len(read_state(tmp_path / "a")[1]) == 2503


def test_later_shard_has_the_first_one_s_position_despite_builds(start_cluster, tmp_path):
    cluster = start_cluster({"controller.gc_delay_s": 1})
    gateway = cluster.gateway
    directories = [tmp_path / "shard-0", tmp_path / "shard-1"]
    fill_tiers(cluster, make_images(range(500)), make_images(range(500, 1000)))
    gateway.delist_products([1])
    cluster.run_cli("export", "--output", directories[1], "--shard", "1/2")
    with pytest.raises(RuntimeError, match="0 finished copies of shard 0/2"):
        run_command(KESTREL_BINARY, "import", "--dry-run", "--export", directories[1])

    gateway.relist_products([1])
    gateway.change_visibility([1], mode="suspended")
    gateway.run_handoff(gateway.delete_images(range(0, 1000, 2)))
    gateway.run_rebuild()
    builds_directory = cluster.directory / "store/builds"
    unpinned_paths = set(list_file_sizes(builds_directory))
    gateway.run_rebuild()
    wait_until(lambda: unpinned_paths - set(list_file_sizes(builds_directory)), "a collection")
    cluster.run_cli("export", "--output", directories[0], "--shard", "0/2")
    assert sorted(read_images(*directories)) == list(range(1000))
    rules, delisted = read_state(directories[0])
    assert (json.loads(rules[0])["mode"], delisted) == ("public", ['{"product_id":"1"}'])
    output = run_command(KESTREL_BINARY, "import", "--dry-run", "--export", *directories)
    assert "Read 1000 images" in output
    wait_until(lambda: not list(builds_directory.glob("*-export-*")), "the removal of the plan")

    cluster.run_cli("export", "--output", tmp_path / "next", "--shard", "1/2")
    with pytest.raises(RuntimeError, match="belong to different exports"):
        cluster.run_cli("import", "--export", directories[0], tmp_path / "next")


def test_concurrent_shards_agree_while_products_are_replaced(cluster, tmp_path):
    gateway = cluster.gateway
    fill_tiers(cluster, make_images(range(500)), [])
    last_image_ids = {gateway.replace_product(1000, make_images([1000, 1001])): 1001}
    with ThreadPoolExecutor() as executor:
        commands = [
            executor.submit(
                cluster.run_cli, "export", "--output", tmp_path / "out", "--shard", shard
            )
            for shard in ("0/3", "1/3", "2/3")
        ]
        while not all(command.done() for command in commands):
            image_id = 1000 + 2 * len(last_image_ids)
            images = make_images([image_id, image_id + 1])
            last_image_ids[gateway.replace_product(1000, images)] = image_id + 1
    (position,) = {int(command.result().split()[6]) for command in commands}
    last_id = last_image_ids[max(key for key in last_image_ids if key <= position)]
    assert sorted(read_images(tmp_path / "out")) == [*range(500), last_id - 1, last_id]
    with pytest.raises(RuntimeError, match="already holds shard"):
        cluster.run_cli("export", "--output", tmp_path / "out")


def test_failed_export_leaves_nothing_to_import_and_can_be_repeated(cluster, tmp_path):
    fill_tiers(cluster, make_images(range(500)), make_images(range(500, 600)))
    cluster.gateway.wait_for_builds()
    for path in (cluster.directory / "store/builds").glob("*.rows"):
        path.unlink()
    output = tmp_path / "out"
    with pytest.raises(RuntimeError, match=r"row file is missing.*/v1/admin/rebuild"):
        cluster.run_cli("export", "--output", output)
    assert {path.suffix for path in output.iterdir()} == {".tmp"}
    with pytest.raises(RuntimeError, match="holds no finished export"):
        run_command(KESTREL_BINARY, "import", "--dry-run", "--export", output)
    cluster.gateway.run_rebuild()
    cluster.run_cli("export", "--output", output)
    assert sorted(read_images(output)) == list(range(600))
    assert not list(output.glob("*.tmp"))


def test_catalog_without_images_keeps_its_rules_and_delistings(start_cluster, tmp_path):
    source, target = start_cluster(), start_cluster()
    source.gateway.change_visibility([1], mode="approved_only", approve_buyers=[7])
    source.gateway.delist_products([5])
    source.run_cli("export", "--output", tmp_path / "out")
    target.run_cli("import", "--export", tmp_path / "out")
    images = make_images([5, 6])
    position = target.gateway.upload_images(images)
    assert_absent(target.gateway, images[:1], position)
    assert_found(target.gateway, images[1:], position)


@pytest.mark.parametrize("options", [(), ("--keep-existing-rules",)])
def test_import_undoes_neither_a_mode_nor_a_relisting(cluster, options):
    """The sample has the images 1 to 3. Merchant 2 is suspended, and product 1 is delisted."""
    gateway = cluster.gateway
    gateway.change_visibility([2], mode="public")
    gateway.relist_products([1])
    cluster.run_cli("import", "--export", SAMPLE_DIRECTORY, *options)
    assert_found(gateway, make_images([1, 2, 3]), int(gateway.get_status()["commit_position"]))


def test_export_with_times_in_the_future_is_imported(cluster, tmp_path):
    """A cluster's log time stays ahead after a forward step of its clocks."""
    directory = shutil.copytree(SAMPLE_DIRECTORY, tmp_path / "export")
    for path in (*directory.glob("*.csv"), *directory.glob("*.json")):
        path.write_text(re.sub(r"20\d\d(-\d\d-\d\dT)", r"2099\1", path.read_text()))
    cluster.run_cli("import", "--export", directory)
    position = int(cluster.gateway.get_status()["commit_position"])
    assert cluster.gateway.count_images(position) == (3, 0)


@pytest.mark.parametrize(
    ("name", "text", "expected_message"),
    [
        ("delisted.jsonl", "", "delisted.jsonl has 0 bytes, but the export wrote 19"),
        ("images-000-00000.csv", "image_id,product_id,merchant_id\n1,1,1\n", "rows"),
        ("export-0-of-1.json", '{"format_version": 2}', "format_version: is 2, expected 1"),
    ],
)
def test_damaged_export_is_refused(tmp_path, name, text, expected_message):
    directory = shutil.copytree(SAMPLE_DIRECTORY, tmp_path / "export")
    (directory / name).write_text(text)
    with pytest.raises(RuntimeError, match=f"kestrel: .*{expected_message}"):
        run_command(KESTREL_BINARY, "import", "--dry-run", "--export", directory)


@pytest.mark.parametrize(
    ("option", "line", "expected_message"),
    [
        ("--visibility", '{"merchant_id": 9, "blocked": [1]}', "row 2: blocked: unknown field"),
        ("--visibility", '{"merchant_id": 1, "mode": "suspended"}', "merchant 1 has another mode"),
        ("--delisted", '{"product_id": 1.5}', "row 2: product_id: "),
        ("--versions", '{"type": "photos", "id": 1, "version": 1}', "row 2: type: "),
    ],
)
def test_invalid_state_file_is_refused(tmp_path, option, line, expected_message):
    (tmp_path / "state.jsonl").write_text(f"\n{line}\n")
    options = ("--export", SAMPLE_DIRECTORY, option, tmp_path / "state.jsonl")
    with pytest.raises(RuntimeError, match=expected_message):
        run_command(KESTREL_BINARY, "import", "--dry-run", *options)
