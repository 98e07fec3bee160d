"""Checks that exactly the items whose version is not above the stored one were called stale."""

from tests.checker.history import Exchange
from tests.checker.report import Report, Violation
from tests.checker.write_log import WriteLog, parse_write


def list_versioned_items(exchange: Exchange) -> list[tuple[str, int, int]]:
    """Return the kind of stored version, the ID and the version of each item."""
    body = exchange.parse_request()
    *_, item_id, action = exchange.path.split("/")
    kind = {"delete": "images", "delist": "listing", "relist": "listing"}.get(action, action)
    if "version" in body:
        return [(kind, int(item_id), int(body["version"]))]
    items = zip(body.get("product_ids", ()), body.get("versions", ()), strict=False)
    return [(kind, int(product_id), int(version)) for product_id, version in items]


def check_versions(history: list[Exchange], log: WriteLog, report: Report) -> None:
    """`history` must be sorted by `sent_at`, and be shorter than the retention of versions."""
    first_attempts: dict[str, Exchange] = {}
    replies: dict[str, Exchange] = {}
    for exchange in history:
        if not (key := exchange.idempotency_key) or not list_versioned_items(exchange):
            continue
        first_attempts.setdefault(key, exchange)
        if exchange.status != 200:
            continue
        if (first := replies.setdefault(key, exchange)).response_text != exchange.response_text:
            message = f"key {key} got {first.response_text}, then {exchange.response_text}"
            report.add_violation(Violation.WRONG_ANSWER, exchange, message)

    def get_log_order(exchange: Exchange) -> tuple[int, bool]:
        """A write with only stale items follows the write whose position it returns."""
        reply = exchange.parse_response()
        is_stale = len(reply.get("stale_ids", ())) == len(list_versioned_items(exchange))
        return int(reply["log_position"]), is_stale

    stored_versions: dict[tuple[str, int], int] = {}
    for exchange in sorted(replies.values(), key=get_log_order):
        expected_ids = []
        for kind, item_id, version in list_versioned_items(exchange):
            if version <= stored_versions.get((kind, item_id), -1):
                expected_ids.append(str(item_id))
            else:
                stored_versions[kind, item_id] = version
        if not log.find_timeline(parse_write(exchange).merchant_id, exchange):
            continue
        report.counts["versioned_writes"] += 1
        report.counts["stale_items"] += len(expected_ids)
        if (stale_ids := exchange.parse_response().get("stale_ids")) != expected_ids:
            report.add_violation(Violation.LOST_WRITE, exchange, f"{stale_ids=} {expected_ids=}")
        invoked_at = first_attempts[exchange.idempotency_key].sent_at
        if get_log_order(exchange)[0] < (min_position := log.get_acknowledged_position(invoked_at)):
            report.add_violation(Violation.STALE_ANSWER, exchange, f"{min_position=}")
