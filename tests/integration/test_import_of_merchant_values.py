"""A later import whose merchant has other attributes than in an earlier one."""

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
