"""A later import moves an image to a merchant that a client has deleted."""

from tests.harness.images import make_image
from tests.integration.test_import_conflicts import upload_files
from tests.integration.test_import_state import wait_for_writes
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="a skipped row does not remove the image that it would have replaced")
def test_moved_image_leaves_its_old_merchant(cluster, tmp_path):
    upload_files(cluster, tmp_path, jsonl=[make_image(1, merchant_id=1)])
    cluster.gateway.write_items("/v1/merchants/delete", "merchant_ids", [2])
    output = upload_files(cluster, tmp_path, jsonl=[make_image(1, merchant_id=2)])
    wait_for_writes(cluster.gateway)
    images = cluster.gateway.call_endpoint("GET", "/v1/merchants/1/images")["images"]
    check_promise(images == [], output)
