"""The S3 back end against MinIO: outages, log trimming and garbage collection."""

import signal

import pytest

from tests.checker.assertions import assert_promises
from tests.checker.report import Bounds
from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.processes import list_file_sizes
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers

IMAGES = make_images(range(4000))
SETTINGS = {"log.trim": True, "log.chunk_kb": 64, "controller.gc_delay_s": 2}


@pytest.fixture
def cluster(minio, start_cluster):
    return start_cluster(SETTINGS | minio.get_settings())


@pytest.mark.parametrize("outage", ["killed", "paused"])
def test_store_outage_delays_only_builds(cluster, minio, outage):
    gateway = cluster.gateway
    with assert_promises(cluster, Bounds(partial_fraction=0, failed_search_fraction=0)) as run:
        gateway.run_handoff(gateway.delete_images([1]))
        gateway.wait_for_builds()
        minio.process.send_signal(signal.SIGKILL if outage == "killed" else signal.SIGSTOP)
        run.wait_for_writes()
        position = gateway.delete_images([1])
        gateway.request_handoff(position)
        run.wait_for_writes(300)
        assert int(gateway.get_status()["watermark"]) < position
        minio.kill_server()
        minio.start_server()
        gateway.wait_for_watermark(position)
    assert run.report.counts["rejected_writes"] == 0
    assert cluster.get_exited_nodes() == []
    for name in cluster.nodes:
        assert minio.secret_key not in cluster.get_log_path(name).read_text()


def test_every_node_recovers_from_the_store_after_the_log_is_trimmed(cluster):
    gateway = cluster.gateway
    fill_tiers(cluster, IMAGES[:1000], IMAGES[1000:2000])
    cluster.kill_nodes("hot-0", "cold-0")
    gateway.delete_images(range(0, 2000, 50))
    gateway.delist_products(range(1, 2000, 50))

    def get_largest_log_bytes():
        directories = [cluster.nodes[name].data_directory for name in cluster.get_node_names("log")]
        return max(sum(list_file_sizes(directory).values()) for directory in directories)

    initial_bytes = get_largest_log_bytes()
    position = gateway.load_images(IMAGES[2000:] * 25)
    vector_bytes = 50_000 * 128
    wait_until(lambda: get_largest_log_bytes() < initial_bytes + vector_bytes / 2, "trimmed log")

    def assert_state_holds():
        assert sum(gateway.count_images(position)) == len(IMAGES) - 40
        assert_absent(gateway, IMAGES[0:2000:50] + IMAGES[1:2000:50])
        assert_found(gateway, IMAGES[2::50])

    cluster.start_nodes("hot-0", "cold-0")
    cluster.kill_nodes("hot-1", "cold-1")
    assert_state_holds()
    for name in cluster.nodes:
        cluster.restart_nodes(name, erase_disk=True)
        cluster.wait_until_ready()
    gateway.run_handoff(position)
    assert_state_holds()


def test_garbage_collection_removes_replaced_segments_only(cluster, minio):
    fill_tiers(cluster, IMAGES[:2000], IMAGES[2000:])
    cluster.gateway.run_rebuild()

    def list_keys(prefix):
        return {key for key in minio.list_keys() if key.startswith(prefix)}

    # Leftovers of the last build that fill more than one page of a listing.
    minio.put_empty_objects(max(list_keys("builds/")), 1100)
    replaced_keys = list_keys("builds/")
    initial_keys = minio.list_keys()
    for _ in range(5):
        cluster.gateway.run_rebuild()
    # Each tier has one index and one row file, and the checkpoint has a header and one part.
    wait_until(
        lambda: (len(list_keys("builds/")), len(list_keys("log/checkpoints/"))) == (4, 2),
        "garbage collection",
    )
    assert not replaced_keys & list_keys("builds/")
    # The log's records and markers get new keys as time passes.
    log_prefixes = ("log/chunks/", "log/tail/", "log/commit-markers/", "log/marker-duplicates/")
    prefixes = ("builds/", "log/checkpoints/", *log_prefixes)
    assert not [key for key in minio.list_keys() - initial_keys if not key.startswith(prefixes)]
    cluster.restart_nodes("hot-0", "hot-1", "cold-0", "cold-1", "builder-0", erase_disk=True)
    assert cluster.gateway.count_images() == (2000, 2000)
    cluster.gateway.run_rebuild()
    assert_found(cluster.gateway, IMAGES[::50])


def test_segments_that_need_a_multipart_upload_are_served(cluster):
    cluster.run_cli("import", "--synthetic=0:300000")
    assert sum(cluster.gateway.count_images()) == 300_000
    assert max(list_file_sizes(cluster.nodes["cold-0"].data_directory).values()) > 32 << 20
