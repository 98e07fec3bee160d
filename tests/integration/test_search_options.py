"""Categories and the merchant cap, against a full scan, over several partitions of both tiers."""

import random
from collections import Counter

import pytest

from tests.harness.images import compute_cosine, get_hit_ids, make_image, make_vector
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until
from tests.integration.scenarios import fill_tiers, wait_for_freshness_bound

CATEGORY_IDS = [0, 1, 2, 65_535]


def make_catalog():
    """Merchant 0 has half of the products. One product in five has several merchants."""
    generator = random.Random(1)
    images = []
    for product_id in range(400):
        owner_id = generator.choice([0, generator.randrange(1, 30)])
        for _ in range(3):
            image_id = len(images)
            image = make_image(
                image_id,
                product_id=product_id,
                merchant_id=owner_id if product_id % 5 else generator.randrange(4),
                category_id=generator.choices(CATEGORY_IDS, [20, 10, 5, 1])[0],
                vector=make_vector(1000 + image_id, center=make_vector(product_id), spread=0.5),
            )
            images.append(image)
    generator.shuffle(images)
    return images


IMAGES = make_catalog()
IMAGES_BY_ID = {image["image_id"]: image for image in IMAGES}


@pytest.fixture(scope="module")
def gateway(tmp_path_factory):
    directory = tmp_path_factory.mktemp("options") / "cluster"
    with LocalCluster(directory, {"partition.max_rows": 200}) as cluster:
        fill_tiers(cluster, IMAGES[:600], IMAGES[600:])
        wait_until(lambda: min(cluster.gateway.get_status()["partitions"].values()) > 2, "splits")
        cluster.gateway.wait_for_builds()
        wait_for_freshness_bound()
        yield cluster.gateway


pytestmark = pytest.mark.xdist_group("search_options")


def scan_catalog(vector, fields):
    """Return the expected image IDs."""
    scored = sorted(
        (-compute_cosine(vector, image["vector"]), image["image_id"])
        for image in IMAGES
        if image["category_id"] in fields.get("category_ids", CATEGORY_IDS)
        and image["merchant_id"] in fields.get("merchant_ids", [image["merchant_id"]])
    )
    counts, groups, image_ids = Counter(), set(), []
    for _, image_id in scored:
        image = IMAGES_BY_ID[image_id]
        group = image_id if fields.get("group_by") == "none" else image["product_id"]
        if group not in groups and counts[image["merchant_id"]] < fields.get(
            "max_per_merchant", 100
        ):
            groups.add(group)
            counts[image["merchant_id"]] += 1
            image_ids.append(image_id)
    return image_ids[: fields.get("limit", 10)]


@pytest.mark.parametrize(
    "fields",
    [
        {"category_ids": []},
        {"category_ids": [0]},
        {"category_ids": [65_535, 2, 2]},
        {"category_ids": [3]},
        {"category_ids": [], "merchant_ids": [0]},
        {"max_per_merchant": 1},
        {"max_per_merchant": 3},
        {"max_per_merchant": 2, "limit": 100},
        {"max_per_merchant": 2, "group_by": "none"},
        {"max_per_merchant": 2, "merchant_ids": [0, 1, 2]},
        {"max_per_merchant": 1, "category_ids": [1]},
    ],
    ids=str,
)
def test_results_match_a_full_scan(gateway, fields):
    found_count = expected_count = 0
    for image in IMAGES[::60]:
        answer = gateway.search_until_complete(image["vector"], timeout_ms=5000, **fields)
        hits = [IMAGES_BY_ID[image_id] for image_id in get_hit_ids(answer)]
        expected_ids = scan_catalog(image["vector"], fields)
        assert len(hits) == len(expected_ids)
        assert [hit["category_id"] for hit in answer["hits"]] == [
            hit["category_id"] for hit in hits
        ]
        assert {hit["category_id"] for hit in hits} <= set(fields.get("category_ids", CATEGORY_IDS))
        merchant_counts = Counter(hit["merchant_id"] for hit in hits)
        assert max(merchant_counts.values(), default=0) <= fields.get("max_per_merchant", 100)
        if fields.get("group_by") != "none":
            assert len({hit["product_id"] for hit in hits}) == len(hits)
        found_count += len(set(get_hit_ids(answer)) & set(expected_ids))
        expected_count += len(expected_ids)
    assert found_count >= 0.96 * expected_count


@pytest.mark.parametrize("fields", [{}, {"group_by": "none"}, {"max_per_merchant": 1}], ids=str)
def test_source_product_is_excluded(gateway, fields):
    def find_product_ids(image, **options):
        body = {"image_id": image["image_id"], "buyer": {"id": 1}, "timeout_ms": 5000}
        answer = gateway.call_endpoint("POST", "/v1/search", body | fields | options)
        return [int(hit["product_id"]) for hit in answer["hits"]]

    for image in IMAGES[::100]:
        source_id = image["product_id"]
        other_ids = [product_id for product_id in range(0, 2000, 2) if product_id != source_id][
            :999
        ]
        assert find_product_ids(image, exclude_source_product=False)[0] == source_id
        for excluded_ids in ([], [*other_ids, 5000]):
            product_ids = find_product_ids(
                image, exclude_source_product=True, exclude_product_ids=excluded_ids
            )
            assert len(product_ids) == 10
            assert not set(product_ids) & {source_id, *excluded_ids}


def test_excluding_the_source_product_requires_an_image_id(gateway):
    body = {"vector": make_vector(1), "buyer": {"id": 1}, "exclude_source_product": True}
    assert gateway.send_request("POST", "/v1/search", body).error == (400, "invalid_argument")


def test_catalog_reads_return_the_category(gateway):
    for image in IMAGES[::20]:
        record = gateway.call_endpoint("GET", f"/v1/images/{image['image_id']}")
        assert record["category_id"] == image["category_id"]
    records = gateway.call_endpoint("GET", "/v1/merchants/0/images?limit=1000")["images"]
    assert {int(record["image_id"]): record["category_id"] for record in records} == {
        image["image_id"]: image["category_id"] for image in IMAGES if image["merchant_id"] == 0
    }
