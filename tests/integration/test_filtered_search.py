"""Results stay full and accurate under restrictive filters and among duplicate photos."""

import time

import numpy as np
import pytest

from tests.harness.images import make_image, make_vector
from tests.integration.recall import VectorSource, measure_recall
from tests.integration.scenarios import fill_tiers, find_ids, wait_for_freshness_bound

IMAGE_COUNT = 100_000
MERCHANT_COUNT = 100
SMALL_MERCHANT_ID = 500
STOCK_PHOTO = VectorSource(1).sample_vectors(1)[0].tolist()
STOCK_COPIES = [
    make_image(image_id, merchant_id=image_id, vector=STOCK_PHOTO)
    for image_id in range(IMAGE_COUNT, IMAGE_COUNT + 2000)
]


@pytest.fixture(scope="module")
def images(module_cluster):
    """Both tiers hold half of the ordinary images and half of the stock photo's copies."""
    stored = VectorSource(1).sample_images(range(IMAGE_COUNT), MERCHANT_COUNT)
    for image in stored[5::3333]:
        image["merchant_id"] = SMALL_MERCHANT_ID
    stored += STOCK_COPIES
    fill_tiers(module_cluster, stored[::2], stored[1::2])
    wait_for_freshness_bound()
    return stored


@pytest.fixture
def gateway(module_cluster, images):
    return module_cluster.gateway


@pytest.fixture(scope="module")
def queries():
    return VectorSource(1).sample_vectors(IMAGE_COUNT + 200)[IMAGE_COUNT:]


def make_queries_near(vector, spread):
    return np.array([make_vector(seed, vector, spread) for seed in range(100)])


@pytest.mark.parametrize("visible_percent", [100, 50, 10, 1])
def test_recall_holds_when_rules_hide_most_images(gateway, images, queries, visible_percent):
    buyer_id = 1000 + visible_percent
    merchant_ids = {image["merchant_id"] for image in images} - set(range(visible_percent + 1))
    position = gateway.change_visibility(merchant_ids, block_buyers=[buyer_id])
    visible = [image for image in images if image["merchant_id"] <= visible_percent]
    fields = {"buyer": {"id": buyer_id}, "min_log_position": position}
    assert measure_recall(gateway, visible, queries, **fields) >= 0.95


@pytest.mark.parametrize("merchant_ids", [[SMALL_MERCHANT_ID], [3], list(range(1, 31))])
def test_recall_holds_within_merchants(gateway, images, queries, merchant_ids):
    visible = [image for image in images if image["merchant_id"] in merchant_ids]
    assert measure_recall(gateway, visible, queries, merchant_ids=merchant_ids) >= 0.95
    assert len(find_ids(gateway, images[0], merchant_ids=merchant_ids, limit=20)) == 20


def test_each_copy_of_a_stock_photo_is_found_under_its_merchant(gateway):
    for copy in STOCK_COPIES[::7]:
        assert find_ids(gateway, copy, merchant_ids=[copy["merchant_id"]]) == [copy["image_id"]]
    assert len(find_ids(gateway, STOCK_COPIES[0], limit=100, min_score=0.999)) == 100


def test_recall_holds_near_thousands_of_identical_photos(gateway, images, queries):
    blended_queries = 0.6 * np.array(STOCK_PHOTO) + 0.4 * queries
    assert measure_recall(gateway, images, blended_queries) >= 0.95


def test_recall_holds_after_a_neighborhood_is_delisted(gateway, images):
    center = images[77]["vector"]
    vectors = np.array([image["vector"] for image in images])
    order = np.argsort(-(vectors @ center) / np.linalg.norm(vectors, axis=1))
    product_ids = [images[row]["product_id"] for row in order[:5000]]
    position = gateway.delist_products(product_ids)
    try:
        visible = [images[row] for row in order[5000:]]
        queries = make_queries_near(center, spread=0.5)
        assert measure_recall(gateway, visible, queries, min_log_position=position) >= 0.95
    finally:
        gateway.count_images(gateway.relist_products(product_ids))


def test_near_duplicates_do_not_delay_indexing_or_builds(cluster):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    stream = VectorSource(1).sample_images(range(30_000))
    for image in stream:
        if image["image_id"] % 10 < 3:
            image["vector"] = make_vector(image["image_id"], STOCK_PHOTO, spread=0.02)
    for start in range(0, len(stream), 1500):
        batch = stream[start : start + 1500]
        position = gateway.upload_images(batch)
        acknowledged_at = time.monotonic()
        assert find_ids(gateway, batch[-1], position)[0] == batch[-1]["image_id"]
        assert time.monotonic() - acknowledged_at < 5
    queries = VectorSource(1).sample_vectors(30_200)[30_000:]
    assert measure_recall(gateway, stream, queries, min_log_position=position) >= 0.95
    gateway.run_handoff(position)
    assert measure_recall(gateway, stream, queries) >= 0.95
