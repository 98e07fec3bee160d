"""An import of an export, while a client adds tags and attributes."""

import subprocess
from contextlib import ExitStack

import pytest

from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.integration.test_keep_unchanged import get_image

PRODUCT_VALUES = {"price": 5, "colors": ["red"], "in_stock": True}


@pytest.mark.parametrize("tag", ["known", "new"])
def test_import_succeeds_beside_a_change_of_the_schema(start_cluster, tmp_path, tag):
    source = start_cluster()
    source.gateway.change_visibility([1], mode="public")
    source.gateway.declare_attribute("countries", "tags", "merchant")
    source.gateway.declare_attribute("colors", "tags")
    source.gateway.declare_attribute("price", "integer")
    source.gateway.declare_attribute("in_stock", "boolean")
    source.gateway.upload_images(make_images(range(10), attributes=PRODUCT_VALUES))
    source.gateway.change_attributes("merchant", [1], set={"countries": ["TR"]})
    source.run_cli("export", "--output", tmp_path / "export")
    source.stop_cluster()

    gateway = (target := start_cluster()).gateway
    gateway.declare_attribute("colors", "tags")
    gateway.change_attributes("product", [99], set={"colors": ["known"]})
    command = [target.binary, "import", "--config", target.config_path]
    command += ["--export", tmp_path / "export"]
    with ExitStack() as stack:

        def start_shard(index):
            arguments = [*command, "--shard", f"{index}/2"]
            process = subprocess.Popen(arguments, stderr=subprocess.PIPE, text=True)
            stack.enter_context(process)
            stack.callback(process.kill)
            return process

        # The first shard cannot finish reading without the second.
        shards = [start_shard(0)]
        assert any(line.startswith("Reading input") for line in shards[0].stderr)
        gateway.change_attributes("product", [99], set={"colors": [tag]})
        if tag == "new":
            gateway.declare_attribute("in_stock", "boolean")
            gateway.declare_attribute("countries", "tags", "merchant")
            gateway.change_attributes("merchant", [2], set={"countries": ["DE"]})
        shards.append(start_shard(1))
        for shard in shards:
            errors = shard.communicate(timeout=120)[1]
            assert shard.returncode == 0, errors
    position = gateway.get_status()["commit_position"]
    assert gateway.count_images(position) == (10, 0)
    for image_id in range(10):
        assert get_image(gateway, image_id, position)["attributes"] == PRODUCT_VALUES
    path = f"/v1/merchants/1/attributes?min_log_position={position}"
    reply = wait_until(lambda: gateway.call_endpoint("GET", path), "the merchant's attributes")
    assert reply["attributes"] == {"countries": ["TR"]}
