"""The checker accepts correct histories and names each kind of anomaly."""

import json
from dataclasses import replace

import pytest

from tests.checker.check import HistoryCheck, check_history
from tests.checker.history import NO_RESPONSE, Exchange, load_history, save_history
from tests.checker.report import Bounds, Violation
from tests.harness.images import make_image, make_vector

MERCHANT_ID = 2**62
IMAGE_ID = MERCHANT_ID + 1
IMAGE = make_image(IMAGE_ID, merchant_id=MERCHANT_ID)
RULES_PATH = f"/v1/merchants/{MERCHANT_ID}/visibility"
PRODUCT_PATH = f"/v1/products/{IMAGE_ID}/images"
DELETE = ("/v1/images/delete", {"image_ids": [IMAGE_ID]})


def make_exchange(time, path, request, response, status=200, **fields):
    method = "GET" if request is None else "PUT" if path in (RULES_PATH, PRODUCT_PATH) else "POST"
    request_text = "" if request is None else json.dumps(request)
    return Exchange(
        method, path, request_text, time, time + 0.01, status, json.dumps(response), **fields
    )


def make_write(time, position, path, body, status=200, key=None, **fields):
    reply = {"log_position": str(position)}
    key = key or f"key-{time}"
    return make_exchange(time, path, body, reply, status, idempotency_key=key, **fields)


def make_coverage(as_of_position, watermark=0, cold_status="covered"):
    bounds = [
        ("cold", 1, watermark, cold_status),
        ("hot", watermark + 1, as_of_position, "covered"),
    ]
    ranges = [
        {"tier": tier, "status": status, "reason": "timeout"}
        | {"from_position": first, "to_position": last}
        | {"from_time": f"T{first}", "to_time": f"T{last}"}
        for tier, first, last, status in bounds
        if first <= last
    ]
    is_full = cold_status == "covered"
    block = {"full": is_full, "watermark": watermark, "as_of_position": as_of_position}
    return {"partial": not is_full, "coverage": block | {"ranges": ranges}}


def make_search(time, coverage, hit_tiers, score=1.0, **fields):
    request = {"vector": IMAGE["vector"], "buyer": {"id": "1"}, "merchant_ids": [MERCHANT_ID]}
    hit = {"image_id": IMAGE_ID, "product_id": IMAGE_ID, "merchant_id": MERCHANT_ID, "score": score}
    hits = [hit | {"tier": tier, "uploaded_at": "T2"} for tier in hit_tiers]
    return make_exchange(time, "/v1/search", request | fields, {"hits": hits, **coverage})


def make_count(time, coverage, hot, cold):
    return make_exchange(time, "/v1/count", {}, {"hot": hot, "cold": cold, **coverage})


def make_lookup(time, status, uploaded_at="T2"):
    record = {**IMAGE, "log_position": 2, "listed": True, "uploaded_at": uploaded_at}
    return make_exchange(time, f"/v1/images/{IMAGE_ID}", None, record, status)


PREFIX = [
    make_write(0, 1, RULES_PATH, {"mode": "public"}),
    make_write(1, 2, "/v1/images", {"images": [IMAGE]}, label="probe"),
]


def find_violations(*exchanges, is_only_writer=True):
    check = HistoryCheck([*PREFIX, *exchanges])
    check.check_exchanges(is_only_writer)
    return set(check.report.violations)


def test_correct_history_passes():
    assert not find_violations(
        make_search(2, make_coverage(2), ["hot"]),
        make_search(3, make_coverage(3, watermark=2), ["cold"]),
        make_search(4, make_coverage(3, watermark=2, cold_status="missing"), []),
        make_count(5, make_coverage(3, watermark=2), hot=0, cold=1),
        make_write(10, 4, *DELETE),
        make_search(13, make_coverage(3), ["hot"]),
        replace(make_lookup(13, 200), gateway_url="another"),
        make_search(20, make_coverage(4), []),
        make_lookup(20, 404),
    )


