"""Declarations, attribute writes and filters through the HTTP API."""

import json
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.harness.gateway import DEFAULT_BUYER, Gateway
from tests.harness.images import get_hit_ids, make_image, make_images, make_vector
from tests.harness.polling import wait_until
from tests.integration.test_backup import prepare_restored_cluster

QUERY = make_vector(0)
DECLARATIONS = [
    {"name": "price", "type": "integer", "target": "product"},
    {"name": "in_stock", "type": "boolean", "target": "product"},
    {"name": "colors", "type": "tags", "target": "product"},
    {"name": "rating", "type": "integer", "target": "merchant"},
    {"name": "verified", "type": "boolean", "target": "merchant"},
    {"name": "ship_from", "type": "tags", "target": "merchant"},
]
MERCHANT_NAMES = {"price": "rating", "in_stock": "verified", "colors": "ship_from"}
TEXT_TAG = '<b>"é",\n=1\\'
# Product and merchant i have VALUES[i], and the images i and 10 + i, one in each tier.
VALUES = {
    1: {"price": -(2**31), "in_stock": False, "colors": ["red"]},
    2: {"price": 0, "in_stock": True, "colors": ["Red", "blue", "red"]},
    3: {"price": 990, "colors": [TEXT_TAG, "blue"]},
    4: {"price": 2**31 - 1, "in_stock": True},
    5: {},
}
FILTERS = [
    ({}, [1, 2, 3, 4, 5]),
    ({"price": {}}, [1, 2, 3, 4, 5]),
    ({"price": {"eq": 0}}, [2]),
    ({"price": {"gte": -(2**31)}}, [1, 2, 3, 4]),
    ({"price": {"gt": 0, "lte": 990}}, [3]),
    ({"price": {"gte": 0, "lt": 990}}, [2]),
    ({"price": {"gt": 2**31 - 1}}, []),
    ({"price": {"lt": -(2**31)}}, []),
    ({"price": {"in": [2**31 - 1, 7, 0, 0]}}, [2, 4]),
    ({"price": {"in": [0, 990], "gt": 0}}, [3]),
    ({"price": {"in": []}}, []),
    ({"in_stock": {"eq": False}}, [1]),
    ({"in_stock": {"eq": True}, "price": {"lte": 5}}, [2]),
    ({"colors": {"any": ["Red", TEXT_TAG, "unused"]}}, [2, 3]),
    ({"colors": {"any": ["unused"]}}, []),
    ({"colors": {"any": []}}, []),
    ({"colors": {"all": ["red", "blue"]}}, [2]),
    ({"colors": {"all": ["red", "unused"]}}, []),
    ({"colors": {"all": [], "none": []}}, [1, 2, 3, 4, 5]),
    ({"colors": {"none": ["blue", "unused"]}}, [1, 4, 5]),
    ({"colors": {"any": ["blue"], "none": ["red"]}}, [3]),
]


def rename_for_merchants(values, prefix=""):
    return {prefix + MERCHANT_NAMES[name]: value for name, value in values.items()}


def declare_attributes(gateway):
    for declaration in DECLARATIONS:
        gateway.call_endpoint("POST", "/v1/admin/attributes", declaration)


def load_catalog(gateway):
    declare_attributes(gateway)
    gateway.change_visibility(VALUES, mode="public")
    for offset in (0, 10):
        position = gateway.upload_images(
            make_image(offset + index, product_id=index, merchant_id=index, attributes=values)
            for index, values in VALUES.items()
        )
        if offset == 0:
            gateway.run_handoff(position)
    for index, values in VALUES.items():
        position = gateway.change_attributes("merchant", [index], set=rename_for_merchants(values))
    return position


def search_images(gateway, position, **fields):
    answer = gateway.search_until_complete(
        QUERY, group_by="none", limit=100, min_log_position=position, **fields
    )
    return sorted(get_hit_ids(answer))


def check_catalog(gateway, position):
    for conditions, ids in FILTERS:
        for body in (conditions, rename_for_merchants(conditions, "merchant.")):
            actual_ids = search_images(gateway, position, filter=body)
            assert actual_ids == ids + [10 + index for index in ids], body
    answer = gateway.search_until_complete(QUERY, group_by="none")
    for hit in answer["hits"]:
        assert hit["attributes"] == VALUES[int(hit["product_id"])]
        assert get_attributes(gateway, hit["image_id"]) == hit["attributes"]
    for index, values in VALUES.items():
        assert get_merchant_attributes(gateway, index) == rename_for_merchants(values)
    assert gateway.call_endpoint("GET", "/v1/admin/attributes") == {"attributes": DECLARATIONS}


