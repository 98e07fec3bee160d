"""Checks that the feature level waits for the last old node, and that no old node returns."""

import argparse
import itertools
import json
import time
from pathlib import Path

from tests.checker.assertions import assert_promises
from tests.harness.cluster import Cluster
from tests.harness.gateway import DEFAULT_BUYER, Gateway
from tests.harness.images import make_images, make_vector
from tests.harness.polling import wait_until
from tests.harness.processes import KESTREL_BINARY
from tests.harness.rpc import FEATURE_LEVEL
from tests.harness.served_cluster import ServedCluster
from tests.harness.transport import Json, Response
from tests.upgrade.rolling_upgrade import restart_node, upgrade_nodes

# Longer than a new leader and a controller need to raise the level.
OBSERVATION_S = 4
# A node of the previous release would misread a key with two secrets.
ROTATION_REQUEST: tuple[str, str, Json] = ("POST", "/v1/admin/keys/feed/rotate", {})
# It would answer a request for a proof with an approximate search.
EXACT_SEARCH: Json = {"vector": make_vector(1), "buyer": DEFAULT_BUYER, "accuracy": "exact"}
# It would ignore these, or apply them differently.
ATTRIBUTE_REQUESTS: list[tuple[str, str, Json]] = [
    ("POST", "/v1/admin/attributes", {"name": "price", "type": "integer"}),
    ("POST", "/v1/products/attributes", {"changes": [{"product_id": 1, "version": 1}]}),
    (
        "POST",
        "/v1/search",
        {"vector": make_vector(1), "buyer": DEFAULT_BUYER, "exclude_merchant_ids": [1]},
    ),
]
# It would upload the image again.
KEEP_REQUEST: tuple[str, str, Json] = (
    "PUT",
    "/v1/products/1/images",
    {
        "merchant_id": 1,
        "images": [{"image_id": 1, "vector": make_vector(1)}],
        "keep_unchanged": True,
    },
)


def get_status(cluster: Cluster) -> Json:
    return dict(json.loads(cluster.run_cli("status", "--json")))


def get_feature_level(cluster: Cluster) -> int:
    return int(get_status(cluster)["manifest"]["feature_level"])


def wait_for_refusal(cluster: Cluster, name: str) -> None:
    def is_refused() -> bool:
        nodes = get_status(cluster)["cluster"]["nodes"]
        return any(node["name"] == name and node["is_refused"] for node in nodes)

    wait_until(is_refused, f"refusal of {name}")


def send_until_available(gateway: Gateway, request: tuple[str, str, Json]) -> Response:
    def try_request() -> Response | None:
        response = gateway.send_request(*request)
        return None if response.status == 503 else response

    return wait_until(try_request, f"reply other than 503 to {request[:2]}")


def check_new_features_are_refused(cluster: Cluster) -> None:
    for gateway, request in itertools.product(
        cluster.gateways, [ROTATION_REQUEST, KEEP_REQUEST, *ATTRIBUTE_REQUESTS]
    ):
        response = send_until_available(gateway, request)
        assert response.status == 409, response
        assert "until the upgrade is finished" in response.body["error"]["message"], response


def check_exact_search_is_refused(cluster: Cluster) -> None:
    response = send_until_available(cluster.gateway, ("POST", "/v1/search", EXACT_SEARCH))
    assert response.status == 409, response


def check_reverse_order(cluster: Cluster, old_binary: Path, last_name: str) -> None:
    cluster.binary = KESTREL_BINARY
    old_level = get_feature_level(cluster)
    assert old_level < FEATURE_LEVEL
    cluster.gateway.call_endpoint("POST", "/v1/admin/keys", {"name": "feed", "scopes": ["write"]})
    with assert_promises(cluster, sends_late_deletions=False):
        for role in ("controller", "gateway", "builder", "log", "cold", "hot"):
            for name in cluster.get_node_names(role):
                if name != last_name:
                    restart_node(cluster, name, KESTREL_BINARY)
                    assert get_feature_level(cluster) == old_level, f"rose after {name}"
        time.sleep(OBSERVATION_S)
        assert get_feature_level(cluster) == old_level
        check_new_features_are_refused(cluster)
        check_exact_search_is_refused(cluster)

        restart_node(cluster, last_name, KESTREL_BINARY)
        wait_until(lambda: get_feature_level(cluster) == FEATURE_LEVEL, "the new level")

        cluster.nodes[last_name].command[0] = str(old_binary)
        cluster.restart_nodes(last_name)
        wait_for_refusal(cluster, last_name)
        cluster.gateway.request_handoff(cluster.gateway.delete_images([1]))
        time.sleep(OBSERVATION_S)
        restart_node(cluster, last_name, KESTREL_BINARY)
        cluster.gateway.wait_for_builds()
    assert "key" in cluster.gateway.call_endpoint(*ROTATION_REQUEST)
    for request in ATTRIBUTE_REQUESTS:
        cluster.gateway.call_endpoint(*request)
    with assert_promises(cluster, is_only_writer=False, uses_attributes=True):
        cluster.gateway.run_handoff(cluster.gateway.delete_images([1]))


def check_paused_gateway(cluster: Cluster) -> None:
    """The gateway misses the whole upgrade, and then the revocation of a key."""
    gateway = cluster.gateway
    gateway.change_visibility([1], mode="public")
    gateway.upload_images(make_images([1]))
    reply = gateway.call_endpoint("POST", "/v1/admin/keys", {"name": "old", "scopes": ["write"]})
    old_gateway = Gateway(cluster.gateways[1].url, reply["key"])
    wait_until(lambda: old_gateway.delete_images([2]), "the key on gateway-1")
    cluster.pause_nodes("gateway-1")
    paused_at = time.monotonic()
    paused_node = cluster.nodes.pop("gateway-1")
    try:
        upgrade_nodes(cluster, interval_s=0)
        wait_until(lambda: get_feature_level(cluster) == FEATURE_LEVEL, "the new level", 90)
        assert time.monotonic() - paused_at > 30
    finally:
        cluster.nodes["gateway-1"] = paused_node
    gateway.call_endpoint("DELETE", "/v1/admin/keys/old")
    cluster.resume_nodes("gateway-1")
    status = old_gateway.send_request("POST", "/v1/images/delete", {"image_ids": [1]}).status
    assert status in (401, 503), status
    wait_for_refusal(cluster, "gateway-1")
    assert not old_gateway.is_ready()
    assert gateway.count_images(int(gateway.get_status()["commit_position"])) == (1, 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_binary", type=Path, help="`kestrel` of the previous release")
    parser.add_argument("directory", type=Path, help="new directory for the clusters")
    parser.add_argument(
        "--last", nargs="*", default=["log-2", "hot-1", "builder-0", "controller-1"]
    )
    arguments = parser.parse_args()
    old_binary, directory = arguments.old_binary.resolve(), arguments.directory.resolve()
    for name in arguments.last:
        with ServedCluster(directory / name, binary=old_binary) as cluster:
            check_reverse_order(cluster, old_binary, name)
        print(f"passed with {name} last", flush=True)
    with ServedCluster(directory / "paused", binary=old_binary) as cluster:
        check_paused_gateway(cluster)
    print("passed with a paused gateway")


if __name__ == "__main__":
    main()