@pytest.mark.parametrize(
    "exchange",
    [
        make_lookup(10, 404),
        make_write(10, 2, *DELETE),
        make_write(10, 7, "/v1/images", {"images": [IMAGE]}, key="key-1"),
        make_exchange(10, RULES_PATH, None, {}, 404),
        make_exchange(10, f"/v1/merchants/{MERCHANT_ID}/images", None, {"images": []}),
        make_exchange(10, "/v1/search", {"image_id": IMAGE_ID, "buyer": {"id": "1"}}, {}, 404),
    ],
)
def test_lost_write_is_reported(exchange):
    assert find_violations(exchange) == {Violation.LOST_WRITE}


@pytest.mark.parametrize(
    ("path", "body", "expected"),
    [
        (*DELETE, Violation.REMOVED_ITEM_SHOWN),
        ("/v1/products/delist", {"product_ids": [IMAGE_ID]}, Violation.REMOVED_ITEM_SHOWN),
        ("/v1/products/delete", {"product_ids": [IMAGE_ID]}, Violation.REMOVED_ITEM_SHOWN),
        ("/v1/merchants/delete", {"merchant_ids": [MERCHANT_ID]}, Violation.REMOVED_ITEM_SHOWN),
        (RULES_PATH, {"mode": "suspended"}, Violation.HIDDEN_ITEM_SHOWN),
        (RULES_PATH, {"mode": "approved_only"}, Violation.HIDDEN_ITEM_SHOWN),
        (RULES_PATH, {"mode": "public", "blocked_buyers": ["1"]}, Violation.HIDDEN_ITEM_SHOWN),
        (RULES_PATH, {"mode": "public", "excluded_regions": ["DE"]}, Violation.HIDDEN_ITEM_SHOWN),
    ],
)
def test_item_shown_after_five_seconds_is_reported(path, body, expected):
    removal = make_write(10, 3, path, body)
    assert find_violations(removal, make_search(15.1, make_coverage(3), ["hot"])) == {expected}
    stale_search = make_search(15.1, make_coverage(2), ["hot"])
    assert find_violations(removal, stale_search) == {expected, Violation.STALE_ANSWER}


@pytest.mark.parametrize(
    "exchange",
    [
        make_search(2, make_coverage(3, watermark=2), ["hot", "cold"]),
        make_search(2, make_coverage(3, watermark=2), ["hot"]),
        make_count(2, make_coverage(3, watermark=2), hot=1, cold=1),
        make_count(2, make_coverage(3, watermark=2), hot=0, cold=0),
    ],
)
def test_tier_overlap_or_gap_is_reported(exchange):
    assert find_violations(exchange) == {Violation.BOTH_TIERS_OR_NEITHER}


def test_count_of_other_clients_may_change_by_one_per_position():
    first = make_count(2, make_coverage(10), hot=500, cold=0)
    plausible = make_count(3, make_coverage(15), hot=505, cold=0)
    doubled = make_count(3, make_coverage(15, watermark=9), hot=500, cold=500)
    assert not find_violations(first, plausible, is_only_writer=False)
    assert find_violations(first, doubled, is_only_writer=False) == {
        Violation.BOTH_TIERS_OR_NEITHER
    }


@pytest.mark.parametrize(
    "exchanges",
    [
        [make_search(2, make_coverage(3, watermark=2), [])],
        [make_search(2, make_coverage(3, 2, "missing") | {"partial": False}, [])],
        [make_count(2, make_coverage(3), hot=1, cold=0), make_lookup(2, 200, uploaded_at="T9")],
        [make_search(2, make_coverage(3, 2, "missing"), [], allow_partial=False)],
        [make_search(2, make_coverage(3), [], uploaded_after="T1"), make_lookup(2, 200)],
    ],
)
def test_overstated_coverage_is_reported(exchanges):
    assert find_violations(*exchanges) == {Violation.OVERSTATED_COVERAGE}


