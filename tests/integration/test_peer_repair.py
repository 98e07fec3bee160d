"""Replicas are copied from their peers while the object store does not answer."""

import json
import signal

from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.served_cluster import ServedCluster
from tests.integration.scenarios import assert_absent, assert_found, fill_tiers

IMAGES = make_images(range(4000))
SETTINGS = {
    "controller.node_timeout_s": 5,
    "hot.delta_positions": 500,
    "cold.checkpoint_positions": 500,
}


def test_lost_replicas_are_repaired_without_the_store(minio, start_cluster):
    cluster = start_cluster(SETTINGS | minio.get_settings(), ServedCluster)
    gateway = cluster.gateway
    fill_tiers(cluster, IMAGES[:1000], IMAGES[1000:2000])
    gateway.wait_for_builds()
    gateway.run_rebuild()
    gateway.delete_images(range(0, 2000, 50))
    position = gateway.load_images(IMAGES[2000:])

    def get_status():
        return json.loads(cluster.run_cli("status", "--json"))

    def has_cached_file(role, pattern):
        (segment,) = get_status()["manifest"][role]["partitions"][0]["segments"]
        directory = cluster.nodes[f"{role}-1"].data_directory
        return any(directory.rglob(f"{segment['id']}-{pattern}"))

    wait_until(lambda: has_cached_file("hot", "*.deltas/*.delta"), "a delta")
    wait_until(lambda: has_cached_file("cold", "*.masks"), "a mask checkpoint")
    for role in ("hot", "cold"):
        address, _ = cluster.provision_node(f"{role}-2", role)
        cluster.run_cli("node", "add", f"{role}-2", f"--role={role}", f"--address={address}")
    minio.process.send_signal(signal.SIGSTOP)
    cluster.start_nodes("hot-2", "cold-2")

    def has_noticed_outage():
        nodes = get_status()["cluster"]["nodes"]
        return {"hot-2", "cold-2"} <= {node["name"] for node in nodes if node.get("store_error")}

    def is_repaired():
        manifest = get_status()["manifest"]
        return all(
            sorted(partition["replicas"]) == [f"{role}-1", f"{role}-2"]
            for role in ("hot", "cold")
            for partition in manifest[role]["partitions"]
        )

    wait_until(has_noticed_outage, "store error", interval_s=0.5)
    cluster.kill_nodes("hot-0", "cold-0")
    wait_until(is_repaired, "repair", interval_s=0.5)
    cluster.kill_nodes("hot-1", "cold-1")
    assert sum(gateway.count_images(position)) == len(IMAGES) - 40
    assert_absent(gateway, IMAGES[0:2000:50])
    assert_found(gateway, IMAGES[2::50])
    for name, suffixes in (("hot-2", ("index", "delta")), ("cold-2", ("index", "masks"))):
        log_text = cluster.get_log_path(name).read_text()
        assert all(f".{suffix} from peer=" in log_text for suffix in suffixes)
