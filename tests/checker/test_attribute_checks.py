"""The checker follows attribute values, and reports answers that contradict them."""

import json
from dataclasses import replace

import pytest

from tests.checker.attribute_model import MERCHANT_ATTRIBUTES_PATH, PRODUCT_ATTRIBUTES_PATH
from tests.checker.report import Violation
from tests.checker.test_check import (
    IMAGE,
    IMAGE_ID,
    MERCHANT_ID,
    PRODUCT_PATH,
    find_violations,
    make_coverage,
    make_exchange,
    make_lookup,
    make_search,
    make_write,
)


def edit_response(exchange, **fields):
    return replace(exchange, response_text=json.dumps(exchange.parse_response() | fields))


def make_price_change(time, position, price, version, stale_ids=()):
    body = {"changes": [{"product_id": IMAGE_ID, "set": {"price": price}, "version": version}]}
    write = make_write(time, position, PRODUCT_ATTRIBUTES_PATH, body)
    return edit_response(write, stale_ids=[str(stale_id) for stale_id in stale_ids])


def make_filtered_search(position, hit_values, uploaded_at="T2", **fields):
    search = make_search(20, make_coverage(position), ["hot"] * len(hit_values), **fields)
    hits = zip(search.parse_response()["hits"], hit_values, strict=True)
    return edit_response(
        search,
        hits=[hit | {"attributes": values, "uploaded_at": uploaded_at} for hit, values in hits],
    )


MERCHANT_CHANGE = {"changes": [{"merchant_id": MERCHANT_ID, "set": {"countries": ["TR", "DE"]}}]}
CHANGES = [
    make_price_change(2, 3, 90, 12),
    make_write(3, 4, MERCHANT_ATTRIBUTES_PATH, MERCHANT_CHANGE),
]


@pytest.mark.parametrize(
    ("fields", "matches"),
    [
        ({"filter": {"price": {"lte": 90}, "merchant.countries": {"all": ["DE"]}}}, True),
        ({"filter": {"colors": {"none": ["red"], "all": []}}}, True),
        ({"filter": {"price": {"gt": 90}}}, False),
        ({"filter": {"stock": {"eq": False}}}, False),
        ({"filter": {"merchant.countries": {"none": ["TR"]}}}, False),
        ({"exclude_merchant_ids": [MERCHANT_ID]}, False),
    ],
)
def test_answer_must_hold_exactly_the_matching_images(fields, matches):
    with_hit = find_violations(*CHANGES, make_filtered_search(4, [{"price": 90}], **fields))
    without_hit = find_violations(*CHANGES, make_filtered_search(4, [], **fields))
    assert with_hit == (set() if matches else {Violation.WRONG_ANSWER})
    assert without_hit == ({Violation.OVERSTATED_COVERAGE} if matches else set())


def test_outdated_values_are_reported():
    assert find_violations(*CHANGES, make_filtered_search(4, [{}])) == {Violation.WRONG_ANSWER}
    path = f"/v1/merchants/{MERCHANT_ID}/attributes"
    current = make_exchange(20, path, None, {"attributes": {"countries": ["DE", "TR"]}})
    assert not find_violations(*CHANGES, current)
    assert find_violations(*CHANGES, edit_response(current, attributes={})) == {
        Violation.LOST_WRITE
    }


def test_versions_order_changes_and_replacements():
    def make_replacement(version):
        body = {"merchant_id": MERCHANT_ID, "images": [IMAGE], "version": version}
        write = make_write(4, 5, PRODUCT_PATH, body | {"attributes": {"price": 100}})
        return edit_response(write, stale_ids=[])

    for version, price in [(11, 90), (11, 100), (14, 90), (14, 100)]:
        search = make_filtered_search(5, [{"price": price}], "T5")
        violations = find_violations(*CHANGES, make_replacement(version), search)
        assert (not violations) == ((version == 11) == (price == 90))
    writes = [*CHANGES, make_replacement(14)]
    assert not find_violations(*writes, make_price_change(5, 5, 80, 13, [IMAGE_ID]))
    assert find_violations(*writes, make_price_change(5, 6, 80, 13)) == {Violation.LOST_WRITE}


@pytest.mark.parametrize(("category_id", "expected_position"), [(0, 2), (1, 3)])
def test_only_an_unchanged_image_keeps_its_position(category_id, expected_position):
    image = {"image_id": IMAGE_ID, "vector": IMAGE["vector"], "category_id": category_id}
    body = {"merchant_id": MERCHANT_ID, "images": [image], "keep_unchanged": True}
    replacement = make_write(2, 3, PRODUCT_PATH, body | {"attributes": {"price": 5}})
    for position in (2, 3):
        fields = {"log_position": position, "category_id": category_id}
        lookup = edit_response(make_lookup(20, 200), attributes={"price": 5}, **fields)
        assert (not find_violations(replacement, lookup)) == (position == expected_position)
        assert find_violations(replacement, edit_response(lookup, attributes={}))
