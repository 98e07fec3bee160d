"""The change-feed example with malformed, refused and missing events."""

import json
import threading
from unittest.mock import Mock

import pytest

from change_feed import apply_events, find_differences, read_events
from kestrel_search import ApiError, Client, UnavailableError, WriteResult
from tests.harness.images import make_vector
from tests.integration.test_keep_unchanged import get_image

IMAGE = {"image_id": 1, "vector": make_vector(1)}
UPLOAD = {"type": "images", "id": 1, "sequence": 1, "merchant_id": 1, "images": [IMAGE]}
DELISTING = {"type": "listing", "id": 2, "sequence": 2, "listed": False}
RULES = {"type": "rules", "id": 1, "sequence": 3, "mode": "public"}


@pytest.fixture
def mock_client():
    names = ("delist_products", "relist_products", "replace_rules", "replace_product_images")
    return Mock(Client, **{f"{name}.return_value": WriteResult(1) for name in names})


@pytest.mark.parametrize(
    "event",
    [
        RULES | {"excluded_regions": "DE"},
        RULES | {"blocked_buyers": "77"},
        RULES | {"blocked_buyers": [2.0**60]},
        RULES | {"block_buyers": [7]},
        DELISTING | {"listed": "false"},
        DELISTING | {"listed": True, "sequence": None},
        UPLOAD | {"images": [IMAGE | {"deleted": True}]},
    ],
)
def test_malformed_event_is_reported_and_later_ones_apply(mock_client, capsys, event):
    assert apply_events(mock_client, [event, DELISTING]) == {"invalid": 1, "applied": 1}
    assert [call[0] for call in mock_client.method_calls] == ["delist_products"]
    assert f"sequence={event['sequence']}" in capsys.readouterr().err


@pytest.mark.parametrize(
    "line",
    [
        json.dumps(DELISTING)[:-1] + ', "listed": true}',
        json.dumps(UPLOAD | {"images": [{"image_id": 1, "vector": [10**400] * 64}]}),
        "[" * 100_000,
    ],
    ids=["duplicate_field", "long_integer", "deep_nesting"],
)
def test_invalid_line_is_skipped(mock_client, line):
    events = read_events([line.encode(), json.dumps(DELISTING).encode()])
    assert apply_events(mock_client, events) == {"invalid": 1, "applied": 1}


def test_nesting_of_any_depth_is_skipped(mock_client):
    values = ["[" * depth + "]" * depth for depth in range(800, 1100)]
    lines = [f'{{"type": "listing", "id": {v}, "sequence": 1, "listed": true}}' for v in values]
    events = read_events(line.encode() for line in [*lines, *values, json.dumps(DELISTING)])
    assert apply_events(mock_client, events) == {"invalid": 600, "applied": 1}


@pytest.mark.parametrize("status", [409, 429, 503, 507])
def test_refused_uploads_wait_behind_one_probe_and_apply_while_idle(mock_client, status):
    event_count = 100
    error = ApiError(status, "incomplete_coverage" if status == 503 else "code", "message")
    if status in (429, 503):
        cause, error = error, UnavailableError()
        error.__cause__ = cause
    is_probed, is_saved = threading.Event(), threading.Event()
    refused_ids, saved_ids = [], []

    def upload_images(product_id, *arguments, **options):
        if not mock_client.delist_products.called:
            refused_ids.append(product_id)
            if len(refused_ids) > len(set(refused_ids)):
                is_probed.set()
            raise error
        saved_ids.append(product_id)
        if len(saved_ids) == event_count:
            is_saved.set()
        return WriteResult(1)

    def generate_events():
        yield from (UPLOAD | {"id": index} for index in range(event_count))
        assert is_probed.wait(30)
        yield DELISTING
        assert is_saved.wait(30)

    mock_client.replace_product_images.side_effect = upload_images
    assert apply_events(mock_client, generate_events()) == {"applied": event_count + 1}
    assert len(refused_ids) < 1.5 * event_count


def test_verify_compares_merchant_category_and_vector(cluster):
    client = Client(cluster.gateway.url, cluster.admin_key)
    apply_events(client, [RULES, UPLOAD])
    assert list(find_differences(client, [RULES, UPLOAD])) == []
    for change in (
        {"merchant_id": 2},
        {"images": [IMAGE | {"category_id": 3}]},
        {"images": [IMAGE | {"vector": make_vector(2)}]},
    ):
        newest = UPLOAD | change | {"sequence": 9}
        assert list(find_differences(client, [UPLOAD, newest])) == [newest]


def test_repeated_images_stay_in_the_cold_tier(cluster):
    client = Client(cluster.gateway.url, cluster.admin_key)
    client.declare_attribute("price", "integer")
    apply_events(client, [RULES, UPLOAD])
    uploaded_at = get_image(cluster.gateway, 1)["uploaded_at"]
    cluster.gateway.run_handoff(int(cluster.gateway.get_status()["commit_position"]))
    apply_events(client, [UPLOAD | {"sequence": 2, "attributes": {"price": 5}}])
    image = get_image(cluster.gateway, 1)
    assert (image["tier"], image["uploaded_at"]) == ("cold", uploaded_at)
    assert image["attributes"] == {"price": 5}