def get_attributes(gateway, image_id):
    return wait_until(lambda: gateway.call_endpoint("GET", f"/v1/images/{image_id}"), "image")[
        "attributes"
    ]


def get_merchant_attributes(gateway, merchant_id):
    return gateway.call_endpoint("GET", f"/v1/merchants/{merchant_id}/attributes")["attributes"]


def send_changes(gateway, target, *changes, key=None):
    headers = {"Idempotency-Key": key} if key else {}
    return gateway.send_request("POST", f"/v1/{target}s/attributes", {"changes": changes}, headers)


@pytest.fixture(scope="module")
def catalog(module_cluster):
    """The gateway and position of a catalog that no test changes."""
    return module_cluster.gateway, load_catalog(module_cluster.gateway)


def test_filters_of_both_targets_in_both_tiers(catalog):
    check_catalog(*catalog)


def test_filters_combine_with_each_other(catalog):
    conditions = {"in_stock": {"eq": True}, "merchant.ship_from": {"none": ["red"]}}
    assert search_images(*catalog, filter=conditions) == [4, 14]
    assert search_images(*catalog, exclude_merchant_ids=[5, "1", 2, 77]) == [3, 4, 13, 14]
    assert len(search_images(*catalog, exclude_merchant_ids=[])) == 10
    assert search_images(*catalog, merchant_ids=[1, 2], exclude_merchant_ids=[2]) == [1, 11]
    assert search_images(*catalog, merchant_ids=[2], exclude_merchant_ids=[2]) == []
    # The source image need not pass the filter.
    body = {"image_id": 1, "buyer": DEFAULT_BUYER, "filter": conditions, "timeout_ms": 5000}
    answer = catalog[0].call_endpoint("POST", "/v1/search", body)
    assert [hit["product_id"] for hit in answer["hits"]] == ["4"]


def test_invalid_input_names_the_attribute_and_value_and_changes_nothing(catalog):
    gateway, _ = catalog

    def check_refusal(path, body, *texts, method="POST"):
        response = gateway.send_request(method, path, body)
        assert response.error == (400, "invalid_argument"), body
        assert all(text in response.body["error"]["message"] for text in texts), response.text

    for name, value, excerpt in [
        ("price", 2**31, "2147483648"),
        ("price", 9.9, "9.9"),
        ("price", "990", '"990"'),
        ("price", True, "true"),
        ("price", None, "null"),
        ("in_stock", 1, "1"),
        ("colors", "red", '"red"'),
        ("colors", ["new", 5], "5"),
        ("colors", [""], '""'),
        ("colors", ["é" * 17], "é" * 17),
        ("colors", [f"tag-{index}" for index in range(257)], "tag-252"),
        ("weight", 70, "70"),
        ("rating", 5, "merchants"),
    ]:
        values = {name: value}
        changes = [{"product_id": 1, "set": {"price": 1}}, {"product_id": 2, "set": values}]
        check_refusal("/v1/products/attributes", {"changes": changes}, "changes[1]", name, excerpt)
        check_refusal("/v1/images", {"images": [make_image(1, attributes=values)]}, name, excerpt)
        body = {"merchant_id": 1, "images": [], "attributes": values}
        check_refusal("/v1/products/1/images", body, name, excerpt, method="PUT")
    for change, text in [
        ({"set": {"rating": 1}, "unset": ["rating"]}, "both contain rating"),
        ({"set": {"ship_from": []}, "unset": ["ship_from"]}, "both contain ship_from"),
        ({"unset": ["weight"]}, "weight"),
        ({"set": {"price": 1}}, "price"),
    ]:
        check_refusal("/v1/merchants/attributes", {"changes": [{"merchant_id": 1} | change]}, text)
    duplicate = '{"changes": [{"merchant_id": 1, "set": {"rating": 1, "rating": 2}}]}'
    check_refusal("/v1/merchants/attributes", duplicate, "rating: duplicate")
    for fields, text in [
        ({"filter": {"weight": {"eq": 1}}}, "weight"),
        ({"filter": {"rating": {"eq": 1}}}, "merchant.rating"),
        ({"filter": {"merchant.price": {"eq": 1}}}, "price belongs to products"),
        ({"filter": {"price": 5}}, "price: expected an object"),
        ({"filter": {"price": {"any": ["a"]}}}, "price.any"),
        ({"filter": {"price": {"lte": 9.5}}}, "9.5"),
        ({"filter": {"price": {"in": list(range(1001))}}}, "price.in"),
        ({"filter": {"in_stock": {"gt": False}}}, "in_stock.gt"),
        ({"filter": {"colors": {"any": "red"}}}, '"red"'),
        ({"exclude_merchant_ids": list(range(1001))}, "exclude_merchant_ids"),
    ]:
        search = {"vector": QUERY, "buyer": DEFAULT_BUYER, "timeout_ms": 5000}
        check_refusal("/v1/search", search | fields, text)
    for name in ("Price", "", "a" * 33, "merchant.a", "category_id"):
        check_refusal("/v1/admin/attributes", {"name": name, "type": "tags"}, name)
    check_catalog(*catalog)