def test_range_that_claims_the_time_of_an_uncovered_upload_is_reported():
    coverage = make_coverage(4, watermark=2, cold_status="missing")
    coverage["coverage"]["ranges"][1]["from_time"] = "T1"
    exchanges = (make_search(2, coverage, []), make_lookup(2, 200))
    assert find_violations(*exchanges) == {Violation.OVERSTATED_COVERAGE}


@pytest.mark.parametrize(
    "exchanges",
    [
        [make_search(2, make_coverage(3), ["hot"]), make_lookup(2, 200, uploaded_at="T1")],
        [make_search(2, make_coverage(3), ["hot"], uploaded_before="T2")],
        [make_lookup(2, 200), make_lookup(3, 200, uploaded_at="T3")],
    ],
)
def test_wrong_upload_time_is_reported(exchanges):
    assert find_violations(*exchanges) == {Violation.WRONG_ANSWER}


def test_hit_of_a_wrong_category_is_reported():
    assert not find_violations(make_search(2, make_coverage(2), [], category_ids=[1]))
    search = make_search(2, make_coverage(2), ["hot"], category_ids=[1])
    assert find_violations(search) == {Violation.WRONG_ANSWER}
    replacement = make_write(2, 3, "/v1/images", {"images": [IMAGE | {"category_id": 1}]})
    search = make_search(3, make_coverage(3), ["hot"])
    assert find_violations(replacement, search) == {Violation.WRONG_ANSWER}


def test_hits_beyond_the_merchant_cap_are_reported():
    other_id = IMAGE_ID + 1
    other_image = IMAGE | {"image_id": other_id, "product_id": other_id}
    upload = make_write(2, 3, "/v1/images", {"images": [other_image]})

    def check_search(max_per_merchant, image_ids):
        search = make_search(3, make_coverage(3), ["hot"], max_per_merchant=max_per_merchant)
        answer = search.parse_response()
        hits = [answer["hits"][0] | {"image_id": each, "product_id": each} for each in image_ids]
        response_text = json.dumps(answer | {"hits": hits})
        return find_violations(upload, replace(search, response_text=response_text))

    assert not check_search(1, [IMAGE_ID])
    assert not check_search(2, [IMAGE_ID, other_id])
    assert check_search(1, [IMAGE_ID, other_id]) == {Violation.WRONG_ANSWER}
    assert check_search(2, [IMAGE_ID]) == {Violation.OVERSTATED_COVERAGE}


def test_catalog_read_must_reflect_the_writes_of_its_own_gateway():
    exchanges = (make_write(10, 3, *DELETE), make_lookup(11, 200))
    assert find_violations(*exchanges) == {Violation.REMOVED_ITEM_SHOWN}


def test_replaced_vector_is_reported():
    replacement = make_write(2, 3, "/v1/images", {"images": [IMAGE | {"vector": make_vector(1)}]})
    search = make_search(3, make_coverage(3), ["hot"], score=1.0)
    assert find_violations(replacement, search) == {Violation.WRONG_ANSWER}


def make_replacement(time, last_position, image_ids):
    images = [{"image_id": image_id, "vector": make_vector(image_id)} for image_id in image_ids]
    body = {"merchant_id": MERCHANT_ID, "images": images}
    return make_write(time, last_position, PRODUCT_PATH, body)


def make_product_list(time, positions):
    """The image at position p has the ID IMAGE_ID + p - 2."""
    fields = {"product_id": IMAGE_ID, "listed": True, "uploaded_at": "T2"}
    images = [
        fields | {"image_id": IMAGE_ID + position - 2, "log_position": position}
        for position in positions
    ]
    return replace(make_exchange(time, PRODUCT_PATH, None, {"images": images}), gateway_url="other")


