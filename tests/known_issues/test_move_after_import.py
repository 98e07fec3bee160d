"""An older PUT of a product that the import's files do not version."""

from tests.integration.test_import_of_moved_images import write_files
from tests.integration.test_import_state import wait_for_writes
from tests.integration.test_versions import put_images
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="the log does not compare the versions of two products")
def test_older_put_leaves_the_image_in_its_imported_product(cluster, tmp_path):
    gateway = cluster.gateway
    gateway.change_visibility([1, 2], mode="public")
    cluster.run_cli(*write_files(tmp_path, versioned_product_ids=[2]), "--as-uploads")
    assert put_images(gateway, 1, [7], version=1).status == 200
    assert put_images(gateway, 2, [7], merchant_id=2, version=2).status == 200
    wait_for_writes(gateway)
    product_id = gateway.call_endpoint("GET", "/v1/images/7")["product_id"]
    check_promise(product_id == "2", f"image_id=7 has {product_id=}")
