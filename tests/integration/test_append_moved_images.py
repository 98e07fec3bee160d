"""Appended rows whose IDs an earlier import stored in another product, which a client removed."""

import pytest

from tests.harness.images import make_images
from tests.integration.erased_catalog import wait_until_done
from tests.integration.test_import_append import (
    append_rows,
    list_images,
    make_old_images,
    wait_for_writes,
    write_append,
)
from tests.integration.test_import_state import hold_import, write_options

MOVED_ROWS = make_old_images([1], product_id=4)


def delete_product(cluster, product_id=5):
    return cluster.gateway.write_items("/v1/products/delete", "product_ids", [product_id])


def test_masked_rows_of_both_tiers_show_what_a_write_has_removed(cluster, tmp_path):
    gateway = cluster.gateway
    rows = [
        *make_old_images([1], product_id=5),
        *make_images([2], product_id=6, uploaded_at=""),
        *make_old_images([3], product_id=7, merchant_id=2),
        *make_old_images(range(100, 200)),
        *make_images(range(200, 300), uploaded_at=""),
    ]
    options = ("--merchant-mode=public", "--allow-missing-times")
    cluster.run_cli(*write_options(tmp_path, jsonl=rows), *options)
    delete_product(cluster)
    gateway.replace_product(6, make_old_images([9]))
    gateway.write_items("/v1/merchants/delete", "merchant_ids", [2])
    moved_rows = make_old_images([1, 2, 3, 4, 100], product_id=4)
    assert append_rows(cluster, tmp_path, moved_rows) == (1, 1, 3)
    assert {key for key in list_images(gateway) if key < 100} == {4, 9}


@pytest.mark.parametrize("new_ids", [[], [2]], ids=["all_skipped", "some_added"])
def test_repeated_append_skips_an_erased_image(cluster, tmp_path, new_ids):
    gateway = cluster.gateway
    append_rows(cluster, tmp_path, make_old_images([1], product_id=5))
    rows = [*MOVED_ROWS, *make_old_images(new_ids)]
    assert append_rows(cluster, tmp_path, rows) == (len(new_ids), 1, 0)
    wait_until_done(
        gateway, gateway.call_endpoint("POST", "/v1/admin/erasures", {"product_ids": [5]})["id"]
    )
    assert append_rows(cluster, tmp_path, rows[::-1]) == (0, len(new_ids), 1)
    assert list(list_images(gateway)) == new_ids
    # These files claim to be newer than the erasure.
    options = ("--base-position", wait_for_writes(gateway))
    assert append_rows(cluster, tmp_path, rows, *options) == (1, len(new_ids), 0)


def test_aborted_append_and_files_with_equal_ends_are_no_repetition(cluster, tmp_path):
    rows = make_old_images(range(100, 200))
    with hold_import(cluster, write_append(tmp_path, rows)):
        cluster.run_cli("import", "--abort")
    assert append_rows(cluster, tmp_path, rows) == (100, 0, 0)
    assert append_rows(cluster, tmp_path, rows) == (0, 100, 0)
    rows[50]["image_id"] = 999
    assert append_rows(cluster, tmp_path, rows) == (1, 99, 0)
