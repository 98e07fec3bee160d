"""Attributes and filters in the Python client."""

import re

import numpy as np
import pytest

from kestrel_search import Attribute, AttributeChange, Buyer, Client, Rules
from tests.harness.processes import REPOSITORY_ROOT
from tests.python_client.test_operations import VECTORS, create_client


def test_manual_example_and_every_operation(cluster, capsys):
    client = create_client(cluster)
    manual = (REPOSITORY_ROOT / "docs/python-client.md").read_text()
    names = {"client": client, "vectors": VECTORS[:1], "Buyer": Buyer, "Rules": Rules}
    exec(re.findall(r"```python\n(.*?)```", manual, re.DOTALL)[1], names)
    assert capsys.readouterr().out == "{'price_cents': 990}\n"

    client.declare_attribute("ship_from", "tags", "merchant")
    client.change_merchant_attributes([AttributeChange(3, set={"ship_from": ["TR"]})])
    client.declare_attribute("in_stock", "boolean")
    client.declare_attribute("colors", "tags")
    assert client.list_attributes()[1] == Attribute("ship_from", "tags", "merchant")
    ids = np.arange(100, 1300)
    rows = [{"price_cents": index, "in_stock": index % 2 == 0} for index in ids]
    client.upload_images(ids, ids, 3, VECTORS[ids], attributes=rows)
    client.upload_images([1, 2], [1, 2], 3, VECTORS[1:3], attributes={"colors": {"red", "blue"}})
    changes = [AttributeChange(index, unset={"in_stock"}, version=5) for index in ids[:1100]]
    assert client.change_product_attributes(changes[::1099]).stale_ids == []
    position = client.change_product_attributes(changes)
    assert position.stale_ids == [100, 1199]

    def search_ids(**fields):
        result = client.search(
            VECTORS[0], buyer=Buyer(7), min_log_position=position, timeout_ms=5000, **fields
        )
        assert not result.partial
        return sorted(hit.image_id for hit in set(result.hits))

    conditions = {"in_stock": {"eq": np.True_}, "price_cents": {"in": np.arange(1196, 1204)}}
    assert search_ids(filter=conditions) == [1200, 1202]
    assert search_ids(filter={"colors": {"all": ("red", "blue")}}) == [1, 2]
    assert search_ids(exclude_merchant_ids=[3]) == []
    assert client.get_image(1, min_log_position=position).attributes == {"colors": ["blue", "red"]}
    assert client.get_merchant_attributes(3, min_log_position=position) == {"ship_from": ["TR"]}


@pytest.mark.parametrize(
    ("change", "message"),
    [
        (AttributeChange(1, set={"price": 9.9}), r"changes\[1\].set\['price'\].*9.9"),
        (AttributeChange(1, set={"price": 2**31}), "32-bit"),
        (AttributeChange(1, set={"price": None}), "None"),
        (AttributeChange(1, set={"colors": "red"}), "must be a collection"),
        (AttributeChange(1, set={"colors": ["é" * 17]}), "1 to 32 bytes"),
        (AttributeChange(1, set={"colors": iter(["red"])}), "iterator"),
        (AttributeChange(1, unset="price"), "must be a collection"),
        (AttributeChange(1, set={"price": 1}, unset=["price"]), "both contain 'price'"),
    ],
)
def test_invalid_change_is_refused_before_any_request(change, message, monkeypatch):
    client = Client("http://127.0.0.1", "key")
    monkeypatch.setattr(client, "_transport", None)
    with pytest.raises((ValueError, TypeError), match=message):
        client.change_product_attributes([AttributeChange(2), change])
