"""`kestrel import` of files written by NumPy and by Python's csv and json modules."""

import csv
import gzip
import json
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, datetime, timedelta

import numpy as np
import pytest

from tests.harness.images import make_image
from tests.harness.polling import wait_until
from tests.harness.processes import KESTREL_BINARY, run_command
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import assert_found
from tests.integration.test_membership import join_node

NOW = datetime.now(UTC).replace(microsecond=0)
COLUMNS = ["uploaded_at", "image_id", "product_id", "merchant_id"]


def make_dated_image(image_id):
    """Odd IDs are old enough for the cold tier. Components are exact in float16."""
    uploaded_at = NOW - timedelta(days=400 if image_id % 2 else 1, seconds=image_id)
    image = make_image(image_id, uploaded_at=uploaded_at.isoformat())
    return image | {"vector": np.float16(image["vector"]).tolist()}


IMAGES = [make_dated_image(image_id) for image_id in range(5000)]
VECTORS = np.array([image["vector"] for image in IMAGES])


def write_json_lines(path, images):
    path.write_text("".join(json.dumps(image) + "\n" for image in images))
    return path


def write_table(directory, vectors):
    """Write a .npy file and a CSV file as a European spreadsheet saves it. Return the options."""
    with (directory / "ids.csv").open("w", encoding="utf-8-sig", newline="") as file:
        writer = csv.writer(file, delimiter=";")
        writer.writerow([column.title() for column in COLUMNS] + ["Name"])
        for image in IMAGES:
            writer.writerow([image[column] for column in COLUMNS] + ['Größe 32";\nblau'])
        writer.writerow([""] * 5)
    np.save(directory / "vectors.npy", vectors)
    paths = ["--csv", directory / "ids.csv", "--vectors", directory / "vectors.npy"]
    return ["--ignore-field", "name", *paths]


def check_files(*options):
    return run_command(KESTREL_BINARY, "import", "--dry-run", *options)


def test_every_format_gives_the_same_fingerprint(tmp_path):
    json_path = write_json_lines(tmp_path / "images.jsonl", reversed(IMAGES))
    expected_output = check_files("--jsonl", json_path)
    assert "files:5000:" in expected_output
    json_path.write_bytes(gzip.compress(json_path.read_bytes(), 1))
    assert check_files("--jsonl", json_path) == expected_output
    for dtype in ("float16", "float32", "float64"):
        for order in "CF":
            options = write_table(tmp_path, VECTORS.astype(dtype, order))
            assert check_files(*options) == expected_output, (dtype, order)
    fbin_path = tmp_path / "vectors.fbin"
    fbin_path.write_bytes(np.uint32(VECTORS.shape).tobytes() + np.float32(VECTORS).tobytes())
    assert check_files(*options[:-1], fbin_path) == expected_output
    assert check_files(*write_table(tmp_path, VECTORS[::-1])) != expected_output


@pytest.mark.parametrize(
    ("vectors", "expected_message"),
    [
        (VECTORS[:, :63], "vectors.npy: .* dimension 63"),
        (VECTORS.ravel(), "vectors.npy: shape"),
        (VECTORS.astype("int32"), "vectors.npy: dtype"),
        (VECTORS[1:], "ids.csv: has 5000 data rows, but .* 4999 vectors"),
        (np.float16(VECTORS + np.inf), "ids.csv: row 2: vector: .*index 0 of .*vectors.npy"),
    ],
)
def test_invalid_matrix_is_rejected(tmp_path, vectors, expected_message):
    with pytest.raises(RuntimeError, match=expected_message):
        check_files(*write_table(tmp_path, vectors))


def test_truncated_files_are_rejected(tmp_path):
    options = write_table(tmp_path, VECTORS)
    options[-1].write_bytes(options[-1].read_bytes()[:-1])
    with pytest.raises(RuntimeError, match="header promises 5000 rows"):
        check_files(*options)
    path = write_json_lines(tmp_path / "images.jsonl.gz", IMAGES[:10])
    path.write_bytes(gzip.compress(path.read_bytes())[:-4])
    with pytest.raises(RuntimeError, match="unexpected end of file"):
        check_files("--jsonl", path)


