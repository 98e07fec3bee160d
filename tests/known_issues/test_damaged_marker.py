"""An outdated copy of the store whose last commit marker is damaged, as by an interrupted copy."""

import time

from tests.harness.images import make_images
from tests.harness.served_cluster import ServedCluster
from tests.integration.test_commit_marker import advance_marker, copy_store, swap_store
from tests.known_issues.expectation import check_promise, known_issue


@known_issue(reason="a running leader replaces a damaged marker that has its current key")
def test_outdated_copy_with_a_damaged_marker_gets_no_chunk(start_cluster, tmp_path):
    settings = {"log.trim": True, "log.chunk_kb": 4}
    cluster = start_cluster(settings, ServedCluster, gateway=1, controller=1)
    cluster.gateway.change_visibility([1], mode="public")
    advance_marker(cluster)
    copy_store(cluster, tmp_path / "copy")
    advance_marker(cluster)
    max(tmp_path.glob("copy/log/commit-markers/*[0-9]")).write_bytes(b"")
    cluster.pause_nodes(*cluster.nodes)
    swap_store(cluster, tmp_path / "copy")
    copied_chunks = set(cluster.directory.glob("store/log/chunks/*"))
    cluster.resume_nodes(*cluster.nodes)
    for first_id in range(100, 1600, 100):
        cluster.gateway.upload_images(make_images(range(first_id, first_id + 100)))
        time.sleep(1)
    new_chunks = set(cluster.directory.glob("store/log/chunks/*")) - copied_chunks
    check_promise(not new_chunks, f"the copy got chunk_count={len(new_chunks)}")
