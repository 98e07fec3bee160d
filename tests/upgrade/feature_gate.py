"""Upgrades in the wrong order, and checks that the feature level waits for the last old node."""

import argparse
import json
import time
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.images import make_images
from tests.harness.polling import wait_until
from tests.harness.processes import KESTREL_BINARY
from tests.harness.served_cluster import ServedCluster
from tests.harness.transport import ApiError

# Longer than a new leader and a controller need to raise the level.
OBSERVATION_S = 4


def restart_with(cluster: Cluster, binary: Path, name: str) -> None:
    cluster.nodes[name].command[0] = str(binary)
    cluster.restart_nodes(name)


def get_feature_level(cluster: Cluster) -> int:
    return int(json.loads(cluster.run_cli("status", "--json"))["manifest"].get("feature_level", 0))


def is_replacement_accepted(cluster: Cluster) -> bool:
    try:
        cluster.gateway.replace_product(1, make_images([1]))
    except ApiError as error:
        if error.response.status != 409 or "upgrade" not in error.response.text:
            raise
        return False
    return True


def list_new_read_statuses(cluster: Cluster) -> list[int]:
    """Return the HTTP status of each read that a search node of 0.1.0 would answer wrongly."""
    search = {"vector": make_images([1])[0]["vector"], "buyer": {"id": "1"}}
    return [
        cluster.gateway.send_request(*request).status
        for request in (
            ("POST", "/v1/search", search | {"category_ids": [1]}),
            ("POST", "/v1/search", search | {"max_per_merchant": 1}),
            ("GET", "/v1/products/1/images"),
        )
    ]


def check_upgrade(cluster: Cluster, old_binary: Path, last_name: str) -> None:
    cluster.gateway.change_visibility([1], mode="public")
    cluster.gateway.upload_images(make_images(range(100)))
    cluster.binary = KESTREL_BINARY
    for role in ("controller", "gateway", "builder", "log", "cold", "hot"):
        for name in cluster.get_node_names(role):
            if name != last_name:
                restart_with(cluster, KESTREL_BINARY, name)
                cluster.wait_until_ready()
                assert get_feature_level(cluster) == 0, f"the level rose after {name}"
    time.sleep(OBSERVATION_S)
    assert get_feature_level(cluster) == 0
    assert not is_replacement_accepted(cluster)
    assert list_new_read_statuses(cluster) == [409] * 3

    restart_with(cluster, KESTREL_BINARY, last_name)
    cluster.wait_until_ready()
    wait_until(lambda: is_replacement_accepted(cluster), "accepted replacement")
    wait_until(lambda: list_new_read_statuses(cluster) == [200] * 3, "answered reads")

    restart_with(cluster, old_binary, last_name)
    time.sleep(OBSERVATION_S)
    nodes = wait_until(cluster.gateway.get_status, "status")["nodes"]
    assert not any(node["ready"] for node in nodes if node["name"] == last_name)
    restart_with(cluster, KESTREL_BINARY, last_name)
    cluster.wait_until_ready()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path, help="`kestrel` of the previous release")
    parser.add_argument("directory", type=Path, help="new directory for the clusters")
    parser.add_argument("--last", nargs="+", default=["log-2", "hot-1", "builder-0"])
    arguments = parser.parse_args()
    old_binary = arguments.old_binary.resolve()
    for name in arguments.last:
        with ServedCluster(arguments.directory.resolve() / name, binary=old_binary) as cluster:
            check_upgrade(cluster, old_binary, name)
        print(f"passed with {name} last", flush=True)


if __name__ == "__main__":
    main()
