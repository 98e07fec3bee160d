"""Every client operation against a real cluster."""

from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta

import numpy as np
import pytest

from kestrel_search import ApiError, Buyer, Client, Rules, VisibilityChange
from tests.harness.polling import wait_until

VECTORS = np.random.default_rng(1).normal(size=(20_000, 64)).astype(np.float32)


def create_client(cluster):
    return Client([gateway.url for gateway in cluster.gateways], cluster.admin_key)


def test_catalog_round_trip(module_cluster):
    client = create_client(module_cluster)
    ids = np.arange(2400)
    client.replace_rules(1, Rules("public"))
    client.upload_images(ids, ids // 4, 1, VECTORS[:2400])
    client.delete_images([0])
    client.delete_products([1])
    client.delist_products([2, 3])
    position = client.relist_products([3])

    images = list(client.list_images(1, min_log_position=position))
    assert [image.image_id for image in images] == [1, 2, 3, *range(8, 2400)]
    assert [image.image_id for image in images if not image.listed] == [8, 9, 10, 11]
    assert client.get_image(0) is None
    unit_vector = VECTORS[1] / np.linalg.norm(VECTORS[1])
    assert client.get_image(1).vector == pytest.approx(unit_vector, abs=0.01)

    count_before = client.count_images().hot
    position = client.delete_merchant_images([1])
    assert client.count_images(min_log_position=position).hot == count_before - len(images)


def test_product_images_are_replaced_and_listed(module_cluster):
    client = create_client(module_cluster)
    ids = np.arange(5000, 5004)
    client.replace_rules(2, Rules("public"))
    client.upload_images(ids[:2], 5000, 2, VECTORS[:2])
    position = client.replace_product_images(5000, 2, ids[1:], VECTORS[1:4], category_ids=[0, 7, 8])
    images = client.list_product_images(5000, min_log_position=position)
    assert {image.image_id: image.category_id for image in images} == {5001: 0, 5002: 7, 5003: 8}
    position = client.replace_product_images(5000, 2, [], [])
    assert list(client.list_product_images(5000, min_log_position=position)) == []


def test_versions_span_batches_and_report_stale_ids(module_cluster):
    client = create_client(module_cluster)
    ids = np.arange(10_000, 12_500)
    assert client.delist_products(ids, versions=ids).stale_ids == []
    assert client.relist_products(ids, versions=ids + ids % 2).stale_ids == ids[::2].tolist()
    assert client.delete_products(ids[:2], versions=2**64 - 1).stale_ids == []
    assert client.replace_rules(3, Rules("public"), version=0).stale_ids == []
    assert client.replace_rules(3, Rules("suspended"), version=0).stale_ids == [3]
    assert client.replace_product_images(10_000, 3, [9], VECTORS[:1], version=5).stale_ids == [
        10_000
    ]
    with pytest.raises(ValueError, match="versions has 1 values"):
        client.delist_products(ids, versions=[1])


def test_every_removal_takes_a_version(module_cluster):
    client = create_client(module_cluster)
    suspension = VisibilityChange(40, mode="suspended", version=0)
    for expected_ids in ([], [40]):
        assert client.delete_images([40], versions=5).stale_ids == expected_ids
        assert client.delete_merchant_images([40], versions=[5]).stale_ids == expected_ids
        assert client.change_visibility([suspension]).stale_ids == expected_ids
    with pytest.raises(ValueError, match=r"changes\[1\] must have a version"):
        client.change_visibility([suspension, VisibilityChange(41, mode="suspended")])


def test_search_with_large_ids_and_every_option(module_cluster):
    client = create_client(module_cluster)
    ids = np.array([2**53, 2**53 + 1, 2**63, 2**64 - 1], dtype=np.uint64)
    client.change_visibility([VisibilityChange(ids[3], "approved_only", approve_buyers=ids[1:2])])
    position = client.upload_images(ids, ids, ids[3], VECTORS[:4], category_ids=np.arange(4))
    assert client.get_rules(ids[3]) == Rules("approved_only", approved_buyers={2**53 + 1})
    uploaded_at = client.get_image(ids[1]).uploaded_at
    result = client.search(
        image_id=ids[1],
        buyer=Buyer(ids[1], "DE"),
        limit=np.int64(5),
        group_by="none",
        tiers="auto",
        match_score=np.float32(0.5),
        merchant_ids=ids[3:],
        category_ids=np.arange(4),
        max_per_merchant=np.int64(3),
        exclude_product_ids=ids[:1],
        uploaded_after=uploaded_at - timedelta(seconds=1),
        uploaded_before=uploaded_at + timedelta(seconds=1),
        min_score=-1,
        min_log_position=position,
        timeout_ms=5000,
        allow_partial=False,
        accuracy="exact",
    )
    assert result.stats["is_first_hit_exact"]
    assert result.hits[0].image_id == 2**53 + 1
    assert result.hits[0].category_id == client.get_image(ids[1]).category_id == 1
    assert {hit.product_id for hit in result.hits} == {2**53 + 1, 2**63, 2**64 - 1}
    assert result.coverage.ranges[-1].to_position >= position


@pytest.mark.parametrize("category_id", [-1, 65_536, 1.0])
def test_invalid_category_is_rejected_before_any_request(module_cluster, category_id):
    client = create_client(module_cluster)
    with pytest.raises(ValueError, match=r"category_ids\[1\]"):
        client.upload_images([1, 2], 1, 1, VECTORS[:2], category_ids=[0, category_id])


def test_wrong_key_raises_api_error(module_cluster):
    with pytest.raises(ApiError, match="401 unauthenticated"):
        Client(module_cluster.gateway.url, "wrong").count_images()


def test_wrong_base_url_is_not_reported_as_a_missing_image(module_cluster):
    with pytest.raises(ApiError, match="no endpoint"):
        Client(module_cluster.gateway.url + "/v1", module_cluster.admin_key).get_image(1)


def test_upload_survives_the_restart_of_each_gateway(cluster):
    client = create_client(cluster)
    ids = np.arange(len(VECTORS))
    first_position = client.replace_rules(1, Rules("public"))
    with ThreadPoolExecutor() as executor:
        upload = executor.submit(client.upload_images, ids, ids, 1, VECTORS)
        wait_until(lambda: sum(cluster.gateway.count_images()), "first batch")
        for name in cluster.get_node_names("gateway"):
            cluster.restart_nodes(name)
        position = upload.result()
    assert position - first_position < len(ids) + 1000, "a batch was applied twice"
    assert sum(cluster.gateway.count_images(position)) == len(ids)


def test_erasure(cluster):
    client = create_client(cluster)
    client.replace_rules(1, Rules("public"))
    client.upload_images([1, 2, 3], [1, 2, 3], 1, VECTORS[:3])
    erasure_id = client.request_erasure(image_ids={1}, product_ids=["2"], idempotency_key="erase")
    assert (
        client.request_erasure(image_ids=[1], product_ids=[2], idempotency_key="erase")
        == erasure_id
    )
    images = client.list_images(1, min_log_position=erasure_id)
    assert [image.image_id for image in images] == [3]
    wait_until(lambda: client.get_erasure(erasure_id).is_done, "erasure", 180, 0.5)
    assert client.get_erasure(erasure_id).remaining == []
    with pytest.raises(ApiError, match="no erasure"):
        client.get_erasure(erasure_id + 1)
