"""The checker accepts an appending import only if it is atomic and undoes no write."""

import pytest

from tests.checker.report import Violation
from tests.checker.test_check import make_write
from tests.checker.test_import_checks import (
    COMMIT_POSITION,
    PHASES,
    REGISTRATION,
    ROW,
    ROW_ID,
    find_violations,
    make_row_lookup,
)
from tests.checker.test_operator_checks import make_command


def make_append(time, row, position, commit_position):
    result = {"first_position": position, "last_position": position}
    result["commit_position"] = commit_position
    return make_command(time, "appending_import", {"images": [row]}, result)


APPEND = make_append(10, ROW, 2, COMMIT_POSITION)


def make_appended_lookup(status, time=30, **fields):
    return make_row_lookup(status, time, **({"log_position": 2, "listed": True} | fields))


@pytest.mark.parametrize(
    ("lookup", "expected"),
    [
        (make_appended_lookup(200), set()),
        (make_appended_lookup(404), {Violation.LOST_WRITE}),
        (make_appended_lookup(200, time=5), {Violation.REMOVED_ITEM_SHOWN}),
        (make_appended_lookup(200, uploaded_at="T7"), {Violation.WRONG_ANSWER}),
    ],
)
def test_row_exists_from_the_commit_on_with_its_time(lookup, expected):
    assert find_violations(REGISTRATION, APPEND, lookup) == expected


@PHASES
def test_deleted_row_stays_absent(time, position):
    deletion = make_write(time, position, "/v1/images/delete", {"image_ids": [ROW_ID]})
    history = [REGISTRATION, APPEND, deletion]
    assert find_violations(*history, make_appended_lookup(404)) == set()
    assert find_violations(*history, make_appended_lookup(200)) == {Violation.REMOVED_ITEM_SHOWN}


def test_second_append_does_not_replace_the_row():
    history = [REGISTRATION, APPEND, make_append(16, ROW, 1, COMMIT_POSITION + 5)]
    assert find_violations(*history, make_appended_lookup(200)) == set()
    assert find_violations(*history, make_appended_lookup(200, log_position=1)) == {
        Violation.LOST_WRITE
    }