def test_files_fill_both_tiers_and_an_invalid_file_commits_nothing(cluster, tmp_path):
    gateway = cluster.gateway
    new_images = [make_dated_image(image_id) for image_id in range(5000, 7000)]
    invalid_path = write_json_lines(
        tmp_path / "bad.jsonl", [*new_images, IMAGES[0] | {"product_id": -1}]
    )

    def import_invalid_file():
        with pytest.raises(RuntimeError, match=r"bad\.jsonl: row 2001: product_id"):
            cluster.run_cli("import", "--jsonl", invalid_path, "--merchant-mode", "public")

    def count_images():
        return gateway.count_images(gateway.delete_images([10**9]))

    import_invalid_file()
    assert count_images() == (0, 0)
    cluster.run_cli("import", *write_table(tmp_path, VECTORS), "--merchant-mode", "public")
    import_invalid_file()
    assert count_images() == (2500, 2500)
    assert_found(gateway, IMAGES[::251])
    actual_time = gateway.call_endpoint("GET", "/v1/images/7")["uploaded_at"]
    assert datetime.fromisoformat(actual_time) == datetime.fromisoformat(IMAGES[7]["uploaded_at"])

    new_path = write_json_lines(tmp_path / "new.jsonl", new_images)
    with pytest.raises(RuntimeError, match="--as-uploads"):
        cluster.run_cli("import", "--jsonl", new_path)
    assert count_images() == (2500, 2500)
    cluster.run_cli("import", "--jsonl", new_path, "--as-uploads")
    assert count_images() == (4500, 2500)


def test_merchants_without_a_mode_stop_the_import_and_later_deletes_hold(cluster, tmp_path):
    gateway = cluster.gateway
    paths = [write_json_lines(tmp_path / f"{i}.jsonl", IMAGES[i::2] + IMAGES[:9]) for i in (0, 1)]
    with pytest.raises(RuntimeError, match=r"no visibility mode.*--merchant-mode"):
        cluster.run_cli("import", "--jsonl", *paths)
    assert gateway.count_images(gateway.delete_images([3])) == (0, 0)

    def run_shard(index):
        cluster.run_cli("import", "--jsonl", *paths, "--merchant-mode=public", f"--shard={index}/2")

    with ThreadPoolExecutor() as executor:
        list(executor.map(run_shard, range(2)))
    assert gateway.count_images(gateway.delete_images([10**9])) == (2500, 2499)
    assert_found(gateway, IMAGES[::251])


def test_delete_after_an_attempt_that_could_not_open_its_file_holds(cluster, tmp_path):
    command = ("import", "--jsonl", tmp_path / "images.jsonl", "--merchant-mode=public")
    with pytest.raises(RuntimeError, match="No such file"):
        cluster.run_cli(*command)
    cluster.gateway.delete_images([3])
    write_json_lines(tmp_path / "images.jsonl", IMAGES[:10])
    cluster.run_cli(*command)
    assert cluster.gateway.count_images(cluster.gateway.delete_images([10**9])) == (5, 4)


def test_pipe_is_read_like_a_file(tmp_path):
    path = write_json_lines(tmp_path / "images.jsonl", IMAGES)
    command = [KESTREL_BINARY, "import", "--dry-run", "--jsonl", "/dev/stdin"]
    result = subprocess.run(command, input=path.read_text(), capture_output=True, text=True)
    assert result.stdout.strip() == check_files("--jsonl", path).strip()


def write_identical_images(tmp_path, images=IMAGES):
    images = [
        image
        | {
            "vector": IMAGES[0]["vector"],
            "uploaded_at": (NOW - timedelta(seconds=image["image_id"])).isoformat(),
        }
        for image in images
    ]
    return write_json_lines(tmp_path / "images.jsonl", images)


def test_import_that_starts_before_any_builder_fits_the_builder(start_cluster, tmp_path):
    cluster = start_cluster({"builder:node.memory_mb": 2})
    cluster.kill_nodes("builder-0")
    # A new log leader has no heartbeat of the builder.
    cluster.restart_nodes(*cluster.get_node_names("log"))
    cluster.wait_until_ready()
    arguments = ["import", "--jsonl", write_identical_images(tmp_path), "--merchant-mode=public"]
    with ThreadPoolExecutor() as executor:
        command = executor.submit(cluster.run_cli, *arguments, timeout_s=120)
        with pytest.raises(TimeoutError):
            command.result(timeout=3)
        cluster.start_nodes("builder-0")
        command.result()
    hot_count, cold_count = cluster.gateway.count_images()
    assert hot_count + cold_count == len(IMAGES)
    assert hot_count < 4700


