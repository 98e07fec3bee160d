"""Checks of lookups, lists and rules, which state no position: one recent state must match."""

from collections.abc import Mapping
from urllib.parse import parse_qs, urlsplit

from tests.checker.attribute_model import Values
from tests.checker.history import Exchange, get_image_records
from tests.checker.model import MerchantState, Rules, get_owner_id, parse_rules
from tests.checker.report import Report, Violation
from tests.checker.write_log import FRESHNESS_BOUND_S, WriteLog

# Image ID -> (log position, product ID, category ID, listed).
Listing = Mapping[int, tuple[int, int, int, bool]]


def check_catalog_read(exchange: Exchange, log: WriteLog, report: Report) -> None:
    """Check a GET with status 200 or 404."""
    url = urlsplit(exchange.path)
    _, _, collection, item_id, *suffix = url.path.split("/")
    timeline = log.find_timeline(get_owner_id(int(item_id)), exchange)
    if timeline is None:
        return
    report.counts["catalog_reads"] += 1
    min_position = int(parse_qs(url.query).get("min_log_position", ["0"])[0])
    min_position = max(min_position, log.get_gateway_position(exchange))
    states = log.get_allowed_states(timeline, exchange, FRESHNESS_BOUND_S, min_position)
    if suffix == ["visibility"]:
        rules = parse_rules(exchange.parse_response()) if exchange.status == 200 else Rules()
        if all(rules != state.rules for state in states):
            message = f"got {rules}, expected {states[-1].rules}"
            report.add_violation(Violation.LOST_WRITE, exchange, message)
        return
    if suffix == ["attributes"]:
        _check_attributes(exchange, [state.attributes for state in states], report)
        return
    if collection == "images" and exchange.status == 200:
        images = (state.images.get(int(item_id)) for state in states)
        _check_attributes(exchange, [image.attributes for image in images if image], report)
    expected = [_get_listing(state, collection, int(item_id)) for state in states]
    actual = {
        int(row["image_id"]): (
            int(row["log_position"]),
            int(row["product_id"]),
            row.get("category_id", 0),
            row["listed"],
        )
        for row in get_image_records(exchange)
    }
    if len(actual) < len(get_image_records(exchange)):
        report.add_violation(Violation.BOTH_TIERS_OR_NEITHER, exchange, "an image is listed twice")
    if not any(_matches_state(actual, *pair) for pair in zip(expected, states, strict=True)):
        is_resurrected = any(all(key not in listing for listing in expected) for key in actual)
        kind = Violation.REMOVED_ITEM_SHOWN if is_resurrected else Violation.LOST_WRITE
        unexpected = actual.items() - expected[-1].items()
        absent = expected[-1].items() - actual.items()
        report.add_violation(kind, exchange, f"{unexpected=} {absent=}")


def check_query_image_not_found(exchange: Exchange, log: WriteLog, report: Report) -> None:
    """Check a search by image ID that got 404."""
    request = exchange.parse_request()
    image_id = request["image_id"]
    if timeline := log.find_timeline(get_owner_id(image_id), exchange):
        min_position = request.get("min_log_position", 0)
        states = log.get_allowed_states(timeline, exchange, FRESHNESS_BOUND_S, min_position)
        if all(
            state.is_visible(image_id, request["buyer"])
            and not state.may_lack(state.images[image_id])
            for state in states
        ):
            report.add_violation(Violation.LOST_WRITE, exchange, f"404 for image {image_id}")


def _check_attributes(exchange: Exchange, allowed_values: list[Values], report: Report) -> None:
    values = exchange.parse_response().get("attributes", {})
    if allowed_values and values not in allowed_values:
        message = f"got attributes {values}, expected {allowed_values[-1]}"
        report.add_violation(Violation.LOST_WRITE, exchange, message)


def _matches_state(actual: Listing, expected: Listing, state: MerchantState) -> bool:
    return actual.items() <= expected.items() and all(
        state.may_lack(state.images[image_id]) for image_id in expected.keys() - actual.keys()
    )


def _get_listing(state: MerchantState, collection: str, item_id: int) -> Listing:
    return {
        image_id: (image.position, image.product_id, image.category_id, state.is_listed(image_id))
        for image_id, image in state.images.items()
        if {"images": image_id, "products": image.product_id}.get(collection, item_id) == item_id
    }
