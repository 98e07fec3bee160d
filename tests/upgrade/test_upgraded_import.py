"""An import into a cluster in which release 0.3.0 ran `import --as-uploads` for image 1."""

from tests.harness.images import make_image
from tests.harness.local_cluster import LocalCluster
from tests.harness.processes import REPOSITORY_ROOT, run_command
from tests.integration.test_import_conflicts import upload_files
from tests.integration.test_import_state import wait_for_writes
from tests.upgrade.test_stored_cluster import SETTINGS


def test_later_import_skips_the_uploads_of_an_earlier_release(tmp_path):
    """A documented limit: release 0.3.0 did not mark its imported uploads."""
    archive_path = REPOSITORY_ROOT / "tests/data/cluster-0.3.0-as-uploads.tar.xz"
    run_command("tar", "--extract", "--file", archive_path, "--directory", tmp_path)
    with LocalCluster(tmp_path / "cluster", SETTINGS) as cluster:
        output = upload_files(cluster, tmp_path, jsonl=[make_image(1, product_id=2)])
        wait_for_writes(cluster.gateway)
        image = cluster.gateway.call_endpoint("GET", "/v1/images/1")
    assert image["product_id"] != "2"
    assert "Skipped 1 " in output
