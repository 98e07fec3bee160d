"""Polling with a timeout."""

import time
from collections.abc import Callable
from typing import TypeVar

from tests.harness.transport import ApiError

T = TypeVar("T")


def wait_until(
    predicate: Callable[[], T | None],
    description: str,
    timeout_s: float = 60,
    interval_s: float = 0.05,
) -> T:
    """Return the first truthy result of `predicate`.

    Connection errors and HTTP 429 and 503 count as a false result.
    """
    deadline = time.monotonic() + timeout_s
    while True:
        last_error: Exception | None = None
        try:
            if result := predicate():
                return result
        except ApiError as error:
            if error.response.status not in (429, 503):
                raise
            last_error = error
        except OSError as error:
            last_error = error
        if time.monotonic() > deadline:
            raise AssertionError(f"timeout after {timeout_s} s: {description}") from last_error
        time.sleep(interval_s)
