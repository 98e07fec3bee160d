"""An erasure of a merchant finds only the products in which the merchant still has an image."""

from tests.harness.images import make_image
from tests.integration.erased_catalog import request_erasure, wait_until_done
from tests.integration.test_erased_products import change_prices, find_stored_prices
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="no file records the merchant of a product's change of attributes")
def test_erased_merchant_leaves_no_value_of_a_deleted_or_moved_product(cluster):
    gateway = cluster.gateway
    gateway.declare_attribute("price", "integer")
    gateway.change_visibility([1, 2], mode="public")
    gateway.load_images(map(make_image, (1, 2, 3)))
    change_prices(gateway, (1, 2, 3))
    gateway.load_items("/v1/products/delete", "product_ids", [1, 2])
    gateway.load_images([make_image(3, merchant_id=2)])
    wait_until_done(gateway, request_erasure(gateway, {"merchant_ids": [1], "product_ids": [1]}))
    product_ids = find_stored_prices(cluster, (1, 2, 3))
    assert 1 not in product_ids
    check_promise(not product_ids, f"the prices of {product_ids=} remain")
