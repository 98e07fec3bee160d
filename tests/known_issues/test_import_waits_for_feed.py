"""An import that waits for the feed, while the feed waits for a mode in the import's files."""

from tests.harness.images import make_image
from tests.integration.test_import_state import write_options
from tests.integration.test_versions import put_images
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="a refused import sets no mode, and an upload needs one")
def test_feed_or_import_makes_progress(cluster, tmp_path):
    gateway = cluster.gateway
    gateway.call_endpoint("POST", "/v1/products/delete", {"product_ids": [2], "versions": [4]})
    arguments = write_options(
        tmp_path,
        jsonl=[make_image(7, product_id=2, merchant_id=1)],
        visibility=[{"merchant_id": 1, "mode": "public"}],
        versions=[{"type": "images", "id": 2, "version": 5}],
    )
    try:
        cluster.run_cli(*arguments)
    except RuntimeError as error:
        if "has version=4 in the cluster" not in str(error):
            raise
    status = put_images(gateway, 2, [7], version=5).status
    assert status in (200, 409)
    check_promise(status == 200, "the import is refused, and the feed's next event gets 409")
