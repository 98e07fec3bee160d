"""keep_unchanged, and vectors that differ in their float16 form but not in their 12-bit code."""

import numpy as np
import pytest

from tests.harness.images import make_image, make_images, make_vector
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import fill_tiers
from tests.integration.test_import_files import write_json_lines
from tests.integration.test_keep_unchanged import get_uploads, keep_images
from tests.integration.test_log_expiry import start_expiring_cluster, wait_for_expiry

IMAGE_IDS = (1, 2)


def make_precise_image(image_id, is_changed=False):
    vector = np.array([0, *make_vector(image_id)[1:]])
    vector = (vector / np.linalg.norm(vector)).astype(np.float16)
    vector[0] = np.finfo(np.float16).smallest_subnormal if is_changed else 0
    return make_image(image_id, product_id=1, vector=vector.tolist())


OLD_IMAGES = [make_precise_image(image_id) for image_id in IMAGE_IDS]
NEW_IMAGES = [OLD_IMAGES[0], make_precise_image(2, is_changed=True)]


def list_uploaded_ids(gateway, images):
    """Replace product 1, and return the IDs of the images that were not kept."""
    before = get_uploads(gateway, 1)
    after = get_uploads(gateway, 1, keep_images(gateway, 1, images))
    return [image_id for image_id in IMAGE_IDS if after[image_id] != before[image_id]]


def import_hot_images(cluster, directory, other_count=0):
    rows = [
        *make_images(range(10, 10 + other_count), uploaded_at="2020-01-01T00:00:00Z"),
        *(image | {"uploaded_at": "2020-01-02T00:00:00Z"} for image in OLD_IMAGES),
    ]
    path = write_json_lines(directory / "rows.jsonl", rows)
    cluster.run_cli("import", "--jsonl", path, "--merchant-mode=public")
    position = int(cluster.gateway.get_status()["commit_position"])
    assert cluster.gateway.count_images(position) == (len(rows), 0)


IMPORT_SETTINGS = {"handoff.age_days": 100_000}


@pytest.mark.parametrize("tier", ["cold", "hot"])
def test_smallest_change_replaces_the_vector(cluster, tmp_path, tier):
    fill_tiers(cluster, *((OLD_IMAGES, []) if tier == "cold" else ([], OLD_IMAGES)))
    assert list_uploaded_ids(cluster.gateway, NEW_IMAGES) == [2]

    cluster.run_cli("export", "--output", tmp_path / "export")
    exported = np.concatenate([np.load(path) for path in tmp_path.glob("export/*.npy")])
    assert sorted(exported.tolist()) == sorted(image["vector"] for image in NEW_IMAGES)


def test_imported_image_is_compared_with_its_row_file(start_cluster, tmp_path):
    cluster = start_cluster(IMPORT_SETTINGS | {"builder-0:node.memory_mb": 256})
    import_hot_images(cluster, tmp_path, other_count=12_000)
    (index_path,) = (cluster.directory / "store").glob("builds/*.hot")
    assert index_path.with_name(f"{index_path.stem}-000001.rows").exists()
    # The index then lacks the first rows of the files.
    first_position = get_uploads(cluster.gateway, 10)[10][1]
    cluster.gateway.run_handoff(first_position + 100)
    cluster.restart_nodes("hot-0", "hot-1")
    assert list_uploaded_ids(cluster.gateway, NEW_IMAGES) == [2]


def test_comparison_reads_snapshots_and_deltas_of_an_expiring_log(start_cluster):
    cluster = start_expiring_cluster(start_cluster, **{"hot.delta_positions": 100})
    gateway = cluster.gateway
    position = fill_tiers(cluster, [], OLD_IMAGES)
    gateway.load_images(make_images(range(10, 600)))
    gateway.run_rebuild()
    wait_for_expiry(cluster, position)
    assert list_uploaded_ids(gateway, NEW_IMAGES) == [2]
    gateway.load_images(make_images(range(10, 300)))
    assert list_uploaded_ids(gateway, NEW_IMAGES) == []
    assert list_uploaded_ids(gateway, OLD_IMAGES) == [2]


def test_store_outage_stops_only_the_comparison_of_imported_images(minio, start_cluster, tmp_path):
    cluster = start_cluster(IMPORT_SETTINGS | minio.get_settings(), ServedCluster)
    gateway = cluster.gateway
    import_hot_images(cluster, tmp_path)
    uploads = make_images([3], product_id=3)
    position = gateway.upload_images(uploads)
    gateway.run_rebuild()
    before = get_uploads(gateway, 3, position)
    minio.kill_server()
    assert get_uploads(gateway, 3, keep_images(gateway, 3, uploads)) == before
    items = [{name: image[name] for name in ("image_id", "vector")} for image in NEW_IMAGES]
    body = {"merchant_id": 1, "images": items, "keep_unchanged": True}
    assert gateway.send_request("PUT", "/v1/products/1/images", body).status == 503
    minio.start_server()
    assert list_uploaded_ids(gateway, NEW_IMAGES) == [2]


def test_image_whose_only_exact_vector_is_damaged_is_uploaded_again(start_cluster, tmp_path):
    cluster = start_cluster(IMPORT_SETTINGS)
    import_hot_images(cluster, tmp_path)
    (index_path,) = (cluster.directory / "store").glob("builds/*.hot")
    path = index_path.with_name(f"{index_path.stem}-000000.rows")
    path.write_bytes(path.read_bytes()[:-64] + bytes(64))
    assert list_uploaded_ids(cluster.gateway, OLD_IMAGES) == [2]
