"""The checker accepts an import only if it is atomic and older than every write."""

from dataclasses import replace

import pytest

from tests.checker.check import HistoryCheck, check_restore
from tests.checker.report import Violation
from tests.checker.test_check import MERCHANT_ID, make_coverage, make_exchange, make_write
from tests.checker.test_operator_checks import make_backup, make_command
from tests.harness.images import make_image

RULES_PATH = f"/v1/merchants/{MERCHANT_ID}/visibility"
ROW_ID, HOT_ROW_ID, OTHER_ID = (MERCHANT_ID + index for index in (1, 2, 3))
# Each row is a product of its own. The first is old enough for the cold tier, and delisted.
ROW, HOT_ROW = (
    make_image(image_id, merchant_id=MERCHANT_ID, uploaded_at=time)
    for image_id, time in ((ROW_ID, "T1"), (HOT_ROW_ID, "T2"))
)
RULES = {
    "mode": "approved_only",
    "approved_buyers": ["1"],
    "blocked_buyers": ["2"],
    "excluded_regions": ["FR"],
}
CONTENT = {
    "images": [ROW, HOT_ROW],
    "rules": [{"merchant_id": MERCHANT_ID, **RULES}],
    "delisted": [ROW_ID],
}
LAST_RESERVED_POSITION = 2
COMMIT_POSITION = 10
# It starts at time 10 and ends at time 15.
IMPORT = make_command(
    10,
    "import",
    CONTENT,
    {"last_position": LAST_RESERVED_POSITION, "commit_position": COMMIT_POSITION},
)
# Before, during and after the import.
PHASES = pytest.mark.parametrize(("time", "position"), [(5, 4), (12, 4), (16, COMMIT_POSITION + 1)])


def find_violations(*exchanges):
    check = HistoryCheck(list(exchanges))
    check.check_exchanges(is_only_writer=True)
    return set(check.report.violations)


def make_change(**fields):
    return "/v1/merchants/visibility", {"changes": [{"merchant_id": MERCHANT_ID, **fields}]}


REGISTRATION = make_write(1, 3, *make_change(mode="public"))


def make_row_lookup(status, time=30, **fields):
    record = ROW | {"log_position": 1, "listed": False} | fields
    return make_exchange(time, f"/v1/images/{ROW_ID}", None, record, status)


def make_rule_read(rules, time=30):
    return make_exchange(time, RULES_PATH, None, rules, 200 if rules else 404)


def make_count(time, position, watermark, hot, cold, is_pending=False):
    answer = make_coverage(position, watermark, "missing" if is_pending else "covered")
    for entry in answer["coverage"]["ranges"]:
        entry["to_time"] = "T9" if entry["tier"] == "hot" else entry["to_time"]
        if entry["status"] == "missing":
            entry["reason"] = "import_pending"
    return make_exchange(time, "/v1/count", {}, {"hot": hot, "cold": cold, **answer})


def test_import_must_apply_every_part():
    assert not find_violations(IMPORT, make_row_lookup(200), make_rule_read(RULES))
    for read in (make_row_lookup(404), make_row_lookup(200, listed=True), make_rule_read({})):
        assert find_violations(IMPORT, read) == {Violation.LOST_WRITE}
    lookup = make_row_lookup(200, uploaded_at="T0")
    assert find_violations(IMPORT, lookup) == {Violation.WRONG_ANSWER}


@PHASES
@pytest.mark.parametrize(
    "delete",
    [
        ("/v1/images/delete", {"image_ids": [ROW_ID]}),
        ("/v1/products/delete", {"product_ids": [ROW_ID]}),
        ("/v1/merchants/delete", {"merchant_ids": [MERCHANT_ID]}),
        (f"/v1/products/{ROW_ID}/images", {"merchant_id": MERCHANT_ID, "images": []}),
        (
            f"/v1/products/{ROW_ID}/images",
            {"merchant_id": MERCHANT_ID, "images": [{"image_id": OTHER_ID, "vector": [1]}]},
        ),
    ],
)
def test_import_must_not_undo_a_delete(delete, time, position):
    exchanges = (REGISTRATION, IMPORT, make_write(time, position, *delete))
    assert not find_violations(*exchanges, make_row_lookup(404))
    assert find_violations(*exchanges, make_row_lookup(200)) == {Violation.REMOVED_ITEM_SHOWN}


