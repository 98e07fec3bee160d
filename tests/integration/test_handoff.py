"""A handoff leaves every image searchable in exactly one tier."""

import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.checker.assertions import assert_promises
from tests.checker.handoffs import request_handoffs
from tests.checker.report import Bounds
from tests.harness.handoff_steps import hold_handoff
from tests.harness.images import get_hit_ids, make_images
from tests.harness.polling import wait_until
from tests.integration.scenarios import assert_found, fill_tiers, wait_for_hot_rows

IMAGES = make_images(range(4000))


@pytest.mark.parametrize("max_rows", [1000, 1_000_000])
def test_tier_counts_stay_exact_through_20_handoffs(start_cluster, max_rows):
    cluster = start_cluster({"partition.max_rows": max_rows})
    cluster.gateway.change_visibility([1], mode="public")
    cuts = [cluster.gateway.upload_images(IMAGES[i : i + 200]) for i in range(0, 4000, 200)]
    stop_event = threading.Event()

    def check_counts(gateway):
        watermarks = set()
        gateway.count_images(cuts[-1])
        while not stop_event.is_set():
            count = gateway.call_endpoint("POST", "/v1/count", {"min_log_position": cuts[-1]})
            watermark = int(count["coverage"]["watermark"])
            cold_count = 200 * sum(cut <= watermark for cut in cuts)
            assert (count["hot"], count["cold"]) == (4000 - cold_count, cold_count), count
            watermarks.add(watermark)
        return watermarks

    with ThreadPoolExecutor() as executor:
        results = executor.map(check_counts, cluster.gateways)
        try:
            for cut in cuts:
                cluster.gateway.run_handoff(cut)
        finally:
            stop_event.set()
        observed_watermarks = set().union(*results)
    assert set(cuts[:-1]) <= observed_watermarks <= {0, *cuts}
    assert cluster.gateway.count_images() == (0, 4000)


def test_handoffs_rebuilds_and_splits_keep_every_promise(start_cluster):
    cluster = start_cluster({"partition.max_rows": 200})
    bounds = Bounds(partial_fraction=0.001, failed_search_fraction=0)
    with (
        assert_promises(cluster, bounds) as run,
        request_handoffs(cluster.gateways, 0.5, rebuild_probability=0.2),
    ):
        run.wait_for_writes(1000)
    assert run.report.handoff_count >= 3
    assert cluster.gateway.get_status()["partitions"]["cold"] > 1


def test_handoff_before_a_time_frees_hot_memory(cluster):
    gateway = cluster.gateway
    fill_tiers(cluster, [], IMAGES[:3000])

    def get_upload_time(image_id):
        return gateway.call_endpoint("GET", f"/v1/images/{image_id}")["uploaded_at"]

    def upload_with_later_time():
        gateway.upload_images(IMAGES[3000:])
        return get_upload_time(3000) > get_upload_time(2999)

    wait_until(upload_with_later_time, "later upload time")
    response = gateway.send_request(
        "POST", "/v1/admin/handoff", {"before_time": get_upload_time(3000)}
    )
    assert response.status == 202
    gateway.wait_for_builds()
    assert gateway.count_images() == (1000, 3000)
    wait_for_hot_rows(gateway, 1000)


def test_aged_images_move_without_a_request(start_cluster):
    cluster = start_cluster({"handoff.age_days": 3 / 86_400})
    fill_tiers(cluster, [], IMAGES[:500])
    wait_until(lambda: cluster.gateway.count_images() == (0, 500), "handoff by age")


def test_gateway_that_missed_a_handoff_finds_the_moved_images(cluster):
    position = fill_tiers(cluster, [], IMAGES)
    with hold_handoff(cluster, position, "loaded"):
        cluster.pause_nodes("gateway-1")
        cluster.resume_nodes(*cluster.get_node_names("controller"))
        wait_for_hot_rows(cluster.gateway, 0)
    for image in IMAGES[::100]:
        answer = wait_until(
            lambda image=image: cluster.gateways[1].search_vector(image["vector"]), "answer", 10, 0
        )
        assert answer["partial"] or get_hit_ids(answer)[0] == image["image_id"]
    assert_found(cluster.gateways[1], IMAGES[::100])


@pytest.mark.parametrize("name", ["builder-0", "builder-1", "controller-0", "controller-1"])
def test_handoff_finishes_without_a_dead_builder_or_controller(start_cluster, name):
    cluster = start_cluster(builder=2)
    position = fill_tiers(cluster, [], IMAGES)
    with hold_handoff(cluster, position, "building"):
        cluster.kill_nodes(name)
    cluster.gateway.wait_for_watermark(position)
    assert cluster.gateway.count_images() == (0, 4000)


def test_search_and_upload_need_no_controller_or_builder(cluster):
    fill_tiers(cluster, IMAGES[:100], [])
    cluster.kill_nodes(*cluster.get_node_names("controller"), *cluster.get_node_names("builder"))
    position = cluster.gateway.upload_images(IMAGES[100:200])
    assert_found(cluster.gateway, IMAGES[:200:10], position)


def test_handoff_before_a_future_time_is_refused(cluster):
    body = {"before_time": "2999-01-01T00:00:00Z"}
    response = cluster.gateway.send_request("POST", "/v1/admin/handoff", body)
    assert response.status == 400
    assert "before_time: 2999-01-01T00:00:00+00:00 is in the future" in str(response.body)
    assert cluster.gateway.get_status()["pending_builds"] == 0
