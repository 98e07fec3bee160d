"""Nodes that are alive but useless, and the loss of a zone."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

from tests.faults.campaign import SETTINGS, Round, make_zone_settings, run_campaign
from tests.faults.injectors import cut_search_path, stall_process
from tests.harness.images import make_images
from tests.harness.isolated_cluster import IsolatedCluster
from tests.harness.polling import wait_until
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import fill_tiers

IMAGES = make_images(range(200))
RANDOM = random.Random(0)


def is_isolated(gateway):
    response = gateway.send_request("GET", "/readyz")
    return response.status == 503 and "another gateway" in response.text


def list_problems(gateway):
    return [problem["message"] for problem in gateway.get_status()["problems"]]


def test_cut_off_gateway_is_unready_unless_it_is_the_last(start_cluster):
    cluster = start_cluster(cluster_type=IsolatedCluster)
    healthy_gateway, gateway = cluster.gateways
    with cut_search_path(cluster, ["gateway-1"], RANDOM):
        wait_until(lambda: is_isolated(gateway), "isolation")
        wait_until(
            lambda: any("gateway-1 is isolated" in text for text in list_problems(healthy_gateway)),
            "problem in the status",
        )
        assert not is_isolated(healthy_gateway)
        cluster.kill_nodes("gateway-0")
        wait_until(gateway.is_ready, "readiness of the last gateway")
        cluster.start_nodes("gateway-0")
        wait_until(lambda: is_isolated(gateway), "second isolation")
    wait_until(gateway.is_ready, "readiness")
    gateway.count_images()

    cluster.network.drop_packets("fault", cluster.get_node_names("log"), ["gateway-1"])
    log_path = cluster.get_log_path("gateway-1")
    offset = len(log_path.read_text())
    wait_until(
        lambda: "warning isolated" in log_path.read_text()[offset:], "isolation from the log"
    )
    cluster.network.accept_packets("fault", ["gateway-1"])
    wait_until(gateway.is_ready, "readiness")


def test_gateway_that_reaches_the_log_again_answers_completely(start_cluster):
    """Resets make it retry the log at once, while its other connections wait to repeat a SYN."""
    cluster = start_cluster(cluster_type=IsolatedCluster)
    fill_tiers(cluster, IMAGES[:100], IMAGES[100:])
    gateway = cluster.gateways[1]
    log_names = cluster.get_node_names("log")
    search_names = cluster.get_node_names("hot") + cluster.get_node_names("cold")

    def send_count():
        return gateway.send_request("POST", "/v1/count", {"timeout_ms": 1000})

    def wait_for_answer(_):
        def try_count():
            response = send_count()
            return response.text if response.status == 200 else None

        return json.loads(wait_until(try_count, "answer", interval_s=0.01))

    cluster.network.drop_packets("fault", ["gateway-1"], search_names)
    cluster.network.drop_packets("fault", ["gateway-1"], log_names, sends_reset=True)
    wait_until(lambda: send_count().status == 503, "refusal")
    time.sleep(0.5)
    with ThreadPoolExecutor(32) as pool:
        answers = pool.map(wait_for_answer, range(32))
        cluster.network.accept_packets("fault", search_names)
        cluster.network.accept_packets("fault", log_names)
        assert [answer["coverage"] for answer in answers if answer["partial"]] == []


def test_stalling_gateway_is_unready_and_stalling_leader_resigns(start_cluster):
    cluster = start_cluster(cluster_type=ServedCluster)
    with stall_process(cluster, ["gateway-1"], RANDOM):
        wait_until(lambda: is_isolated(cluster.gateways[1]), "isolation")
    wait_until(cluster.gateways[1].is_ready, "readiness")

    def has_stalled_leader_resigned():
        """An election may depose the leader first, on a busy machine."""
        leader = cluster.gateway.get_log_leader()
        with stall_process(cluster, [leader], RANDOM):
            wait_until(lambda: cluster.gateway.get_log_leader() != leader, "another leader")
        return "resigning in term" in cluster.get_log_path(leader).read_text()

    wait_until(has_stalled_leader_resigned, "resignation", timeout_s=180)


def test_node_that_no_gateway_reaches_is_repaired(start_cluster):
    cluster = start_cluster({"controller.node_timeout_s": 4}, IsolatedCluster, hot=3)
    fill_tiers(cluster, IMAGES[:100], IMAGES[100:])

    def list_replicas():
        manifest = json.loads(cluster.run_cli("status", "--json"))["manifest"]
        return set(manifest["hot"]["partitions"][0]["replicas"])

    name = min(list_replicas())
    with cut_search_path(cluster, [name], RANDOM):
        other_names = set(cluster.get_node_names("hot")) - {name}
        wait_until(lambda: list_replicas() == other_names, "repair")
        # Gateways still probe it, although it has no replica.
        cluster.restart_nodes("gateway-0", "gateway-1")
        wait_until(
            lambda: any(
                f"{name} is unreachable" in text for text in list_problems(cluster.gateway)
            ),
            "problem in the status",
        )
    cluster.wait_until_ready()


def test_promises_hold_under_gray_faults_drains_and_zone_losses(start_cluster):
    node_counts = {"hot": 3, "cold": 3}
    settings = {**SETTINGS, **make_zone_settings(node_counts), "gateway.drain_s": 1}
    cluster = start_cluster(settings, IsolatedCluster, **node_counts)
    rounds = [
        Round([("stall", "leader"), ("search_path", "gateway-1")], 4),
        Round([("drain", "gateway-0"), ("stall", "hot-0"), ("search_path", "cold-0")], 2),
        Round([("partition", "zone-a")], 6),
        Round([("power_loss", "zone-b")], 2),
    ]
    run_campaign(cluster, rounds, image_count=20_000)
