"""A bulk import whose hot partition gets more identical uploads than a builder can hold."""

import json

from tests.harness.images import make_vector
from tests.harness.polling import wait_until
from tests.integration.test_import_beside_uploads import make_images
from tests.integration.test_import_state import hold_import, write_options
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="only a handoff shrinks such a partition, and handoffs wait for the import")
def test_import_commits_after_identical_uploads(start_cluster, tmp_path):
    cluster = start_cluster({"builder:node.memory_mb": 2})
    cluster.gateway.change_visibility([1], mode="public")

    def has_failed_split():
        manifest = json.loads(cluster.run_cli("status", "--json"))["manifest"]
        return any(
            task.get("has_exceeded_memory")
            and task["build"].get("max_child_count")
            and task["failure_count"] >= 3
            for job in manifest.get("jobs", [])
            if "import_plan" in job
            for task in job["tasks"]
        )

    with hold_import(cluster, write_options(tmp_path, jsonl=make_images([0]))) as process:
        cluster.gateway.upload_images(make_images(range(1, 8400), vector=make_vector(1)))
        cluster.restart_nodes("builder-0")
        wait_until(lambda: process.poll() is not None or has_failed_split(), "the import's build")
        check_promise(process.poll() is not None, "the build exceeds the memory in every attempt")
    assert process.returncode == 0
