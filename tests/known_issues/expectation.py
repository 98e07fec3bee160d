"""Marks a test as an expected failure that only its own bug can cause."""

import pytest


class BrokenPromiseError(Exception):
    """The product broke the promise that a test checks."""


def check_promise(is_kept: object, description: str) -> None:
    if not is_kept:
        raise BrokenPromiseError(description)


# `@known_issue(reason=...)`. The test fails if it passes, or if it raises any other exception.
known_issue = pytest.mark.xfail(strict=True, raises=BrokenPromiseError)
