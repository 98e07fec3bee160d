"""Sends a request to one of several gateways, with failover and retries."""

import json
import os
import random
import time
from collections.abc import Sequence
from functools import partial

import urllib3

from kestrel_search.connections import StaleConnectionError, create_pool_manager
from kestrel_search.errors import ApiError, UnavailableError
from kestrel_search.models import Json

RETRYABLE_STATUSES = frozenset({408, 429, 502, 503, 504})
TOO_MANY_REQUESTS = 429
INSUFFICIENT_STORAGE = 507
FIRST_BACKOFF_S = 0.05
MAX_BACKOFF_S = 2.0
# For this long, a write that got 429 does not wait for a gateway that timed out or sent a 5xx.
FAULTY_DURATION_S = 60.0

_fork_count = 0


def _count_fork() -> None:
    global _fork_count
    _fork_count += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_parent=_count_fork)


class Transport:
    """Thread-safe. Uses one gateway until a request to it fails."""

    def __init__(
        self,
        urls: Sequence[str],
        api_key: str,
        ca_file: str | os.PathLike[str] | None,
        send_timeout_s: float,
    ) -> None:
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"urls must be one or more http:// or https:// URLs, got {urls!r}")
        self._urls = [url.rstrip("/") for url in urls]
        self._current_index = random.randrange(len(urls))
        self._faulty_until = [0.0] * len(urls)
        self._headers = {
            "Authorization": f"Bearer {api_key.strip()}",
            "Content-Type": "application/json",
        }
        self._ca_file = os.fspath(ca_file) if ca_file else None
        self._send_timeout_s = send_timeout_s
        self._pools: dict[tuple[int, int], urllib3.PoolManager] = {}

    def close(self) -> None:
        self._get_pool().clear()

    def _get_pool(self) -> urllib3.PoolManager:
        """After a fork, neither process uses the sockets that they share.

        The child would read its parent's replies, and the parent could not abort a request.
        """
        key = (os.getpid(), _fork_count)
        pool = self._pools.get(key)
        if pool is None:
            pool = create_pool_manager(len(self._urls), self._ca_file, self._send_timeout_s)
            self._pools = {key: pool}
        return pool

    def _send_attempt(
        self,
        method: str,
        url: str,
        payload: bytes | None,
        headers: dict[str, str],
        timeout_s: float,
    ) -> urllib3.BaseHTTPResponse:
        """Repeat a read once if a load balancer or gateway had dropped its idle connection."""
        pool = self._get_pool()
        send = partial(pool.request, method, url, body=payload, headers=headers, timeout=timeout_s)
        try:
            return send()
        except urllib3.exceptions.ProtocolError as error:
            if not isinstance(error.args[-1], StaleConnectionError):
                raise
            pool.clear()  # The other connections have been idle for longer.
            if "Idempotency-Key" in headers:
                raise  # The caller must know that this attempt may be saved.
        return send()

    def _list_gateways(self) -> list[tuple[bool, int]]:
        """Return (is_faulty, index) of each gateway, in the order of the attempts."""
        now, first_index, count = time.monotonic(), self._current_index, len(self._urls)
        indexes = [(first_index + offset) % count for offset in range(count)]
        gateways = [(now < self._faulty_until[index], index) for index in indexes]
        return sorted(gateways, key=lambda gateway: gateway[0])

    def send_request(
        self,
        method: str,
        path: str,
        body: Json | None,
        attempt_timeout_s: float,
        retry_timeout_s: float = 0,
        idempotency_key: str | None = None,
        request_id: str | None = None,
    ) -> Json:
        """Try each gateway once, then repeat with backoff for up to `retry_timeout_s`."""
        payload = None if body is None else json.dumps(body, separators=(",", ":")).encode()
        headers = self._headers | ({"Idempotency-Key": idempotency_key} if idempotency_key else {})
        headers |= {"X-Request-Id": request_id} if request_id else {}
        deadline = time.monotonic() + retry_timeout_s
        backoff_s = FIRST_BACKOFF_S
        may_be_saved = False  # By an earlier attempt.
        while True:
            delay_s = random.uniform(backoff_s / 2, backoff_s)
            retry_delays_s = []
            last_error: Exception | None = None
            for is_faulty, index in self._list_gateways():
                if is_faulty and idempotency_key and _is_throttled(last_error):
                    break
                url = self._urls[index] + path
                start_time = time.monotonic()
                try:
                    response = self._send_attempt(method, url, payload, headers, attempt_timeout_s)
                except urllib3.exceptions.HTTPError as error:
                    # A gateway's reply says more than another one's silence.
                    last_error = last_error if isinstance(last_error, ApiError) else error
                    may_be_saved |= not isinstance(error, urllib3.exceptions.ConnectTimeoutError)
                    if time.monotonic() - start_time >= attempt_timeout_s:
                        self._faulty_until[index] = time.monotonic() + FAULTY_DURATION_S
                    continue
                if response.status < 300:
                    try:
                        reply: Json = response.json()
                    except ValueError as error:  # A proxy truncated the reply.
                        last_error, may_be_saved = error, True
                        continue
                    self._current_index, self._faulty_until[index] = index, 0
                    return reply
                refusal = _parse_error(response)
                may_be_saved |= response.status >= 500 and response.status != INSUFFICIENT_STORAGE
                if response.status not in RETRYABLE_STATUSES:
                    self._current_index = index
                    if idempotency_key and may_be_saved:
                        message = f"{method} {path}: an attempt may be saved, despite {refusal}"
                        raise UnavailableError(message) from refusal
                    raise refusal
                if (retry_after := response.headers.get("Retry-After", "")).isdecimal():
                    refusal.retry_after_s = int(retry_after)
                    retry_delays_s.append(int(retry_after))
                if refusal.code == "deletion_in_progress":
                    deadline, backoff_s = time.monotonic() + retry_timeout_s, FIRST_BACKOFF_S
                elif response.status >= 500:
                    self._faulty_until[index] = time.monotonic() + FAULTY_DURATION_S
                # A 429 shows that the cluster runs, whatever another gateway lacks.
                last_error = last_error if _is_throttled(last_error) else refusal
            delay_s = max([delay_s, *retry_delays_s])
            if time.monotonic() + delay_s > deadline:
                failure = UnavailableError(f"{method} {path}: {last_error}")
                failure.retry_after_s = max(retry_delays_s, default=None)
                raise failure from last_error
            time.sleep(delay_s)
            backoff_s = min(2 * backoff_s, MAX_BACKOFF_S)


def _is_throttled(error: Exception | None) -> bool:
    return isinstance(error, ApiError) and error.status == TOO_MANY_REQUESTS


def _parse_error(response: urllib3.BaseHTTPResponse) -> ApiError:
    try:
        error = response.json()["error"]
        return ApiError(response.status, error["code"], error["message"])
    except (ValueError, KeyError, TypeError):  # The error page of a proxy.
        return ApiError(response.status, "unknown", response.data[:200].decode(errors="replace"))
