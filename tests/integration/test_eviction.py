"""Hot nodes free handed-off and deleted rows without a build, and restart from their deltas."""

import shutil

from tests.checker.assertions import assert_promises
from tests.checker.report import Bounds
from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.integration.scenarios import assert_absent, assert_found, wait_for_hot_rows

IMAGES = make_images(range(4000))


def list_snapshots(cluster):
    return {path.name for path in (cluster.directory / "store").rglob("*.hot")}


def wait_for_eviction(gateway, position):
    wait_until(lambda: int(gateway.get_status()["evicted_position"]) >= position, "eviction")


def upload_into_snapshot(cluster):
    """Returns the position after the first 200 images."""
    cluster.gateway.change_visibility([1], mode="public")
    position = cluster.gateway.upload_images(IMAGES[:200])
    cluster.gateway.upload_images(IMAGES[200:])
    cluster.gateway.run_rebuild()
    return position


def test_small_handoff_frees_hot_memory_without_a_snapshot_and_again_after_a_restart(cluster):
    gateway = cluster.gateway
    position = upload_into_snapshot(cluster)
    snapshots = list_snapshots(cluster)
    gateway.delete_images([3000])
    gateway.run_handoff(position)
    wait_for_eviction(gateway, position)
    wait_for_hot_rows(gateway, 3799)
    cluster.restart_nodes(*cluster.get_node_names("hot"))
    cluster.wait_until_ready()
    assert gateway.count_images() == (3799, 200)
    wait_for_hot_rows(gateway, 3799)
    assert_found(gateway, IMAGES[1::100])
    assert list_snapshots(cluster) == snapshots


def test_evictions_and_deltas_keep_every_promise(start_cluster):
    cluster = start_cluster({"hot.delta_positions": 50})
    gateway = cluster.gateway
    with assert_promises(cluster, Bounds(partial_fraction=0.001, failed_search_fraction=0)) as run:
        run.wait_for_writes(500)
        gateway.run_rebuild()
        # Both handoffs together are too small for another snapshot.
        start = gateway.get_hot_start()
        step = (int(gateway.get_status()["commit_position"]) - start) // 25
        for position in start + step, start + 2 * step:
            gateway.run_handoff(position)
            wait_for_eviction(gateway, position)
        run.wait_for_writes(200)
    assert run.report.handoff_count == 2


def test_restart_and_snapshot_use_deltas(start_cluster):
    cluster = start_cluster({"hot.delta_positions": 100})
    gateway = cluster.gateway
    upload_into_snapshot(cluster)
    images = make_images(range(4000, 5000))
    gateway.upload_images(images[:500])
    gateway.delete_images([0, 4000])
    gateway.delist_products([images[1]["product_id"]])
    position = gateway.upload_images(images[500:])
    wait_until(lambda: len(list((cluster.directory / "store").rglob("*.delta"))) >= 2, "deltas")

    def assert_state():
        assert gateway.count_images(position) == (4998, 0)
        assert_absent(gateway, [IMAGES[0], *images[:2]], position)
        assert_found(gateway, images[10::50], position)

    names = cluster.get_node_names("hot")
    cluster.kill_nodes(*names)
    shutil.rmtree(cluster.nodes[names[0]].data_directory / "segments")
    cluster.restart_nodes(*names)
    cluster.wait_until_ready()
    assert_state()
    gateway.run_rebuild()
    assert_state()
