"""Exceptions for failed requests. Invalid arguments raise ValueError or TypeError instead."""


class KestrelError(Exception):
    """After a failed write, the first `saved_item_count` items are saved.

    Repeating the call with `idempotency_key` completes it without applying any item twice.
    A set is sent sorted, and its count is that of the leading saved items in its own order.
    `retry_after_s` is the delay that a gateway asked for in `Retry-After`, if any.
    """

    saved_item_count: int = 0
    idempotency_key: str | None = None
    retry_after_s: int | None = None


class ApiError(KestrelError):
    """A gateway rejected the request with HTTP `status` and the error `code` of the API."""

    def __init__(self, status: int, code: str, message: str) -> None:
        super().__init__(status, code, message)
        self.status = status
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"HTTP {self.status} {self.code}: {self.message}"


class UnavailableError(KestrelError):
    """Every attempt failed. A write may or may not be saved, and can still be saved for 5 s.

    `__cause__` is the last round's reply, preferably a 429, or else its last failure. On Linux, the
    5 s hold even if another thread forks during the write, or a proxy replies before the whole
    request has reached it.
    """