def test_declaration_holds_at_once_on_a_gateway_that_lags(cluster):
    first, second = cluster.gateways
    first.change_visibility([1], mode="public")
    position = first.upload_images(make_images([1]))
    assert (
        "attributes" not in first.search_until_complete(QUERY, min_log_position=position)["hits"][0]
    )
    for index in range(32):
        name = f"a{index}"
        first.declare_attribute(name, "boolean", "merchant")
        if index % 2:
            second.change_attributes("merchant", [1], set={name: True})
        else:
            conditions = {f"merchant.{name}": {"eq": True}}
            assert second.search_vector(QUERY, filter=conditions, timeout_ms=5000)["hits"] == []
    for body, status in [
        ({"name": "a0", "type": "boolean", "target": "merchant"}, 201),
        ({"name": "a0", "type": "boolean"}, 409),
        ({"name": "a0", "type": "tags", "target": "merchant"}, 409),
        ({"name": "a32", "type": "tags"}, 409),
    ]:
        assert second.send_request("POST", "/v1/admin/attributes", body).status == status, body
    reply = first.call_endpoint("POST", "/v1/admin/keys", {"name": "feed", "scopes": ["write"]})
    feed = Gateway(first.url, reply["key"])
    assert feed.send_request("POST", "/v1/admin/attributes", body).status == 403
    feed.change_attributes("merchant", [1], unset=["a1"])


def test_concurrent_writers_fill_the_tags_and_filters_see_each_new_one(cluster):
    gateways = cluster.gateways
    declare_attributes(gateways[0])
    gateways[0].change_visibility(range(64), mode="public")
    gateways[0].upload_images(make_image(index, merchant_id=index) for index in range(64))

    def add_tags(index):
        tags = [f"{index}-{number}" for number in range(4)]
        position = gateways[index % 2].change_attributes(
            "merchant", [index], set={"ship_from": tags}
        )
        # This gateway may encode the filter before it knows the tag.
        other = gateways[1 - index % 2]
        operator_name = "any" if index % 4 < 2 else "none"
        conditions = {"merchant.ship_from": {operator_name: tags[-1:]}}
        ids = search_images(other, position, filter=conditions, timeout_ms=5000)
        assert (ids == [index]) if operator_name == "any" else (index not in ids and len(ids) == 63)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(add_tags, range(64)))
    response = send_changes(
        gateways[0], "merchant", {"merchant_id": 1, "set": {"ship_from": ["x"]}}
    )
    assert response.status == 400 and '"x"' in response.body["error"]["message"]
    gateways[0].change_attributes("merchant", [1], set={"ship_from": ["63-3", "0-0"]})
    assert get_merchant_attributes(gateways[0], 1) == {"ship_from": ["0-0", "63-3"]}


