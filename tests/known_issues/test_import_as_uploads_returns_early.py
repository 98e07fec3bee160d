"""`import --as-uploads` while no hot node runs."""

import subprocess

from tests.harness.images import make_image
from tests.integration.test_import_state import write_options
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="only the bulk import waits for the search nodes")
def test_import_as_uploads_waits_until_its_images_are_searchable(cluster, tmp_path):
    node_names = cluster.get_node_names("hot")
    cluster.kill_nodes(*node_names)
    arguments = [*write_options(tmp_path, jsonl=[make_image(1)]), "--merchant-mode=public"]
    command = [cluster.binary, *arguments, "--as-uploads", "--config", cluster.config_path]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        is_waiting = any("Waiting for search nodes" in line for line in process.stderr)
        cluster.start_nodes(*node_names)
        process.communicate()
    assert process.returncode == 0
    check_promise(is_waiting, "the command returned while every hot node was down")
