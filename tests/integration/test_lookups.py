"""Lookups by ID ask only the partitions that can hold it, and stay exact as rows move."""

import random
from collections import defaultdict

import pytest

from tests.harness.images import make_image
from tests.harness.polling import wait_until
from tests.integration.scenarios import fill_tiers
from tests.integration.test_metrics import wait_for_metric
from tests.integration.test_product_images import list_images

MAX_ROWS = 300


def draw_images(generator, count):
    """Return images with random 64-bit IDs, about three to a product."""
    product_ids = [generator.getrandbits(64) for _ in range(count // 3)]
    return [
        make_image(generator.getrandbits(64), product_id=generator.choice(product_ids))
        for _ in range(count)
    ]


def wait_for_split(gateway, tier):
    wait_until(lambda: gateway.get_status()["partitions"][tier] > 1, f"a {tier} split")


def wait_for_filters(gateway):
    gateway.wait_for_builds()
    wait_for_metric(gateway, "gateway_missing_id_filters", 0)


def list_image_ids(gateway, product_id, position):
    return {int(item["image_id"]) for item in list_images(gateway, product_id, position)["images"]}


def test_lookups_are_exact_through_splits_replacements_deletes_and_handoffs(start_cluster):
    cluster = start_cluster({"partition.max_rows": MAX_ROWS})
    gateway, generator = cluster.gateway, random.Random(1)
    gateway.change_visibility([1], mode="public")
    product_ids = {}
    all_product_ids = []

    def upload_images(images):
        product_ids.update((image["image_id"], image["product_id"]) for image in images)
        all_product_ids.extend(image["product_id"] for image in images)
        return gateway.upload_images(images)

    def assert_exact(position):
        expected = defaultdict(set)
        for image_id, product_id in product_ids.items():
            expected[product_id].add(image_id)
        for product_id in all_product_ids[-30:] + generator.sample(all_product_ids, 60):
            assert list_image_ids(gateway, product_id, position) == expected[product_id]
        for image_id in generator.sample(sorted(product_ids), 30):
            path = f"/v1/images/{image_id}?min_log_position={position}"
            record = wait_until(lambda path=path: gateway.call_endpoint("GET", path), "a lookup")
            assert int(record["product_id"]) == product_ids[image_id]

    for _ in range(2):
        position = upload_images(draw_images(generator, 3 * MAX_ROWS))
        assert_exact(position)
        wait_for_split(gateway, "hot")
        wait_for_filters(gateway)
        moved_ids = generator.sample(sorted(product_ids), 40)
        new_images = draw_images(generator, 30)
        upload_images(
            [
                image | {"image_id": image_id}
                for image, image_id in zip(new_images, moved_ids[:30], strict=True)
            ]
        )
        position = gateway.delete_images(moved_ids[30:])
        for image_id in moved_ids[30:]:
            del product_ids[image_id]
        assert_exact(position)
        gateway.run_handoff(position - MAX_ROWS)
        assert_exact(position)
        wait_for_split(gateway, "cold")
        wait_for_filters(gateway)
        assert_exact(position)


@pytest.mark.parametrize("failed_tier", ["hot", "cold"])
def test_product_list_needs_only_the_tier_of_its_images(cluster, failed_tier):
    generator = random.Random(2)
    images = {tier: draw_images(generator, 60) for tier in ("cold", "hot")}
    fill_tiers(cluster, images["cold"], images["hot"])
    # A new process has not seen the cold images in the hot tier.
    cluster.gateway.wait_for_builds()
    cluster.restart_nodes(*cluster.get_node_names("gateway"))
    gateway = cluster.gateway
    wait_until(gateway.is_ready, "a ready gateway")
    wait_for_filters(gateway)
    position = int(gateway.get_status()["commit_position"])
    cluster.kill_nodes(*cluster.get_node_names(failed_tier))

    for tier, (image, *_) in images.items():
        if tier == failed_tier:
            response = gateway.send_request("GET", f"/v1/products/{image['product_id']}/images")
            assert response.error == (503, "incomplete_coverage")
        else:
            assert image["image_id"] in list_image_ids(gateway, image["product_id"], position)
