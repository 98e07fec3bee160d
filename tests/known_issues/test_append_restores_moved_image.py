"""An appended row whose ID an earlier import stored in another product, which a client deleted."""

import pytest

from tests.integration.test_append_moved_images import MOVED_ROWS, delete_product
from tests.integration.test_import_append import (
    append_rows,
    list_images,
    make_old_images,
    wait_for_writes,
)
from tests.known_issues.expectation import check_promise, known_issue

REBUILD_ISSUE = known_issue(reason="nothing stores the IDs of the rows that a build has dropped")
BASE_ISSUE = known_issue(reason="a segment does not store the positions of its masks")


@pytest.mark.parametrize(
    "trigger",
    [
        "none",
        pytest.param("rebuild", marks=REBUILD_ISSUE),
        pytest.param("base_position", marks=BASE_ISSUE),
    ],
)
def test_append_skips_an_image_of_a_deleted_product(cluster, tmp_path, trigger):
    stored_rows = [*make_old_images([1], product_id=5), *make_old_images(range(100, 200))]
    append_rows(cluster, tmp_path, stored_rows)
    base_position = wait_for_writes(cluster.gateway) if trigger == "base_position" else 0
    delete_product(cluster)
    if trigger == "rebuild":
        cluster.gateway.run_rebuild()
    append_rows(cluster, tmp_path, MOVED_ROWS, "--base-position", base_position)
    check_promise(1 not in list_images(cluster.gateway), "image_id=1 exists again")
