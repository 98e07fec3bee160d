"""The checker names the anomalies of backups and key revocations."""

import json
from dataclasses import replace

import pytest

from tests.checker.check import check_restore
from tests.checker.history import COMMAND, Exchange
from tests.checker.key_checks import KEYS_PATH
from tests.checker.report import Violation
from tests.checker.test_check import (
    DELETE,
    IMAGE,
    MERCHANT_ID,
    PREFIX,
    find_violations,
    make_count,
    make_coverage,
    make_exchange,
    make_search,
    make_write,
)


def make_command(time, name, arguments, result):
    return Exchange(COMMAND, name, json.dumps(arguments), time, time + 5, 200, json.dumps(result))


KEY_CREATION = make_exchange(2, KEYS_PATH, {"name": "shop"}, {}, 201)
KEY_REVOCATION = replace(make_exchange(10, f"{KEYS_PATH}/shop", None, {}), method="DELETE")


@pytest.mark.parametrize(
    ("time", "status", "expected"),
    [
        (3, 401, set()),
        (7, 401, {Violation.LOST_WRITE}),
        (13.9, 200, set()),
        (14.1, 401, set()),
        (14.1, 503, set()),
        (14.1, 200, {Violation.REVOKED_KEY_ACCEPTED}),
        (14.1, 404, {Violation.REVOKED_KEY_ACCEPTED}),
    ],
)
def test_key_changes_take_effect_within_four_seconds(time, status, expected):
    request = make_exchange(time, "/v1/status", None, {}, status, key_name="shop")
    assert find_violations(KEY_CREATION, KEY_REVOCATION, request) == expected


@pytest.mark.parametrize(
    ("key_name", "time", "status", "expected"),
    [
        ("shop", 9, 401, {Violation.LOST_WRITE}),
        ("shop", 15, 401, set()),
        ("shop", 15, 200, {Violation.REVOKED_KEY_ACCEPTED}),
        ("shop+1", 15, 401, {Violation.LOST_WRITE}),
        ("shop+1", 15, 200, set()),
        ("shop+1", 25, 200, {Violation.REVOKED_KEY_ACCEPTED}),
    ],
)
def test_retirement_ends_only_the_old_secret(key_name, time, status, expected):
    changes = [
        KEY_CREATION,
        make_exchange(3, f"{KEYS_PATH}/shop/rotate", {}, {}, 201),
        make_exchange(10, f"{KEYS_PATH}/shop/retire", {}, {}),
        replace(KEY_REVOCATION, sent_at=20, received_at=20.01),
    ]
    request = make_exchange(time, "/v1/status", None, {}, status, key_name=key_name)
    assert find_violations(*changes, request) == expected


def make_backup(time, position):
    return make_command(time, "backup", {}, {"position": position})


def test_backup_must_hold_every_write_acknowledged_before_its_start():
    assert not find_violations(make_backup(5, 2))
    assert find_violations(make_backup(5, 1)) == {Violation.LOST_WRITE}


@pytest.mark.parametrize(
    ("position", "has_image", "expected"),
    [
        (2, True, set()),
        (2, False, {Violation.LOST_WRITE}),
        (3, False, set()),
        (3, True, {Violation.REMOVED_ITEM_SHOWN}),
    ],
)
def test_restored_cluster_must_equal_the_history_at_the_backup(position, has_image, expected):
    records = [IMAGE | {"log_position": 2, "listed": True, "uploaded_at": "T2"}] * has_image
    path = f"/v1/merchants/{MERCHANT_ID}/images"
    listing = make_exchange(100, path, None, {"images": records}, label="audit")
    history = [*PREFIX, make_write(6, 3, *DELETE)]
    report = check_restore(history, make_backup(5, position), [listing])
    assert report.violations.pop(Violation.BOUND_EXCEEDED) == ["checked_hits=0"]
    assert set(report.violations) == expected


def test_restored_cluster_must_hold_the_images_of_other_clients():
    history = [*PREFIX, make_count(3, make_coverage(2), hot=500, cold=0)]
    reads = [make_search(100, make_coverage(3), ["hot"]), make_count(100, make_coverage(3), 400, 0)]
    report = check_restore(history, make_backup(5, 2), reads)
    assert Violation.BOTH_TIERS_OR_NEITHER in report.violations
