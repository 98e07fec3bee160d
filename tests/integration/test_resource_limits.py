"""Memory, disk use and restart work follow the live data, and a full hot tier rejects uploads."""

import re
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.harness.images import get_hit_ids, make_images
from tests.harness.polling import wait_until
from tests.harness.processes import list_file_sizes
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers


def read_peak_memory_mb(node):
    status_text = Path(f"/proc/{node.pid}/status").read_text()
    return int(re.search(r"VmHWM:\s*(\d+)", status_text)[1]) / 1024


def test_hot_nodes_and_a_builder_stay_within_their_memory_and_keep_serving(start_cluster):
    """The rules take a third of a hot node's memory, and the first split falls due late."""
    limits_mb = {"hot": 200, "builder": 160}
    cluster = start_cluster({f"{role}:node.memory_mb": mb for role, mb in limits_mb.items()})
    gateway = cluster.gateway
    cluster.pause_nodes("builder-0")
    with ThreadPoolExecutor() as executor:
        upload = executor.submit(cluster.run_cli, "import", "--synthetic=0:300000", "--as-uploads")
        wait_until(lambda: gateway.get_status()["tiers"]["hot"]["rows"] > 220_000, "uploads", 120)
        cluster.resume_nodes("builder-0")

        def has_finished():
            status = gateway.get_status()
            assert not gateway.call_endpoint("POST", "/v1/count", {"timeout_ms": 10_000})["partial"]
            return upload.done() and status["pending_builds"] == 0

        wait_until(has_finished, "end of the uploads and builds", 240)
        upload.result()
    position = gateway.delete_images([10**9])
    assert sum(gateway.count_images(position)) == 300_000
    for role, limit_mb in limits_mb.items():
        for name in cluster.get_node_names(role):
            assert read_peak_memory_mb(cluster.nodes[name]) < limit_mb, name


def test_full_hot_tier_rejects_uploads_until_a_stalled_build_finishes(start_cluster):
    cluster = start_cluster({"hot.capacity_rows": 5000})
    gateway = cluster.gateway
    images = make_images(range(6000))
    cluster.pause_nodes("builder-0")
    fill_tiers(cluster, [], images[:5000])
    response = gateway.send_request("POST", "/v1/images", {"images": images[5000:]})
    assert response.error == (429, "overloaded")
    assert int(response.headers["Retry-After"]) > 0

    gateway.delete_images([0])
    gateway.change_visibility([2], mode="suspended")
    position = gateway.delist_products([1])
    assert_absent(gateway, images[:2], position)
    assert_found(gateway, images[2:5000:100], position)
    assert gateway.count_images() == (4999, 0)

    cluster.resume_nodes("builder-0")
    position = wait_until(lambda: gateway.upload_images(images[5000:]), "early handoff")
    assert sum(gateway.count_images(position)) == 5999


def test_restart_loads_the_live_rows_and_not_their_history(start_cluster):
    cluster = start_cluster({"hot.max_replay_rows": 5000})
    images = make_images(range(5000))
    fill_tiers(cluster, [], images * 10)

    def has_few_rows():
        nodes = cluster.gateway.get_status()["nodes"]
        return all(node["rows"] <= 2 * len(images) for node in nodes if node["role"] == "hot")

    wait_until(has_few_rows, "purge of replaced rows")
    cluster.restart_nodes(*cluster.get_node_names("hot"))
    cluster.wait_until_ready()
    assert has_few_rows()
    assert cluster.gateway.count_images() == (len(images), 0)


def test_repeated_builds_stay_within_the_memory_budget_and_leave_no_files(start_cluster):
    memory_mb = 512
    cluster = start_cluster({"builder:node.memory_mb": memory_mb})
    gateway, builder = cluster.gateway, cluster.nodes["builder-0"]
    cluster.run_cli("import", "--synthetic=0:200000")
    gateway.call_endpoint("POST", "/v1/admin/rebuild", {})
    wait_until(lambda: gateway.get_status()["builds"], "running build")
    cluster.restart_nodes(builder.name)
    for _ in range(5):
        gateway.run_rebuild()
    assert read_peak_memory_mb(builder) < memory_mb
    wait_until(lambda: sum(list_file_sizes(builder.data_directory).values()) < 4096, "cleanup")
    assert sum(gateway.count_images()) == 200_000


def test_more_identical_vectors_than_a_builder_can_hold_reach_the_cold_tier(start_cluster):
    cluster = start_cluster({"builder:node.memory_mb": 2})
    gateway = cluster.gateway
    images = make_images(range(20_000))  # The build budget of 1.5 MB holds 7,864 hot rows.
    images = [image | {"vector": images[0]["vector"]} for image in images]
    cluster.pause_nodes("builder-0")
    position = fill_tiers(cluster, [], images)
    cluster.resume_nodes("builder-0")
    # pending_builds is 0 until the controller has seen the rows and planned their first build.
    wait_until(lambda: gateway.count_images(position)[1] > 10_000, "unrequested handoffs", 120)
    gateway.wait_for_builds()
    assert gateway.count_images(position)[1] > 10_000
    gateway.run_handoff(position)
    gateway.run_rebuild()
    assert gateway.count_images(position) == (0, 20_000)
    assert get_hit_ids(gateway.search_until_complete(images[0]["vector"]))[0] == 19_999


def test_hot_nodes_that_run_out_of_memory_say_so_and_keep_applying_removals(start_cluster):
    cluster = start_cluster({"hot:node.memory_mb": 6, "hot.capacity_rows": 10**7})
    gateway = cluster.gateway
    images = make_images(range(1000))
    position = fill_tiers(cluster, [], images)
    cluster.pause_nodes("builder-0")
    while True:
        answer = gateway.search_vector(
            images[-1]["vector"], min_log_position=position, timeout_ms=10_000
        )
        if answer["partial"]:
            break
        assert get_hit_ids(answer)[0] == images[-1]["image_id"]
        assert len(images) < 60_000, "the hot nodes exceeded node.memory_mb"
        images += make_images(range(len(images), len(images) + 1000))
        position = gateway.upload_images(images[-1000:])

    position = gateway.delete_images([0])
    answer = gateway.search_vector(images[0]["vector"], min_log_position=position)
    assert 0 not in get_hit_ids(answer)
    cluster.resume_nodes("builder-0")
    gateway.run_handoff(position)
    assert gateway.count_images(position) == (0, len(images) - 1)


def test_partition_that_filled_hot_memory_is_split_once_builds_resume(start_cluster):
    cluster = start_cluster({"hot:node.memory_mb": 24})
    gateway = cluster.gateway
    image_count = gateway.get_status()["tiers"]["hot"]["capacity_rows"]
    images = make_images(range(image_count + 1000))
    cluster.pause_nodes("builder-0")
    fill_tiers(cluster, [], images[:image_count])
    cluster.restart_nodes("builder-0")
    position = wait_until(lambda: gateway.upload_images(images[image_count:]), "early handoff")
    wait_until(lambda: gateway.get_status()["pending_builds"] == 0, "end of the builds")
    assert sum(gateway.count_images(position)) == len(images)