@pytest.mark.parametrize(
    ("positions", "is_valid"),
    [([2], True), ([3, 4], True), ([], False), ([3], False), ([2, 3, 4], False)],
)
def test_list_during_a_replacement_must_be_the_old_or_the_new_set(positions, is_valid):
    replacement = make_replacement(10, 4, [IMAGE_ID + 1, IMAGE_ID + 2])
    violations = find_violations(replacement, make_product_list(11, positions))
    assert violations == (set() if is_valid else {Violation.LOST_WRITE})


def test_empty_replacement_deletes_the_product():
    replacement = make_replacement(10, 3, [])
    assert not find_violations(replacement, make_product_list(20, []))
    assert find_violations(replacement, make_product_list(20, [2])) == {
        Violation.REMOVED_ITEM_SHOWN
    }


def test_position_inside_a_replacement_is_reported():
    replacement = make_replacement(10, 4, [IMAGE_ID + 1, IMAGE_ID + 2])
    assert not find_violations(replacement, make_count(11, make_coverage(4, 4), hot=0, cold=2))
    for count in (
        make_count(11, make_coverage(4, watermark=3), hot=1, cold=1),
        make_count(11, make_coverage(3), hot=1, cold=0),
    ):
        assert find_violations(replacement, count) == {Violation.WRONG_ANSWER}


def test_only_an_indeterminate_write_may_take_effect_without_acknowledgement():
    lookup = make_lookup(10, 404)
    assert not find_violations(make_write(2, 0, *DELETE, status=NO_RESPONSE), lookup)
    assert find_violations(make_write(2, 0, *DELETE, status=429), lookup) == {Violation.LOST_WRITE}


def test_run_without_evidence_fails():
    report = check_history(PREFIX, Bounds(), is_only_writer=True)
    assert report.violations[Violation.BOUND_EXCEEDED] == [
        "unaudited_merchants=1",
        "checked_hits=0",
        "searchable_p95_s=inf > 5",
    ]
    assert report.format_verdict().startswith("verdict: FAIL")


def test_saved_history_loads_unchanged(tmp_path):
    save_history(PREFIX, tmp_path / "history.jsonl")
    assert load_history(tmp_path / "history.jsonl") == PREFIX


def make_versioned_write(time, position, action, version, is_stale, key=None):
    body = {"product_ids": [IMAGE_ID], "versions": [version]}
    reply = {"log_position": str(position), "stale_ids": [str(IMAGE_ID)] * is_stale}
    path = f"/v1/products/{action}"
    return make_exchange(time, path, body, reply, idempotency_key=key or f"key-{time}")


@pytest.mark.parametrize(
    ("exchange", "expected"),
    [
        (make_versioned_write(20, 3, "delist", 5, is_stale=True), set()),
        (make_versioned_write(20, 4, "delete", 1, is_stale=False), set()),
        (make_versioned_write(20, 4, "delist", 5, is_stale=False), {Violation.LOST_WRITE}),
        (make_versioned_write(20, 3, "delist", 6, is_stale=True), {Violation.LOST_WRITE}),
        (make_versioned_write(20, 3, "relist", 5, True, key="key-10"), {Violation.WRONG_ANSWER}),
    ],
)
def test_stale_ids_must_follow_the_stored_version(exchange, expected):
    assert find_violations(make_versioned_write(10, 3, "relist", 5, False), exchange) == expected


def test_stale_item_must_have_no_effect():
    writes = [
        make_versioned_write(10, 3, "delist", 5, is_stale=False),
        make_versioned_write(11, 3, "relist", 4, is_stale=True),
    ]
    assert not find_violations(*writes, make_search(20, make_coverage(3), []))
    search = make_search(20, make_coverage(3), ["hot"])
    assert find_violations(*writes, search) == {Violation.REMOVED_ITEM_SHOWN}


def test_hit_of_the_excluded_source_product_is_reported():
    search = make_search(
        2, make_coverage(2), ["hot"], image_id=IMAGE_ID, exclude_source_product=True
    )
    assert find_violations(search) == {Violation.WRONG_ANSWER}