@PHASES
def test_upload_must_replace_the_row_and_stay_delisted(time, position):
    upload = make_write(time, position, "/v1/images", {"images": [ROW]})
    exchanges = (REGISTRATION, IMPORT, upload)
    assert not find_violations(*exchanges, make_row_lookup(200, log_position=position))
    for read in (make_row_lookup(200), make_row_lookup(200, log_position=position, listed=True)):
        assert find_violations(*exchanges, read) == {Violation.LOST_WRITE}


@PHASES
def test_import_must_not_undo_a_relisting(time, position):
    relisting = make_write(time, position, "/v1/products/relist", {"product_ids": [ROW_ID]})
    assert not find_violations(IMPORT, relisting, make_row_lookup(200, listed=True))
    assert find_violations(IMPORT, relisting, make_row_lookup(200)) == {Violation.LOST_WRITE}


@PHASES
@pytest.mark.parametrize(
    ("write", "difference"),
    [
        (make_change(mode="suspended"), {"mode": "suspended"}),
        (make_change(approve_buyers=["3"]), {"approved_buyers": ["1", "3"]}),
        (make_change(revoke_buyers=["1"]), {"approved_buyers": []}),
        (make_change(block_buyers=["3"]), {"blocked_buyers": ["2", "3"]}),
        (make_change(unblock_buyers=["2"]), {"blocked_buyers": []}),
        (make_change(exclude_regions=["de"]), {"excluded_regions": ["DE", "FR"]}),
        (make_change(include_regions=["fr"]), {"excluded_regions": []}),
        (
            (RULES_PATH, {"mode": "approved_only"}),
            {"approved_buyers": [], "blocked_buyers": [], "excluded_regions": []},
        ),
    ],
)
def test_rule_change_must_apply_to_the_imported_rules(write, difference, time, position):
    exchanges = (IMPORT, make_write(time, position, *write))
    assert not find_violations(*exchanges, make_rule_read(RULES | difference))
    for rules in (RULES, difference):
        assert find_violations(*exchanges, make_rule_read(rules)) == {Violation.LOST_WRITE}


def test_repeated_write_must_not_apply_again_after_the_import():
    writes = [
        make_write(5, 4, *make_change(revoke_buyers=["1"])),
        make_write(6, 5, *make_change(approve_buyers=["1"])),
        make_write(20, 4, *make_change(revoke_buyers=["1"]), key="key-5"),
    ]
    assert not find_violations(IMPORT, *writes, make_rule_read(RULES))
    read = make_rule_read(RULES | {"approved_buyers": []})
    assert find_violations(IMPORT, *writes, read) == {Violation.LOST_WRITE}


def test_nothing_may_be_visible_before_the_commit():
    assert not find_violations(IMPORT, make_rule_read({}, 9), make_row_lookup(404, 9))
    assert find_violations(IMPORT, make_rule_read(RULES, 9)) == {Violation.LOST_WRITE}
    assert find_violations(IMPORT, make_row_lookup(200, 9)) == {Violation.REMOVED_ITEM_SHOWN}
    count = make_count(12, COMMIT_POSITION - 1, watermark=1, hot=1, cold=1)
    assert find_violations(IMPORT, count) == {Violation.BOTH_TIERS_OR_NEITHER}


def test_rows_must_not_be_visible_without_their_delistings():
    assert not find_violations(IMPORT, make_row_lookup(404, 12), make_row_lookup(200, 12))
    assert find_violations(IMPORT, make_row_lookup(200, 12, listed=True)) == {Violation.LOST_WRITE}


