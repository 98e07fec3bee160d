"""An import whose files have moved an image that a PUT with a lower version has saved."""

from tests.harness.images import make_image
from tests.integration.test_import_conflicts import upload_files
from tests.integration.test_versions import put_images
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="the import compares a PUT only with the version of its own product")
def test_image_moves_to_the_product_with_the_higher_version(cluster, tmp_path):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    assert put_images(gateway, 1, [7], version=1).status == 200
    rows = [make_image(7, product_id=2, merchant_id=1)]
    versions = [{"type": "images", "id": index, "version": index} for index in (1, 2)]
    try:
        upload_files(cluster, tmp_path, jsonl=rows, versions=versions)
    except RuntimeError as error:
        if "the lower version" not in str(error):
            raise
    position = put_images(gateway, 2, [7], version=2).body["log_position"]
    image = gateway.call_endpoint("GET", f"/v1/images/7?min_log_position={position}")
    check_promise(image["product_id"] == "2", f"image_id=7 has product_id={image['product_id']}")
