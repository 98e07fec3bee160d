"""A small cluster that a release has written, and what later code must find in it.

To store a release's cluster: python3 -m tests.upgrade.stored_cluster BINARY OUTPUT.tar.xz
The archive holds the cluster's private keys, which protect nothing else.
"""

import json
import shutil
import sys
import tarfile
import tempfile
import time
from collections.abc import Iterable
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.gateway import Gateway
from tests.harness.images import compute_cosine, get_hit_ids, make_image
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until
from tests.harness.transport import Json, Response

# Small limits, so that the archive, log snapshots, mask checkpoints, deltas and splits all occur.
SETTINGS = {
    "log.trim": True,
    "log.chunk_kb": 4,
    "partition.max_rows": 600,
    "cold.checkpoint_positions": 100,
    "controller.gc_delay_s": 1,
    "hot.delta_positions": 100,
}
DAY_MS = 86_400_000
MERCHANT_COUNT = 6
CATEGORY_COUNT = 5
PUBLIC, APPROVING, BLOCKING, EXCLUDING, SUSPENDED, DELETED = range(1, MERCHANT_COUNT + 1)
IMPORTED_IDS, HANDED_OFF_IDS, LATEST_IDS = range(1600), range(1600, 2000), range(2000, 2300)
DELETED_IDS = (range(0, 2000, 17), range(5, 2300, 19))  # Before and after the handoff.
DELETED_PRODUCT_IDS = range(7, 575, 29)
DELISTED_PRODUCT_IDS = range(3, 575, 13)
RELISTED_PRODUCT_IDS = DELISTED_PRODUCT_IDS[::3]
REPLACED_IDS = range(1, 2000, 23)
REPLACED_PRODUCT_IMAGE_IDS = range(2016, 2020)
KEYED_ID = 60_000
# Each buyer, and the merchants that it sees.
BUYERS: list[tuple[Json, set[int]]] = [
    ({"id": 7, "region": "DE"}, {PUBLIC, APPROVING, EXCLUDING}),
    ({"id": 8, "region": "fr"}, {PUBLIC, BLOCKING}),
]


