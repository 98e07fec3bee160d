"""An argument that would silently name other items is refused before any request."""

import numpy as np
import pytest

from kestrel_search import Buyer, Client, Rules, VisibilityChange
from kestrel_search.encoding import encode_ids
from tests.python_client.test_retries import start_server  # noqa: F401

VECTOR = np.ones(64)
LIST_CALLS = {
    "image_ids": lambda client, ids: client.upload_images(ids, 1, 1, [VECTOR]),
    "product_ids": lambda client, ids: client.upload_images([1], ids, 1, [VECTOR]),
    "merchant_ids": lambda client, ids: client.upload_images([1], 1, ids, [VECTOR]),
    "image_ids of a product": lambda client, ids: client.replace_product_images(
        1, 1, ids, [VECTOR]
    ),
    "image_ids to delete": Client.delete_images,
    "product_ids to delete": Client.delete_products,
    "product_ids to delist": Client.delist_products,
    "product_ids to relist": Client.relist_products,
    "merchant_ids to delete": Client.delete_merchant_images,
    "merchant_ids filter": lambda client, ids: client.search(
        VECTOR, buyer=Buyer(1), merchant_ids=ids
    ),
    "exclude_product_ids": lambda client, ids: client.search(
        VECTOR, buyer=Buyer(1), exclude_product_ids=ids
    ),
    "blocked_buyers": lambda client, ids: client.replace_rules(1, Rules("public", [], ids)),
    "block_buyers": lambda client, ids: client.change_visibility(
        [VisibilityChange(1, block_buyers=ids)]
    ),
}
OTHER_LIST_CALLS = {
    "category_ids": lambda client, values: client.upload_images(
        [1], 1, 1, [VECTOR], category_ids=values
    ),
    "versions": lambda client, values: client.delete_images([1], versions=values),
    "excluded_regions": lambda client, values: client.replace_rules(
        1, Rules("public", excluded_regions=values)
    ),
    "changes": Client.change_visibility,
    "urls": lambda _, values: Client(values, "key"),
}
SCALAR_CALLS = {
    "image_id": Client.get_image,
    "product_id": Client.list_product_images,
    "merchant_id": Client.get_rules,
    "merchant_id in a body": lambda client, value: client.replace_product_images(1, value, [], []),
    "id of a buyer": lambda client, value: client.search(VECTOR, buyer=Buyer(value)),
}


class Table:
    """Behaves like a pandas DataFrame with one column, whose label is "0"."""

    ndim = 2

    def __iter__(self):
        return iter(["0"])

    def __array__(self, *_):
        return np.array([[2], [3]])


@pytest.fixture
def server(start_server):  # noqa: F811
    return start_server()


@pytest.mark.parametrize("name", LIST_CALLS | OTHER_LIST_CALLS)
def test_table_is_refused_as_a_list(server, name):
    with pytest.raises(TypeError, match=f"{name.split()[0]} must have one dimension"):
        (LIST_CALLS | OTHER_LIST_CALLS)[name](Client(server.url, "key"), Table())
    assert server.requests == []


@pytest.mark.parametrize("name", LIST_CALLS | OTHER_LIST_CALLS)
@pytest.mark.parametrize("values", [{0: 1001}, memoryview(b"4")], ids=["mapping", "memoryview"])
def test_keys_and_bytes_are_refused_as_a_list(server, name, values):
    """DataFrame.to_dict() gives {row_index: id}, and psycopg2 returns bytes as a memoryview."""
    with pytest.raises(TypeError, match=f"{name.split()[0]} must"):
        (LIST_CALLS | OTHER_LIST_CALLS)[name](Client(server.url, "key"), values)
    assert server.requests == []


@pytest.mark.parametrize("ids", [{7: 0}.keys(), {0: 7}.values(), memoryview(np.array([7]))])
def test_view_of_ids_is_a_list(ids):
    assert encode_ids(ids, "image_ids") == ["7"]


@pytest.mark.parametrize("name", LIST_CALLS | SCALAR_CALLS)
def test_id_with_a_leading_zero_is_refused(server, name):
    value = ["00123"] if name in LIST_CALLS else "00123"
    with pytest.raises(ValueError, match=rf"{name.split()[0]}(\[0\])? has a leading zero"):
        (LIST_CALLS | SCALAR_CALLS)[name](Client(server.url, "key"), value)
    assert server.requests == []


def test_zero_and_padded_versions_are_accepted(server):
    Client(server.url, "key").delete_images(["0"], versions="007")
    assert server.requests[0][1] == {"image_ids": ["0"], "versions": ["7"]}
