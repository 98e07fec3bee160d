"""An import of an export, while a client adds a tag to one of its attributes."""

import subprocess
from contextlib import ExitStack

import pytest

from tests.harness.images import make_images
from tests.known_issues.expectation import check_promise, known_issue

NEW_TAG_ISSUE = known_issue(reason="the import numbers the export's tags before it reads the rows")


@pytest.mark.parametrize("tag", ["known", pytest.param("new", marks=NEW_TAG_ISSUE)])
def test_import_succeeds_beside_a_change_of_tags(start_cluster, tmp_path, tag):
    source = start_cluster()
    source.gateway.change_visibility([1], mode="public")
    source.gateway.declare_attribute("colors", "tags")
    source.gateway.upload_images(make_images(range(10), attributes={"colors": ["red"]}))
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
        first_shard = start_shard(0)
        assert any(line.startswith("Reading input") for line in first_shard.stderr)
        gateway.change_attributes("product", [99], set={"colors": [tag]})
        start_shard(1)
        errors = first_shard.communicate(timeout=120)[1]
    assert first_shard.returncode == 0 or "another client has added" in errors, errors
    check_promise(first_shard.returncode == 0, "the import fails after it has read every row")
    assert gateway.count_images() == (10, 0)