def make_catalog_images(image_ids: Iterable[int], version: int = 0) -> list[Json]:
    return [
        make_image(index + version * 10_000, product_id=index // 4)
        | {"image_id": index, "merchant_id": 1 + index // 4 % MERCHANT_COUNT}
        | {"category_id": index // 4 % CATEGORY_COUNT}
        for index in image_ids
    ]


def get_expected_images() -> dict[int, Json]:
    images = make_catalog_images(range(LATEST_IDS.stop))
    images = [image for image in images if image["image_id"] not in DELETED_IDS[0]]
    return {
        image["image_id"]: image
        for image in images + make_catalog_images(REPLACED_IDS, version=1)
        if image["image_id"] not in DELETED_IDS[1]
        and image["product_id"] not in DELETED_PRODUCT_IDS
        and image["merchant_id"] != DELETED
    }


def is_listed(image: Json) -> bool:
    product_id = image["product_id"]
    return product_id not in DELISTED_PRODUCT_IDS or product_id in RELISTED_PRODUCT_IDS


def list_records(gateway: Gateway) -> dict[int, Json]:
    pages = [
        gateway.call_endpoint("GET", f"/v1/merchants/{merchant_id}/images?limit=1000")
        for merchant_id in range(1, MERCHANT_COUNT + 1)
    ]
    return {int(record["image_id"]): record for page in pages for record in page["images"]}


def send_keyed_write(gateway: Gateway, key: str, image_id: int) -> Response:
    body = {"image_ids": [image_id]}
    return gateway.send_request("POST", "/v1/images/delete", body, {"Idempotency-Key": key})


def write_catalog(cluster: Cluster) -> Json:
    """Return the values that only the cluster chose: keys, upload times and tiers."""
    gateway = cluster.gateway
    gateway.change_visibility(range(1, MERCHANT_COUNT + 1), mode="public")
    gateway.change_visibility([APPROVING], mode="approved_only", approve_buyers=[7])
    gateway.change_visibility([BLOCKING], block_buyers=[7])
    gateway.change_visibility([EXCLUDING], exclude_regions=["FR"])
    gateway.change_visibility([SUSPENDED], mode="suspended")
    import_path = cluster.directory.parent / "images.jsonl"
    first_time_ms = int(time.time() * 1000) - 400 * DAY_MS
    import_path.write_text(
        "".join(
            json.dumps(image | {"uploaded_at": first_time_ms + index * DAY_MS // 4}) + "\n"
            for index, image in enumerate(make_catalog_images(IMPORTED_IDS))
        )
    )
    cluster.run_cli("import", "--jsonl", import_path)
    handoff_position = int(gateway.get_status()["commit_position"]) - 300
    gateway.upload_images(make_catalog_images(HANDED_OFF_IDS))
    gateway.delete_images(DELETED_IDS[0])
    gateway.delist_products(DELISTED_PRODUCT_IDS)
    gateway.run_handoff(handoff_position)
    gateway.wait_for_builds()
    # The first key ends up in a snapshot of the log, and the second in an entry after it.
    key_positions = {"early": send_keyed_write(gateway, "early", KEYED_ID).body["log_position"]}
    for unknown_id in range(50_000, 55_000):  # The log is trimmed in blocks of many entries.
        gateway.delete_images([unknown_id])

    gateway.upload_images(make_catalog_images(REPLACED_IDS, version=1))
    gateway.upload_images(make_catalog_images(LATEST_IDS))
    # Replaces a product that has an extra image with the images that it is expected to have.
    product_images = make_catalog_images(REPLACED_PRODUCT_IMAGE_IDS)
    gateway.upload_images([product_images[0] | {"image_id": 70_000}])
    first_image = product_images[0]
    gateway.replace_product(first_image["product_id"], product_images, first_image["merchant_id"])
    gateway.delete_images(DELETED_IDS[1])
    gateway.write_items("/v1/products/delete", "product_ids", DELETED_PRODUCT_IDS)
    gateway.write_items("/v1/merchants/delete", "merchant_ids", [DELETED])
    gateway.relist_products(RELISTED_PRODUCT_IDS)
    keys = {
        name: gateway.call_endpoint("POST", "/v1/admin/keys", {"name": name, "scopes": ["search"]})
        for name in ("valid", "revoked")
    }
    gateway.call_endpoint("DELETE", "/v1/admin/keys/revoked")
    key_positions["late"] = send_keyed_write(gateway, "late", KEYED_ID).body["log_position"]
    return {
        "idempotency_keys": key_positions,
        "keys": {name: reply["key"] for name, reply in keys.items()},
        "records": list(list_records(gateway).values()),
    }


def assert_catalog(gateway: Gateway, recorded: Json, tier: str | None = None) -> None:
    """`recorded` is the result of write_catalog. `tier` overrides the recorded tiers."""
    expected_images = get_expected_images()
    has_categories = "category_id" in recorded["records"][0]
    assert sum(gateway.count_images()) == len(expected_images)
    records = list_records(gateway)
    assert records.keys() == expected_images.keys()
    for expected in recorded["records"]:
        expected = expected | {"tier": tier or expected["tier"]}
        assert expected.items() <= records[int(expected["image_id"])].items()

    for image_id, image in list(expected_images.items())[::3]:
        record = gateway.call_endpoint("GET", f"/v1/images/{image_id}")
        assert compute_cosine(record["vector"], image["vector"]) > 0.9999
        assert int(record["product_id"]) == image["product_id"]
        assert record["listed"] == is_listed(image)
        assert record["category_id"] == (image["category_id"] if has_categories else 0)
    for original in make_catalog_images(range(0, LATEST_IDS.stop, 3)):
        image = expected_images.get(original["image_id"], original)
        for buyer, merchant_ids in BUYERS:
            answer = gateway.search_until_complete(image["vector"], buyer=buyer)
            hit_ids = get_hit_ids(answer)
            is_visible = image["merchant_id"] in merchant_ids and is_listed(image)
            is_expected = is_visible and image["image_id"] in expected_images
            assert (hit_ids[0] == image["image_id"]) == is_expected, (image["image_id"], buyer)
            for hit in (expected_images[hit_id] for hit_id in hit_ids):
                assert hit["merchant_id"] in merchant_ids
                assert is_listed(hit)

    for category_id in range(CATEGORY_COUNT if has_categories else 0):
        answer = gateway.search_until_complete(
            make_image(0)["vector"], buyer=BUYERS[0][0], category_ids=[category_id]
        )
        category_ids = [expected_images[hit_id]["category_id"] for hit_id in get_hit_ids(answer)]
        assert category_ids == [category_id] * 10

    query = {"vector": make_image(0)["vector"], "buyer": BUYERS[0][0]}
    for name, expected_status in (("valid", 200), ("revoked", 401)):
        client = Gateway(gateway.url, recorded["keys"][name])
        assert client.send_request("POST", "/v1/search", query).status == expected_status


def assert_idempotency_keys(gateway: Gateway, recorded: Json) -> None:
    """A backup has none, and neither has the cluster of release 0.1.0."""
    for key, position in recorded.get("idempotency_keys", {}).items():
        assert send_keyed_write(gateway, key, KEYED_ID).body["log_position"] == position
        assert send_keyed_write(gateway, key, KEYED_ID + 1).status == 409


def store_cluster(binary: Path, output_path: Path) -> None:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        with LocalCluster(directory / "cluster", SETTINGS, binary=binary) as cluster:
            recorded = write_catalog(cluster)
            assert_catalog(cluster.gateway, recorded)
            first_segment = cluster.directory / f"nodes/log-0/replica/{1:020}.log"
            wait_until(lambda: not first_segment.exists(), "a trimmed log")
            assert_idempotency_keys(cluster.gateway, recorded)
            for pattern in ("store/**/*.delta", "nodes/cold-0/**/*.masks"):
                assert any(cluster.directory.glob(pattern)), pattern
            cluster.run_cli("backup", "--output", directory / "backup")
        shutil.rmtree(directory / "cluster/logs")
        (directory / "cluster/processes.json").unlink(missing_ok=True)
        (directory / "recorded.json").write_text(json.dumps(recorded))
        with tarfile.open(output_path, "w:xz") as archive:
            for member in ("cluster", "backup", "recorded.json"):
                archive.add(directory / member, member)


if __name__ == "__main__":
    store_cluster(Path(sys.argv[1]).resolve(), Path(sys.argv[2]))
