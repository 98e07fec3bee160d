"""An appended row whose ID an earlier import stored in another product, which a client deleted."""

import pytest

from tests.integration.test_import_append import append_rows, list_images, make_old_images
from tests.known_issues.expectation import check_promise, known_issue

MOVED = pytest.param(4, marks=known_issue(reason="the log does not list a product's imported IDs"))


@pytest.mark.parametrize("row_product_id", [5, MOVED])
def test_repeated_append_skips_an_image_of_a_deleted_product(cluster, tmp_path, row_product_id):
    append_rows(cluster, tmp_path, make_old_images([1], product_id=5))
    rows = make_old_images([1], product_id=row_product_id)
    assert append_rows(cluster, tmp_path, rows) == (0, 1, 0)
    cluster.gateway.write_items("/v1/products/delete", "product_ids", [5])
    append_rows(cluster, tmp_path, rows)
    check_promise(1 not in list_images(cluster.gateway), "image_id=1 exists again")
