"""The tags of a stale change count toward an attribute's limit."""

import pytest

from tests.known_issues.expectation import check_promise, known_issue

MAX_TAG_COUNT = 256
PATH = "/v1/products/attributes"
STALE_TAGS_ISSUE = known_issue(reason="a record keeps the new tags of its stale items")


@pytest.mark.parametrize("has_other_item", [False, pytest.param(True, marks=STALE_TAGS_ISSUE)])
def test_stale_change_adds_no_tag(cluster, has_other_item):
    gateway = cluster.gateway
    gateway.declare_attribute("colors", "tags")
    gateway.change_attributes("product", [1], version=2)
    tags = [f"tag{index}" for index in range(MAX_TAG_COUNT)]
    changes = [{"product_id": 1, "set": {"colors": tags}, "version": 1}]
    if has_other_item:
        changes.append({"product_id": 2, "unset": ["colors"]})
    assert gateway.call_endpoint("POST", PATH, {"changes": changes})["stale_ids"] == ["1"]
    body = {"changes": [{"product_id": 1, "set": {"colors": ["red"]}}]}
    response = gateway.send_request("POST", PATH, body)
    assert response.status == 200 or "distinct tags" in response.text
    check_promise(response.status == 200, "the first tag that a product would have gets 400")
