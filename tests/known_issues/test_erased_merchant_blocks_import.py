"""An erasure of a merchant erases its products, and imports skip every row of an erased product."""

from tests.harness.images import make_image
from tests.integration.erased_catalog import request_erasure
from tests.integration.test_erased_products import declare_price
from tests.integration.test_import_append import append_rows, list_images, make_old_images
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="no record shows that a product was erased only with its merchant")
def test_import_gives_an_erased_merchants_product_to_another_merchant(cluster, tmp_path):
    gateway = cluster.gateway
    declare_price(gateway)
    gateway.load_images([make_image(1)])
    request_erasure(gateway, {"merchant_ids": [1]})
    rows = [make_old_images([10 + key], product_id=key, merchant_id=2)[0] for key in (1, 2)]
    append_rows(cluster, tmp_path, rows)
    image_ids = list(list_images(gateway, 2))
    assert 12 in image_ids
    check_promise(image_ids == [11, 12], f"the import stored only {image_ids=}")
