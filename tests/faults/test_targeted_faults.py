"""Faults timed to hit one mechanism. The checker is the only writer, so counts are exact."""

import math
import random
import time

import pytest

from tests.checker.assertions import assert_promises
from tests.checker.handoffs import request_handoffs
from tests.checker.report import Bounds
from tests.faults import injectors
from tests.harness.handoff_steps import HANDOFF_STEPS, hold_handoff
from tests.harness.images import get_hit_ids, make_images
from tests.harness.isolated_cluster import IsolatedCluster
from tests.harness.polling import wait_until
from tests.harness.processes import list_file_sizes
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers

IMAGES = make_images(range(2000))


@pytest.mark.parametrize("step", HANDOFF_STEPS)
def test_handoff_resumes_after_a_power_loss_at_each_step(start_cluster, step):
    cluster = start_cluster({"partition.max_rows": 100}, IsolatedCluster)
    with assert_promises(cluster, Bounds(searchable_p95_s=math.inf)) as run:
        run.wait_for_writes(100)
        position = cluster.gateway.delete_images([1])
        with hold_handoff(cluster, position, step):
            run.wait_for_writes(20)
            with injectors.cut_power(cluster, list(cluster.nodes), random.Random(0)):
                pass
        cluster.gateway.wait_for_watermark(position)
    assert position in run.report.watermarks


@pytest.mark.parametrize("lagging_role", ["hot", "cold", "gateway"])
def test_replacements_and_rule_changes_while_nodes_cannot_reach_the_log(
    start_cluster, lagging_role
):
    cluster = start_cluster(cluster_type=IsolatedCluster)
    lagging_nodes = set(cluster.get_node_names(lagging_role)) - {"gateway-0"}
    with (
        assert_promises(cluster, Bounds(searchable_p95_s=math.inf)) as run,
        request_handoffs(cluster.gateways, 1),
    ):
        cluster.gateway.wait_for_watermark(1)
        cluster.network.drop_packets("lag", cluster.get_node_names("log"), lagging_nodes)
        time.sleep(8)
        cluster.network.accept_packets("lag", lagging_nodes)
        cluster.wait_until_ready()
    symptom = "refused_visibility_unconfirmed" if lagging_role == "gateway" else "partial_answers"
    assert run.report.counts[symptom] > 0


def test_nearly_full_log_disks_reject_uploads_but_accept_removals(start_cluster):
    cluster = start_cluster(cluster_type=IsolatedCluster)
    gateway = cluster.gateway
    position = fill_tiers(cluster, IMAGES[:500], IMAGES[500:1000])
    volumes = [cluster.volumes[name] for name in cluster.get_node_names("log")]
    for volume in volumes:
        volume.fill_space(remaining_bytes=100 << 20)
    gateway.request_handoff(position)
    upload = ("POST", "/v1/images", {"images": IMAGES[999:1000]})
    wait_until(lambda: gateway.send_request(*upload).error == (507, "insufficient_storage"), "507")

    gateway.delete_images([0, 500])
    position = gateway.delist_products([1, 501])
    assert_absent(gateway, IMAGES[:2] + IMAGES[500:502], position)
    assert_found(gateway, IMAGES[2:1000:50], position)

    for volume in volumes:
        volume.free_space()
    wait_until(lambda: gateway.send_request(*upload).status == 200, "accepted upload")
    position = gateway.upload_images(IMAGES[1000:])
    assert sum(gateway.count_images(position)) == len(IMAGES) - 2


@pytest.mark.parametrize("role", ["hot", "cold", "builder"])
def test_full_disks_during_a_handoff_stop_no_search_or_removal(start_cluster, role):
    cluster = start_cluster(cluster_type=IsolatedCluster)
    gateway = cluster.gateway
    with assert_promises(cluster, Bounds(partial_fraction=0.001, failed_search_fraction=0)) as run:
        gateway.run_handoff(gateway.delete_images([1]))
        with injectors.fill_disk(cluster, cluster.get_node_names(role), random.Random(0)):
            run.wait_for_writes()
            position = gateway.delete_images([1])
            gateway.request_handoff(position)
            run.wait_for_writes(250)
        gateway.wait_for_watermark(position)


def test_corrupt_cold_pages_are_never_covered_and_are_fetched_again(cluster):
    fill_tiers(cluster, IMAGES, [])
    for name in cluster.get_node_names("cold"):
        for path, size in list_file_sizes(cluster.nodes[name].data_directory).items():
            with path.open("r+b") as file:
                file.write(b"\xa5" * size)
    answers = [cluster.gateway.search_vector(image["vector"]) for image in IMAGES[:200]]
    assert answers[0]["coverage"]["ranges"][0]["reason"] == "corrupt"
    for image_id, answer in enumerate(answers):
        assert answer["partial"] or get_hit_ids(answer)[0] == image_id
    assert_found(cluster.gateway, IMAGES[::10])


def test_clocks_of_a_minority_do_not_age_the_hot_tier(start_cluster, monkeypatch):
    cluster = start_cluster(cluster_type=IsolatedCluster)
    fill_tiers(cluster, [], IMAGES[:100])
    monkeypatch.setattr(injectors, "CLOCK_OFFSETS_S", [200 * 86_400])
    names = ["log-0", "gateway-1", "controller-0", "controller-1", "builder-0"]
    with injectors.step_clock(cluster, names, random.Random(0)):
        while (leader := cluster.gateway.get_log_leader()) != "log-0":
            cluster.restart_nodes(leader)
            cluster.wait_until_ready()
        time.sleep(2)  # libfaketime caches the offset.
        position = wait_until(lambda: cluster.gateways[1].upload_images(IMAGES[100:200]), "upload")
        time.sleep(3)
        assert cluster.gateway.count_images(position) == (200, 0)
        uploaded_at = cluster.gateway.call_endpoint("GET", "/v1/images/100")["uploaded_at"]
        assert uploaded_at < time.strftime("%FT%T", time.gmtime())