@pytest.mark.parametrize(
    ("time", "position", "status", "expected"),
    [
        (12, 4, 409, set()),
        (12, 4, 200, {Violation.WRONG_ANSWER}),
        (16, COMMIT_POSITION + 1, 200, set()),
        (16, COMMIT_POSITION + 1, 409, {Violation.WRONG_ANSWER}),
    ],
)
def test_imported_mode_must_admit_uploads_from_the_commit_on(time, position, status, expected):
    upload = make_write(time, position, "/v1/images", {"images": [ROW]}, status)
    assert find_violations(IMPORT, upload) == expected


@pytest.mark.parametrize(
    ("time", "position"),
    [(5, LAST_RESERVED_POSITION), (5, COMMIT_POSITION + 1), (12, COMMIT_POSITION), (16, 4)],
)
def test_positions_of_the_import_must_agree_with_the_writes(time, position):
    write = make_write(time, position, *make_change(mode="public"))
    assert find_violations(IMPORT, write) == {Violation.LOST_WRITE}


@pytest.mark.parametrize(
    ("count", "expected"),
    [
        (make_count(3, 3, 2, 0, 0, is_pending=True), set()),
        (make_count(9.5, 3, 2, 0, 0, is_pending=True), {Violation.WRONG_ANSWER}),
        (make_count(12, 3, 2, 0, 0, is_pending=True), set()),
        (make_count(12, 3, 3, 0, 0, is_pending=True), {Violation.WRONG_ANSWER}),
        (make_count(12, COMMIT_POSITION, 2, 0, 0, is_pending=True), {Violation.WRONG_ANSWER}),
    ],
)
def test_only_the_reserved_positions_of_a_running_import_may_be_pending(count, expected):
    attempt = make_command(0, "discarded_import", {"times": ["T1", "T2"]}, {})
    assert find_violations(attempt, IMPORT, count) == expected


def test_pending_range_must_span_the_times_of_its_own_import():
    attempt = make_command(0, "discarded_import", {"times": ["T0", "T2"]}, {})
    count = make_count(3, 3, 2, 0, 0, is_pending=True)
    assert find_violations(attempt, IMPORT, count) == {Violation.WRONG_ANSWER}
    count = make_count(12, 3, 1, 0, 0, is_pending=True)
    older_import = replace(IMPORT, request_text=IMPORT.request_text.replace('"T1"', '"T0"'))
    assert not find_violations(IMPORT, count)
    assert find_violations(older_import, count) == {Violation.OVERSTATED_COVERAGE}


@pytest.mark.parametrize(
    ("handoff_position", "watermark", "expected"),
    [
        (0, 0, {Violation.WRONG_ANSWER}),
        (0, 1, set()),
        (0, 2, {Violation.WRONG_ANSWER}),
        (0, 3, {Violation.WRONG_ANSWER}),
        (3, 3, set()),
        (3, 4, {Violation.WRONG_ANSWER}),
    ],
)
def test_import_must_move_only_its_old_rows_to_the_cold_tier(handoff_position, watermark, expected):
    limits = {"handoff_position": handoff_position, "hot_from_time": HOT_ROW["uploaded_at"]}
    cold_count = min(watermark, 2)
    count = make_count(17, COMMIT_POSITION, watermark, 2 - cold_count, cold_count)
    pause = make_command(15, "handoff_pause", limits, {})
    assert find_violations(IMPORT, pause, count) == expected


@pytest.mark.parametrize("position", [COMMIT_POSITION - 1, COMMIT_POSITION])
@pytest.mark.parametrize("has_rules", [False, True])
def test_restored_cluster_must_have_the_import_exactly_after_its_commit(position, has_rules):
    read = make_rule_read(RULES if has_rules else {}, 100)
    backup = make_backup(11, position)
    violations = check_restore([IMPORT], backup, [read]).violations
    assert (Violation.LOST_WRITE in violations) == (has_rules != (position == COMMIT_POSITION))