def test_import_is_planned_after_a_log_election_while_the_builder_is_down(start_cluster, tmp_path):
    cluster = start_cluster({"builder:node.memory_mb": 2})

    def get_manifest():
        return json.loads(cluster.run_cli("status", "--json"))["manifest"]

    wait_until(lambda: "builder-0" in str(get_manifest().get("members")), "the builder's member")
    cluster.kill_nodes("builder-0")
    cluster.restart_nodes(*cluster.get_node_names("log"))
    cluster.wait_until_ready()
    arguments = ["import", "--jsonl", write_identical_images(tmp_path), "--merchant-mode=public"]
    with ThreadPoolExecutor() as executor:
        command = executor.submit(cluster.run_cli, *arguments, timeout_s=120)
        wait_until(lambda: "pending_import" in get_manifest(), "the import's plan")
        cluster.start_nodes("builder-0")
        command.result()
    hot_count, cold_count = cluster.gateway.count_images()
    assert hot_count + cold_count == len(IMAGES)
    assert hot_count < 4700


def test_import_waits_for_the_first_builder(start_cluster, tmp_path):
    cluster = start_cluster({"builder:node.memory_mb": 2}, ServedCluster, builder=0)
    arguments = ["import", "--jsonl", write_identical_images(tmp_path), "--merchant-mode=public"]
    output_path = tmp_path / "import.log"
    with output_path.open("w") as output:
        command = [cluster.binary, *arguments, "--config", cluster.config_path]
        process = subprocess.Popen(command, stderr=output)
    try:
        wait_until(lambda: "Waiting for a builder" in output_path.read_text(), "the import's wait")
        join_node(cluster, "builder-0", "builder", "add", "builder-0", "--role=builder")
        assert process.wait(120) == 0, output_path.read_text()
    finally:
        process.kill()
    assert cluster.gateway.count_images()[0] < 4700


@pytest.mark.parametrize("is_drained", [False, True])
def test_import_fits_the_builder_that_can_take_tasks(start_cluster, tmp_path, is_drained):
    cluster = start_cluster({"builder-0:node.memory_mb": 2}, builder=2)
    if is_drained:
        cluster.run_cli("node", "drain", "builder-1")
    else:
        cluster.kill_nodes("builder-1")
        wait_until(lambda: "builder-1" in str(cluster.gateway.get_status()["problems"]), "its exit")
    # With scratch files, builder-0 holds 7,864 rows.
    path = write_identical_images(tmp_path, [make_image(index) for index in range(9000)])
    cluster.run_cli("import", "--jsonl", path, "--merchant-mode=public", timeout_s=60)
    assert sum(cluster.gateway.count_images()) == 9000


def test_distinct_recent_images_stay_hot_with_a_small_builder(start_cluster):
    cluster = start_cluster({"builder:node.memory_mb": 2})
    wait_until(
        lambda: re.search(r"Partition limit: +\d{4} ", cluster.run_cli("status")),
        "the builder's limit",
    )
    cluster.run_cli("import", "--synthetic=0:24000", "--span-days=100", timeout_s=120)
    assert cluster.gateway.count_images() == (24000, 0)


@pytest.mark.parametrize("options", [(), ("--hot-partitions=8",)])
def test_similar_recent_images_stay_hot_with_a_small_builder(start_cluster, tmp_path, options):
    cluster = start_cluster({"builder:node.memory_mb": 2})
    generator = np.random.default_rng(1)
    vectors = generator.normal(size=(24000, 64))
    # The largest of 200 styles has 38% of the images, which is twice what the builder holds.
    vectors = vectors[np.minimum(generator.zipf(1.5, len(vectors)), 200)] + 0.2 * vectors
    images = [
        {"image_id": index, "product_id": index, "merchant_id": 1, "vector": vector}
        for index, vector in enumerate(vectors.round(4).tolist())
    ]
    path = write_json_lines(tmp_path / "images.jsonl", images)
    cluster.run_cli("import", "--jsonl", path, "--merchant-mode=public", *options, timeout_s=120)
    assert cluster.gateway.count_images() == (len(images), 0)
    assert_found(cluster.gateway, images[::500])


def test_more_identical_hot_vectors_than_a_builder_can_hold_are_imported(start_cluster, tmp_path):
    cluster = start_cluster({"builder:node.memory_mb": 2})
    path = write_identical_images(tmp_path)
    cluster.run_cli("import", "--jsonl", path, "--merchant-mode=public", timeout_s=120)
    hot_count, cold_count = cluster.gateway.count_images()
    assert hot_count + cold_count == len(IMAGES)
    assert 2200 < hot_count < 4700  # The build budget of 1.5 MB holds 4,766 rows.
