"""A move of an image that the files of an import do not show."""

from tests.harness.images import make_image
from tests.integration.test_import_of_moved_images import write_files
from tests.integration.test_import_state import wait_for_writes
from tests.integration.test_versions import put_images
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="the files have no row that shows the move")
def test_image_that_moved_and_was_deleted_before_the_snapshot_is_absent(cluster, tmp_path):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    assert put_images(gateway, 1, [7, 8], version=1).status == 200
    rows = [make_image(8, product_id=1, merchant_id=1)]
    cluster.run_cli(*write_files(tmp_path, rows, [1, 3]), "--as-uploads")
    assert put_images(gateway, 3, [7], version=2).status == 200
    gateway.call_endpoint("POST", "/v1/products/delete", {"product_ids": [3], "versions": [3]})
    wait_for_writes(gateway)
    status = gateway.send_request("GET", "/v1/images/7").status
    assert status in (200, 404)
    check_promise(status == 404, "the deleted image_id=7 is still stored")
