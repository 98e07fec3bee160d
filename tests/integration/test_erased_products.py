"""An erasure of a merchant includes its products, whose changes of attributes name no merchant."""

from concurrent.futures import ThreadPoolExecutor

from tests.harness.disk_scan import encode_integer_value, scan_files
from tests.harness.images import make_image, make_images
from tests.harness.polling import wait_until
from tests.integration.erased_catalog import request_erasure, wait_until_done
from tests.integration.test_import_append import append_rows, list_images, make_old_images
from tests.integration.test_import_state import hold_import, write_options
from tests.integration.test_merchant_scans import import_catalog, list_image_ids

FIRST_PRICE = 1_611_111_111
ERASURE = ("POST", "/v1/admin/erasures", {"merchant_ids": [1]}, {"Idempotency-Key": "erasure"})


def change_prices(gateway, product_ids, **fields):
    changes = [
        {"product_id": key, "set": {"price": FIRST_PRICE + key}, **fields} for key in product_ids
    ]
    return gateway.load_items("/v1/products/attributes", "changes", changes)


def find_stored_prices(cluster, product_ids):
    """Return the products whose price from change_prices is in any file."""
    patterns = {str(key): encode_integer_value(FIRST_PRICE + key) for key in product_ids}
    return set(map(int, scan_files([cluster.directory], patterns)))


def declare_price(gateway):
    gateway.declare_attribute("price", "integer")
    gateway.change_visibility([1, 2], mode="public")


def test_only_the_products_without_another_merchant_are_erased(cluster):
    gateway = cluster.gateway
    declare_price(gateway)
    gateway.run_handoff(gateway.load_images(make_images([1, 2, 3, 4])))
    # Product 3 is shared, with the other merchant's image in its second list. Product 4 moves.
    gateway.load_images(make_images(range(1000, 2001), product_id=3))
    gateway.load_images(make_image(key, product_id=3, merchant_id=2) for key in [2001])
    gateway.load_images([*make_images([4, 5], merchant_id=2), make_image(6)])
    gateway.load_items("/v1/products/delist", "product_ids", [2])
    change_prices(gateway, [1, 3, 4, 5])
    gateway.count_images(change_prices(gateway, [2, 6], version=9))
    assert find_stored_prices(cluster, range(1, 7)) == set(range(1, 7))

    wait_until_done(gateway, request_erasure(gateway, {"merchant_ids": [1]}))
    assert find_stored_prices(cluster, range(1, 7)) == {3, 4, 5}
    assert list_image_ids(gateway, 1) == []
    for image_id, product_id in ((2001, 3), (4, 4), (5, 5)):
        image = gateway.call_endpoint("GET", f"/v1/images/{image_id}")
        assert image["attributes"] == {"price": FIRST_PRICE + product_id}


def test_retry_completes_the_interrupted_erasure_of_a_large_merchant(cluster, tmp_path):
    image_count, product_ids = 30_000, [0, 999, 1000, 15_000, 29_999]
    import_catalog(cluster, tmp_path, image_count, [7])
    first, second = cluster.gateways[:2]
    declare_price(first)
    # Whole pages are shared, and must not be read again by every attempt.
    shared_ids = range(2000, 5000)
    others = [make_image(100_000 + key, product_id=key, merchant_id=2) for key in shared_ids]
    first.load_images(others)
    change_prices(first, product_ids)
    with ThreadPoolExecutor() as executor:
        attempt = executor.submit(first.send_request, *ERASURE)
        wait_until(
            lambda: second.send_request("GET", "/v1/images/0").status == 404, "a page", 60, 0
        )
        cluster.kill_nodes("gateway-0")
        attempt.exception()
    cluster.restart_nodes(*cluster.get_node_names("log"))

    reply = wait_until(lambda: second.call_endpoint(*ERASURE), "a final reply")
    assert second.call_endpoint(*ERASURE) == reply
    cluster.start_nodes("gateway-0")
    wait_until_done(second, reply["id"])
    assert find_stored_prices(cluster, product_ids) == set()
    assert sum(second.count_images(reply["id"])) == len(others)
    assert list_image_ids(second, 2) == [image["image_id"] for image in others]


def test_concurrent_uploads_of_another_merchant_to_the_products_remain(cluster, tmp_path):
    import_catalog(cluster, tmp_path, 20_000, [7])
    declare_price(cluster.gateway)
    image_ids = []
    with ThreadPoolExecutor() as executor:
        erasure = executor.submit(request_erasure, cluster.gateway, {"merchant_ids": [1]})
        for offset in range(100):
            # Each upload has a product of every page, and so of the one that is being read.
            images = [
                make_image(100_000 + key, product_id=key, merchant_id=2)
                for key in range(offset, 20_000, 1000)
            ]
            cluster.gateways[1].load_images(images)
            image_ids += [image["image_id"] for image in images]
        erasure.result()
    cluster.gateway.delete_images([2**40])  # This gateway's reads then include every upload.
    assert list_image_ids(cluster.gateway, 2) == sorted(image_ids)
    assert list_image_ids(cluster.gateway, 1) == []


def test_erasure_needs_every_partition_only_with_attributes_of_products(cluster):
    gateway = cluster.gateway
    gateway.change_visibility([1, 2], mode="public")
    gateway.run_handoff(gateway.load_images([make_image(1), make_image(2, merchant_id=2)]))
    cluster.kill_nodes(*cluster.get_node_names("cold"))
    request_erasure(gateway, {"merchant_ids": [2]})
    gateway.declare_attribute("price", "integer")
    request_erasure(gateway, {"product_ids": [3]})
    assert gateway.send_request(*ERASURE).error == (503, "incomplete_coverage")
    cluster.start_nodes(*cluster.get_node_names("cold"))
    reply = wait_until(lambda: gateway.call_endpoint(*ERASURE), "a final reply")
    cluster.kill_nodes(*cluster.get_node_names("cold"))
    assert gateway.call_endpoint(*ERASURE) == reply


def test_erasure_is_refused_until_a_bulk_import_shows_its_products(cluster, tmp_path):
    gateway = cluster.gateway
    declare_price(gateway)
    with hold_import(cluster, write_options(tmp_path, jsonl=make_images([1]))) as process:
        change_prices(gateway, [1])
        assert gateway.send_request(*ERASURE).error == (409, "conflict")
    assert process.returncode == 0
    wait_until_done(gateway, request_erasure(gateway, {"merchant_ids": [1]}))
    assert find_stored_prices(cluster, [1]) == set()


def test_erased_product_accepts_another_merchants_upload_but_not_its_import(cluster, tmp_path):
    gateway = cluster.gateway
    declare_price(gateway)
    gateway.load_images([*make_images([1, 2]), make_image(3, product_id=2, merchant_id=2)])
    request_erasure(gateway, {"merchant_ids": [1]})
    erased_rows, shared_rows = (
        make_old_images([10 + key], product_id=key, merchant_id=2) for key in (1, 2)
    )
    assert append_rows(cluster, tmp_path, erased_rows + shared_rows) == (1, 0, 1)
    assert list(list_images(gateway, 2)) == [3, 12]
    gateway.load_images([make_image(11, product_id=1, merchant_id=2)])
    assert list(list_images(gateway, 2)) == [3, 11, 12]
