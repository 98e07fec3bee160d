"""Setup steps and assertions that several integration tests share."""

import time
from collections.abc import Sequence
from typing import Any

from tests.harness.cluster import Cluster
from tests.harness.gateway import Gateway
from tests.harness.images import get_hit_ids
from tests.harness.polling import wait_until
from tests.harness.transport import Json

FRESHNESS_BOUND_S = 4


def fill_tiers(cluster: Cluster, cold_images: Sequence[Json], hot_images: Sequence[Json]) -> int:
    """Make the images' merchants public and store the images. Return the last log position."""
    gateway = cluster.gateway
    merchant_ids = {image["merchant_id"] for image in (*cold_images, *hot_images)}
    position = gateway.change_visibility(merchant_ids, mode="public")
    if cold_images:
        gateway.run_handoff(gateway.load_images(cold_images))
        position = int(gateway.get_status()["commit_position"])
    if hot_images:
        position = gateway.load_images(hot_images)
    for each_gateway in cluster.gateways:
        each_gateway.count_images(position)
    return position


def wait_for_freshness_bound() -> None:
    """Wait until searches without min_log_position must reflect every acknowledged write."""
    time.sleep(FRESHNESS_BOUND_S)


def find_ids(gateway: Gateway, image: Json, position: int = 0, **fields: Any) -> list[int]:
    """Search with the vector of `image`, once the write at `position` is applied."""
    answer = gateway.search_until_complete(image["vector"], min_log_position=position, **fields)
    return get_hit_ids(answer)


def assert_found(
    gateway: Gateway, images: Sequence[Json], position: int = 0, **fields: Any
) -> None:
    for image in images:
        assert find_ids(gateway, image, position, **fields)[:1] == [image["image_id"]]


def assert_absent(gateway: Gateway, images: Sequence[Json], position: int = 0) -> None:
    for image in images:
        assert image["image_id"] not in find_ids(gateway, image, position, group_by="none")


def get_range_statuses(answer: Json) -> list[tuple[str, str]]:
    return [(entry["tier"], entry["status"]) for entry in answer["coverage"]["ranges"]]


def search_within_timeout(gateway: Gateway, image: Json, **fields: Any) -> Json:
    started_at = time.monotonic()
    answer = gateway.search_vector(image["vector"], **fields)
    assert time.monotonic() - started_at <= fields.get("timeout_ms", 400) / 1000
    return answer


def wait_for_hot_rows(gateway: Gateway, row_count: int) -> None:
    def get_row_counts() -> set[int]:
        return {node["rows"] for node in gateway.get_status()["nodes"] if node["role"] == "hot"}

    wait_until(lambda: get_row_counts() == {row_count}, f"{row_count} rows on each hot node")
