"""Holds a handoff at one of its steps, by pausing the role that would take the next one."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager

from tests.harness.cluster import Cluster
from tests.harness.polling import wait_until
from tests.harness.transport import Json

HANDOFF_STEPS = ("requested", "planned", "building", "built", "loaded", "committed")


@contextmanager
def hold_handoff(cluster: Cluster, position: int, step: str) -> Iterator[None]:
    """Run a handoff up to `position` until `step`. On exit, resume every paused node."""
    try:
        assert step in _advance_handoff(cluster, position), f"unknown handoff step {step}"
        yield
    finally:
        cluster.resume_nodes(*cluster.nodes)


def _advance_handoff(cluster: Cluster, position: int) -> Iterator[str]:
    gateway = cluster.gateway
    controllers, builders, cold_nodes = map(
        cluster.get_node_names, ("controller", "builder", "cold")
    )

    def get_builds() -> list[Json]:
        return [build for build in gateway.get_status()["builds"] if build["kind"] == "handoff"]

    def get_newest_cold_segment_id() -> int:
        nodes = json.loads(cluster.run_cli("status", "--json"))["cluster"]["nodes"]
        segments = [row for node in nodes if node["role"] == "cold" for row in node["segments"]]
        return max((int(row["segment_id"]) for row in segments if row["is_ready"]), default=0)

    gateway.wait_for_builds()
    segment_id = get_newest_cold_segment_id()
    cluster.pause_nodes(*controllers, *builders)
    gateway.request_handoff(position)
    yield "requested"

    cluster.resume_nodes(*controllers)
    wait_until(get_builds, "planned handoff")
    yield "planned"

    cluster.pause_nodes(*cold_nodes)

    def run_builders_briefly() -> bool:
        cluster.resume_nodes(*builders)
        time.sleep(0.005)
        cluster.pause_nodes(*builders)
        return bool(get_builds()[0]["finished_tasks"])

    wait_until(run_builders_briefly, "first finished task", interval_s=0.02)
    yield "building"

    cluster.resume_nodes(*builders)
    wait_until(lambda: all(b["finished_tasks"] == b["tasks"] for b in get_builds()), "build")
    time.sleep(1)  # The controller assigns the new segments to nodes, which no status field shows.
    yield "built"

    cluster.pause_nodes(*controllers)
    cluster.resume_nodes(*cold_nodes)
    wait_until(lambda: get_newest_cold_segment_id() > segment_id, "loaded segment")
    yield "loaded"

    cluster.pause_nodes(*builders)
    cluster.resume_nodes(*controllers)
    gateway.wait_for_watermark(position)
    yield "committed"
