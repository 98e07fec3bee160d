"""A first import with --versions is killed, commits, and is repeated after the log has expired."""

import pytest

from tests.integration.test_import_append import list_images, make_old_images
from tests.integration.test_import_state import hold_import, wait_for_writes, write_options
from tests.integration.test_log_expiry import SETTINGS, wait_for_expiry
from tests.integration.test_versions import put_images
from tests.known_issues.expectation import check_promise, known_issue

EXPIRED = pytest.param(True, marks=known_issue(reason="only the log lists the lower versions"))


@pytest.mark.parametrize("is_expired", [False, EXPIRED])
def test_repeated_import_supersedes_the_lower_version(cluster, tmp_path, is_expired):
    cluster.gateway.change_visibility([1], mode="public")
    assert put_images(cluster.gateway, 5, [1], version=4).status == 200
    arguments = write_options(
        tmp_path,
        jsonl=make_old_images([2], product_id=5),
        versions=[{"type": "images", "id": 5, "version": 10}],
    )
    with hold_import(cluster, arguments) as process:
        process.kill()
    cluster.gateway.wait_for_builds()
    if is_expired:
        position = wait_for_writes(cluster.gateway)
        cluster.stop_cluster()
        cluster.settings = {**cluster.settings, **SETTINGS}
        cluster.start_cluster()
        wait_for_expiry(cluster, position)
    cluster.run_cli(*arguments)
    image_ids = set(list_images(cluster.gateway))
    check_promise(image_ids == {2}, f"product_id=5 has image_ids={image_ids}")
