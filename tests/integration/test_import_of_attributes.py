"""Imports into a cluster that has older values of their attributes."""

import pytest

from tests.harness.images import make_image, make_vector


def is_rating_stored(gateway, rating):
    answer = gateway.search_until_complete(
        make_vector(1),
        filter={"merchant.rating": {"eq": rating}},
        min_log_position=gateway.get_status()["commit_position"],
    )
    return bool(answer["hits"])


def test_later_import_refuses_a_value_that_it_cannot_replace(start_cluster, tmp_path):
    source = start_cluster()
    source.gateway.change_visibility([1], mode="public")
    source.gateway.declare_attribute("rating", "integer", "merchant")
    for number in (1, 2):
        source.gateway.upload_images([make_image(number)])
        source.gateway.change_attributes("merchant", [1], set={"rating": number})
        source.run_cli("export", "--output", tmp_path / f"export-{number}")
    source.stop_cluster()

    gateway = (target := start_cluster()).gateway
    target.run_cli("import", "--export", tmp_path / "export-1")
    target.run_cli("import", "--as-uploads", "--export", tmp_path / "export-1")
    later_arguments = ("import", "--as-uploads", "--export", tmp_path / "export-2")
    with pytest.raises(RuntimeError, match="merchant_id=1 another value of attribute rating"):
        target.run_cli(*later_arguments)
    assert is_rating_stored(gateway, 1)
    assert gateway.count_images(gateway.get_status()["commit_position"]) == (1, 0)

    for rating in (2, 7):
        gateway.change_attributes("merchant", [1], set={"rating": rating})
        target.run_cli(*later_arguments)
        assert is_rating_stored(gateway, rating)
        assert gateway.count_images(gateway.get_status()["commit_position"]) == (2, 0)


def declare_attributes(gateway):
    gateway.change_visibility([1], mode="public")
    gateway.declare_attribute("price", "integer")
    gateway.declare_attribute("rating", "integer", "merchant")


def replace_product(gateway, version, price):
    images = [{"image_id": 1, "vector": make_vector(1)}]
    body = {"merchant_id": 1, "images": images, "version": version, "attributes": {"price": price}}
    gateway.call_endpoint("PUT", "/v1/products/1/images", body)


@pytest.mark.parametrize("options", [[], ["--as-uploads"]])
def test_import_supersedes_a_product_change_and_waits_after_a_merchant_change(
    start_cluster, tmp_path, options
):
    source = start_cluster()
    declare_attributes(source.gateway)
    replace_product(source.gateway, version=12, price=200)
    source.gateway.upload_images([make_image(2, attributes={"price": 200})])
    source.gateway.change_attributes("merchant", [1], set={"rating": 2}, version=13)
    source.run_cli("export", "--output", tmp_path / "export")
    source.stop_cluster()

    gateway = (target := start_cluster()).gateway
    declare_attributes(gateway)
    gateway.change_attributes("product", [1], set={"price": 100}, version=10)
    gateway.change_attributes("merchant", [1], set={"rating": 1}, version=11)
    arguments = ("import", "--export", tmp_path / "export", *options)
    with pytest.raises(RuntimeError, match=r"merchant_id=1 with version=11, .* version=13"):
        target.run_cli(*arguments)
    gateway.change_attributes("merchant", [1], set={"rating": 2}, version=13)
    target.run_cli(*arguments)

    assert is_rating_stored(gateway, 2)
    hits = gateway.search_until_complete(make_vector(1))["hits"]
    assert [hit["attributes"] for hit in hits] == [{"price": 200}] * 2
