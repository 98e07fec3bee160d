"""Checks that a secret works from 4 s after its creation, and not from 4 s after its revocation."""

import math
from collections import Counter

from tests.checker.history import NO_RESPONSE, Exchange
from tests.checker.report import Report, Violation
from tests.checker.write_log import FRESHNESS_BOUND_S

KEYS_PATH = "/v1/admin/keys"
REFUSAL_STATUSES = (NO_RESPONSE, 401, 429, 503)


def is_key_exchange(exchange: Exchange) -> bool:
    return bool(exchange.key_name) or exchange.path.startswith(KEYS_PATH)


def get_secret_name(key_name: str, rotation_count: int) -> str:
    """Return the `key_name` of the exchanges that use the secret of a key's latest rotation."""
    return f"{key_name}+{rotation_count}" if rotation_count else key_name


def check_keys(history: list[Exchange], report: Report) -> None:
    """`history` must be sorted by `sent_at`, and must not reuse a key's name."""
    created_at: dict[str, float] = {}
    revocation_sent_at: dict[str, float] = {}
    revoked_at: dict[str, float] = {}
    rotation_counts: Counter[str] = Counter()
    for exchange in history:
        if exchange.key_name or not exchange.path.startswith(KEYS_PATH):
            continue
        name, _, action = exchange.path.removeprefix(f"{KEYS_PATH}/").partition("/")
        if exchange.status == 201 and action == "rotate":
            rotation_counts[name] += 1
            created_at[get_secret_name(name, rotation_counts[name])] = exchange.received_at
            report.counts["key_rotations"] += 1
        elif exchange.status == 201:
            created_at[exchange.parse_request()["name"]] = exchange.received_at
        elif exchange.method == "DELETE" or action == "retire":
            for index in range(rotation_counts[name] + (action != "retire")):
                secret_name = get_secret_name(name, index)
                revocation_sent_at.setdefault(secret_name, exchange.sent_at)
                if exchange.status in (200, 404):  # 404 follows an attempt with an unknown outcome.
                    revoked_at.setdefault(secret_name, exchange.received_at)
    for exchange in history:
        if not (name := exchange.key_name):
            continue
        required_time = exchange.sent_at - FRESHNESS_BOUND_S
        if revoked_at.get(name, math.inf) < required_time:
            report.counts["revoked_key_requests"] += 1
            if exchange.status not in REFUSAL_STATUSES:
                age_s = exchange.sent_at - revoked_at[name]
                message = f"HTTP {exchange.status} for key {name}, revoked {age_s:.1f} s earlier"
                report.add_violation(Violation.REVOKED_KEY_ACCEPTED, exchange, message)
        elif (
            exchange.status == 401
            and created_at[name] < required_time
            and exchange.received_at < revocation_sent_at.get(name, math.inf)
        ):
            report.add_violation(Violation.LOST_WRITE, exchange, f"HTTP 401 for valid key {name}")
