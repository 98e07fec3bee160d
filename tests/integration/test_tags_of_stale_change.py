"""The tags of a stale change do not count toward an attribute's limit."""

import pytest

from tests.harness.images import make_image
from tests.integration.test_keep_unchanged import get_image

MAX_TAG_COUNT = 256
PATH = "/v1/products/attributes"
TAGS = [f"tag{index:03}" for index in range(MAX_TAG_COUNT)]


@pytest.mark.parametrize("other_tags", [None, [], [TAGS[9], TAGS[200]]])
def test_stale_change_adds_no_tag(cluster, other_tags):
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    gateway.declare_attribute("colors", "tags")
    gateway.upload_images([make_image(2, attributes={"colors": TAGS[:1]})])
    gateway.change_attributes("product", [1], version=2)
    changes = [{"product_id": 1, "set": {"colors": TAGS}, "version": 1}]
    if other_tags is not None:
        changes.append({"product_id": 2, "set": {"colors": [TAGS[0], *other_tags]}})
    reply = gateway.call_endpoint("POST", PATH, {"changes": changes})
    assert reply["stale_ids"] == ["1"]
    used_tags = [TAGS[0], *(other_tags or [])]
    assert get_image(gateway, 2, reply["log_position"])["attributes"] == {"colors": used_tags}

    free_tags = [f"free{index}" for index in range(MAX_TAG_COUNT - len(used_tags))]
    gateway.change_attributes("product", [1], set={"colors": free_tags})
    body = {"changes": [{"product_id": 1, "set": {"colors": ["red"]}}]}
    assert "distinct tags" in gateway.send_request("POST", PATH, body).text
