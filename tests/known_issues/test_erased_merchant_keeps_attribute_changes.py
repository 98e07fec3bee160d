"""An erasure of a merchant, and the changes of attributes that name only its products."""

from tests.harness.disk_scan import encode_integer_value, scan_files
from tests.harness.images import make_image
from tests.integration.erased_catalog import request_erasure, wait_until_done
from tests.known_issues.expectation import check_promise, known_issue

PRICES = {1: 1_611_111_111, 2: 1_622_222_222}  # By product.


@known_issue(reason="the log does not know the merchant of a product")
def test_erased_merchant_leaves_no_changed_value(cluster):
    gateway = cluster.gateway
    gateway.declare_attribute("price", "integer")
    gateway.change_visibility([1], mode="public")
    for product_id, price in PRICES.items():
        gateway.load_images([make_image(product_id)])
        change = {"product_id": product_id, "set": {"price": price}}
        gateway.load_items("/v1/products/attributes", "changes", [change])
    wait_until_done(gateway, request_erasure(gateway, {"merchant_ids": [1], "product_ids": [1]}))
    patterns = {str(key): encode_integer_value(price) for key, price in PRICES.items()}
    found = scan_files([cluster.directory], patterns)
    assert "1" not in found
    check_promise(not found, f"the price of product_id=2 remains: {found}")
