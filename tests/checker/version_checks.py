"""Checks that exactly the items whose version is not above the stored one were called stale."""

from tests.checker.attribute_model import ATTRIBUTE_PATHS, PRODUCT_ATTRIBUTES_PATH
from tests.checker.history import COMMAND, Exchange
from tests.checker.model import DELETE_IMAGES_PATH, DELETE_MERCHANTS_PATH, NO_VERSION, Write
from tests.checker.report import Report, Violation
from tests.checker.write_log import WriteLog, get_changed_id, parse_write


def list_versioned_items(exchange: Exchange) -> list[tuple[str, int, int]]:
    """Return the kind of stored version, the ID and the version of each item."""
    body = exchange.parse_request()
    if exchange.path in ATTRIBUTE_PATHS:  # The workload gives every change a version, or none.
        changes = [change for change in body["changes"] if "version" in change]
        return [(exchange.path, get_changed_id(change), change["version"]) for change in changes]
    *_, item_id, action = exchange.path.split("/")
    kind = {"delete": "images", "delist": "listing", "relist": "listing"}.get(action, action)
    if "version" in body:
        return [(kind, int(item_id), int(body["version"]))]
    if "versions" not in body:
        return []
    if exchange.path in (DELETE_IMAGES_PATH, DELETE_MERCHANTS_PATH):
        kind = exchange.path
    items = zip(parse_write(exchange).items, body["versions"], strict=True)
    return [(kind, int(item_id), int(version)) for item_id, version in items]


def find_saved_version(writes: list[Write], image_id: int, position: int) -> int:
    """Return the version of the image's last upload through `position`, even if it is deleted."""
    for write in reversed(writes):
        is_upload = write.path == "/v1/images" and write.last_position <= position
        if is_upload and any(image["image_id"] == image_id for image in write.items):
            return write.versions[0] if write.versions else NO_VERSION
    return NO_VERSION


def check_refused_deletion(exchange: Exchange, history: list[Exchange], report: Report) -> None:
    """A late deletion of a merchant gets 409 only during a bulk import."""
    report.counts["deletions_during_import"] += 1
    if "versions" not in exchange.parse_request() or not any(
        row.method == COMMAND
        and row.path.endswith("import")
        and row.sent_at < exchange.received_at
        and exchange.sent_at < row.received_at
        for row in history
    ):
        report.add_violation(
            Violation.WRONG_ANSWER, exchange, f"HTTP 409: {exchange.response_text}"
        )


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
        timeline = log.find_timeline(parse_write(exchange).merchant_id, exchange)
        position = get_log_order(exchange)[0]
        if timeline is None or position > log.max_position:
            continue
        expected_ids = []
        for kind, item_id, version in list_versioned_items(exchange):
            is_spared = kind == DELETE_IMAGES_PATH and version < find_saved_version(
                timeline.writes, item_id, position
            )
            kinds = (kind, "images") if kind == PRODUCT_ATTRIBUTES_PATH else (kind,)
            stored_version = max(stored_versions.get((each, item_id), NO_VERSION) for each in kinds)
            if is_spared or version <= stored_version:
                expected_ids.append(str(item_id))
            else:
                stored_versions[kind, item_id] = version
        report.counts["versioned_writes"] += 1
        report.counts["stale_items"] += len(expected_ids)
        if (stale_ids := exchange.parse_response().get("stale_ids")) != expected_ids:
            report.add_violation(Violation.LOST_WRITE, exchange, f"{stale_ids=} {expected_ids=}")
        invoked_at = first_attempts[exchange.idempotency_key].sent_at
        if position < (min_position := log.get_acknowledged_position(invoked_at)):
            report.add_violation(Violation.STALE_ANSWER, exchange, f"{min_position=}")