def test_changes_keep_images_in_place_and_uploads_inherit_nothing(cluster):
    gateway = cluster.gateway
    load_catalog(gateway)
    before = gateway.call_endpoint("GET", "/v1/images/2")
    gateway.change_attributes("product", [2, 9], set={"price": 5, "colors": []}, unset=["in_stock"])
    assert gateway.call_endpoint("GET", "/v1/images/2") == before | {"attributes": {"price": 5}}
    position = gateway.upload_images([make_image(9), make_image(12, product_id=2, merchant_id=2)])
    assert search_images(gateway, position, filter={"price": {"eq": 5}}) == [2]

    gateway.write_items("/v1/merchants/delete", "merchant_ids", [3])
    position = gateway.upload_images([make_image(30, merchant_id=3)])
    assert search_images(gateway, position, filter={"merchant.rating": {"eq": 990}}) == [30]


def test_versions_and_idempotency_keys_survive_a_restart(cluster):
    gateway = cluster.gateway
    load_catalog(gateway)

    def replace_product(version, **values):
        images = [{"image_id": 1, "vector": QUERY}]
        body = {"merchant_id": 1, "images": images, "attributes": values, "version": version}
        return gateway.call_endpoint("PUT", "/v1/products/1/images", body)

    requests = {}
    for target, name in [("product", "price"), ("merchant", "rating")]:
        versions = [{"version": 12}, {"version": 11}, {}]
        changes = [{f"{target}_id": 1, "set": {name: 90}} | version for version in versions]
        changes[2][f"{target}_id"] = 2
        reply = send_changes(gateway, target, *changes, key=target).body
        assert reply["stale_ids"] == ["1"]
        requests[target] = changes, reply

    cluster.stop_cluster()
    cluster.start_cluster()
    gateway = cluster.gateway
    for target, (changes, reply) in requests.items():
        assert send_changes(gateway, target, *changes, key=target).body == reply
        assert send_changes(gateway, target, changes[0], key=target).status == 409
        assert send_changes(gateway, target, changes[0]).body["stale_ids"] == ["1"]
    assert get_merchant_attributes(gateway, 1)["rating"] == 90
    assert replace_product(11, price=100, in_stock=True)["stale_ids"] == []
    assert get_attributes(gateway, 1) == {"price": 90, "in_stock": True}
    replace_product(14, price=100)
    late_change = {"product_id": 1, "set": {"price": 80}, "version": 13}
    assert send_changes(gateway, "product", late_change).body["stale_ids"] == ["1"]
    assert get_attributes(gateway, 1) == {"price": 100}


def test_export_and_import_keep_declarations_and_values(start_cluster, tmp_path):
    source = start_cluster()
    load_catalog(source.gateway)
    source.gateway.change_attributes("merchant", [5], version=7)
    source.run_cli("export", "--output", tmp_path / "export")
    lines = (tmp_path / "export/merchant_attributes.jsonl").read_text().splitlines()
    assert json.loads(lines[2])["set"]["ship_from"] == [TEXT_TAG, "blue"]
    source.stop_cluster()

    # The target numbers the attributes and tags differently, and has a newer value.
    gateway = (target := start_cluster()).gateway
    gateway.declare_attribute("ship_from", "tags", "merchant")
    gateway.change_attributes("merchant", [2], set={"ship_from": ["blue", "other"]})
    target.run_cli("import", "--export", tmp_path / "export")
    position = int(gateway.get_status()["commit_position"])
    listed = gateway.call_endpoint("GET", "/v1/admin/attributes")["attributes"]
    assert listed == DECLARATIONS[-1:] + DECLARATIONS[:-1]
    conditions = {"merchant.ship_from": {"any": ["red", TEXT_TAG]}}
    assert search_images(gateway, position, filter=conditions) == [1, 3, 11, 13]
    expected = {"rating": 0, "verified": True, "ship_from": ["blue", "other"]}
    assert get_merchant_attributes(gateway, 2) == expected
    assert send_changes(gateway, "merchant", {"merchant_id": 5, "version": 7}).body["stale_ids"]


def test_restore_keeps_declarations_values_and_versions(cluster, tmp_path):
    gateway = cluster.gateway
    load_catalog(gateway)
    gateway.change_attributes("product", [3], set=VALUES[3], version=7)
    cluster.run_cli("backup", "--output", tmp_path / "backup")
    cluster.stop_cluster()
    with prepare_restored_cluster(tmp_path / "new", "--input", tmp_path / "backup") as restored:
        gateway = restored.gateway
        reply = send_changes(
            gateway, "product", {"product_id": 3, "unset": ["price"], "version": 7}
        )
        assert reply.body["stale_ids"] == ["3"]
        check_catalog(gateway, reply.body["log_position"])
