"""The checker's model of deletions with versions."""

from dataclasses import replace

import pytest

from tests.checker.check import check_restore
from tests.checker.model import DELETE_IMAGES_PATH, DELETE_MERCHANTS_PATH
from tests.checker.report import Violation
from tests.checker.test_check import (
    IMAGE,
    IMAGE_ID,
    MERCHANT_ID,
    PREFIX,
    PRODUCT_PATH,
    find_violations,
    make_count,
    make_coverage,
    make_exchange,
    make_product_list,
    make_write,
)
from tests.checker.test_operator_checks import make_backup, make_command


def make_versioned_write(time, position, path, body, stale_ids=()):
    reply = {"log_position": str(position), "stale_ids": list(map(str, stale_ids))}
    return make_exchange(time, path, body, reply, idempotency_key=f"key-{time}")


def make_put(time, position, version, offsets=(1,)):
    images = [{"image_id": IMAGE_ID + offset, "vector": IMAGE["vector"]} for offset in offsets]
    body = {"merchant_id": MERCHANT_ID, "images": images, "version": version}
    return make_versioned_write(time, position, PRODUCT_PATH, body)


def make_deletion(time, position, version):
    body = {"merchant_ids": [MERCHANT_ID], "versions": [version]}
    return make_versioned_write(time, position, DELETE_MERCHANTS_PATH, body)


# The product has the image of a PUT at position 3, and one without a version at position 4.
WRITES = [
    make_put(2, 3, version=13),
    make_write(3, 4, "/v1/images", {"images": [IMAGE | {"image_id": IMAGE_ID + 2}]}),
]


@pytest.mark.parametrize(
    ("time", "positions", "expected"),
    [
        (11, [3, 4], set()),
        (11, [3], set()),
        (11, [4], {Violation.LOST_WRITE}),
        (30, [3], set()),
        (30, [], {Violation.LOST_WRITE}),
        (30, [3, 4], {Violation.REMOVED_ITEM_SHOWN}),
    ],
)
def test_late_deletion_may_be_partial_only_until_its_reply(time, positions, expected):
    deletion = replace(make_deletion(10, 9, version=12), received_at=20)
    assert find_violations(*WRITES, deletion, make_product_list(time, positions)) == expected


@pytest.mark.parametrize(
    ("version", "position", "count", "is_valid"),
    [
        (12, 4, 1, False),
        (12, 6, 1, True),
        (12, 6, 0, False),
        (12, 9, 2, False),
        (13, 6, 1, False),
        (13, 9, 0, True),
    ],
)
def test_count_lacks_only_the_images_of_a_late_deletion(version, position, count, is_valid):
    read = make_count(11, make_coverage(position), hot=count, cold=0)
    violations = find_violations(*WRITES, make_deletion(10, 9, version), read)
    assert violations == (set() if is_valid else {Violation.BOTH_TIERS_OR_NEITHER})


@pytest.mark.parametrize(
    ("backup_position", "count", "is_valid"),
    [(4, 1, False), (6, 2, True), (6, 1, True), (6, 0, False), (9, 1, True), (9, 0, False)],
)
def test_late_deletion_never_ends_in_a_restore_of_its_middle(backup_position, count, is_valid):
    """The restored log reuses position 9, at which the deletion ended in the original."""
    history = [*PREFIX, *WRITES, make_deletion(10, 9, version=12)]
    read = make_count(100, make_coverage(20), hot=count, cold=0)
    report = check_restore(history, make_backup(5, backup_position), [read])
    assert (Violation.BOTH_TIERS_OR_NEITHER not in report.violations) == is_valid


@pytest.mark.parametrize(("stale_offset", "expected"), [(1, set()), (2, {Violation.LOST_WRITE})])
def test_deletion_spares_only_the_image_of_a_higher_version(stale_offset, expected):
    body = {"image_ids": [IMAGE_ID + 1, IMAGE_ID + 2], "versions": [12, 12]}
    deletion = make_versioned_write(10, 5, DELETE_IMAGES_PATH, body, [IMAGE_ID + stale_offset])
    assert find_violations(*WRITES, deletion) == expected


def test_older_replacement_of_a_deleted_merchant_saves_no_image():
    writes = [make_deletion(2, 3, version=12), make_put(3, 4, version=11, offsets=(1, 2))]
    assert not find_violations(*writes, make_product_list(20, []))
    assert find_violations(*writes, make_product_list(20, [4])) == {Violation.REMOVED_ITEM_SHOWN}


@pytest.mark.parametrize(("time", "expected"), [(11, set()), (20, {Violation.WRONG_ANSWER})])
def test_deletion_may_be_refused_only_during_an_import(time, expected):
    refusal = replace(make_deletion(time, 0, version=12), status=409)
    assert find_violations(make_command(10, "discarded_import", {}, {}), refusal) == expected
