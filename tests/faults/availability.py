"""Measures availability during single faults at peak load: python3 -m tests.faults.availability.

The latency limits need an otherwise idle machine, so this is a benchmark and not a test.
"""

import argparse
import random
import sys
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from tests.checker.assertions import assert_promises
from tests.faults.injectors import FAULTS
from tests.faults.peak_load import import_images, run_peak_load
from tests.harness.isolated_cluster import IsolatedCluster
from tests.harness.transport import Json


class Figure(NamedTuple):
    name: str
    value: float
    upper_limit: float


def sum_searches(report: Json, *fields: str) -> int:
    return sum(int(report[tiers][field]) for tiers in ("hot", "all") for field in fields)


def measure_paused_node(
    cluster: IsolatedCluster, image_count: int, name: str, pause_s: float
) -> Iterator[Figure]:
    with (
        assert_promises(cluster, is_only_writer=False),
        run_peak_load(cluster, image_count) as report,
    ):
        time.sleep(2)
        cluster.pause_nodes(name)
        time.sleep(pause_s)
        cluster.resume_nodes(name)
        time.sleep(5)
    searches = report["searches"]
    complete_share = sum_searches(searches, "complete") / sum_searches(searches, "scheduled")
    extra_count = sum_searches(searches, "extra_attempts")
    first_count = sum_searches(searches, "attempts") - extra_count
    yield Figure(f"{name} paused: incomplete answers, %", 100 * (1 - complete_share), 0.1)
    yield Figure(f"{name} paused: tiers=hot p99, ms", searches["hot"]["p99_ms"], 50)
    yield Figure(f"{name} paused: tiers=all p99, ms", searches["all"]["p99_ms"], 150)
    yield Figure(f"{name} paused: extra attempts, %", 100 * extra_count / first_count, 10)


def measure_paused_cold_tier(cluster: IsolatedCluster, image_count: int) -> Iterator[Figure]:
    """Run 1,600 hot searches per second, and four times the usual 400 cold ones."""
    pause_s = 20
    cold_nodes = cluster.get_node_names("cold")
    with (
        assert_promises(cluster, is_only_writer=False) as run,
        run_peak_load(cluster, image_count, search_rate=3200, cold_share=0.5) as report,
    ):
        cluster.pause_nodes(*cold_nodes)
        time.sleep(pause_s)
        cluster.resume_nodes(*cold_nodes)
        time.sleep(10)
    searches = report["searches"]
    seconds = [second["all"] for second in report["timeline"]]
    unmarked_count = sum(row["scheduled"] - row["partial"] for row in seconds[2 : pause_s - 1])
    degraded_seconds = [
        index + 1
        for index, row in enumerate(seconds[pause_s:])
        if row["complete"] < 0.99 * row["scheduled"]
    ]
    max_ms = max(searches[tiers]["max_ms"] for tiers in ("hot", "all"))
    checker_max_ms = 1000 * max(run.report.search_latencies_s)
    # The benchmark's latency includes its wait for a free connection.
    yield Figure("cold tier paused: slowest answer to the benchmark, ms", max_ms, 400)
    yield Figure("cold tier paused: slowest answer to the checker, ms", checker_max_ms, 400)
    yield Figure("cold tier paused: tiers=all searches without a partial answer", unmarked_count, 0)
    yield Figure("cold tier paused: tiers=hot p99, ms", searches["hot"]["p99_ms"], 50)
    yield Figure(
        "cold tier resumed: time until 99% complete, s", max(degraded_seconds, default=0), 5
    )


def measure_leader_failure(
    cluster: IsolatedCluster, image_count: int, kind: str
) -> Iterator[Figure]:
    with (
        assert_promises(cluster, is_only_writer=False) as run,
        run_peak_load(cluster, image_count) as report,
    ):
        for _ in range(3):
            with FAULTS[kind](cluster, [cluster.gateway.get_log_leader()], random.Random(0)):
                time.sleep(6)
            cluster.wait_until_ready()
    refused_count = sum_searches(report["searches"], "refused", "failed")
    yield Figure(f"leader {kind}: slowest write, s", max(run.report.write_latencies_s), 2)
    yield Figure(f"leader {kind}: refused searches", refused_count, 0)


def main() -> int:
    parser = argparse.ArgumentParser(formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("directory", type=Path, help="new directory for the cluster and its logs")
    parser.add_argument("--images", type=int, default=1_000_000, help="size of the import")
    parser.add_argument("--pause", type=float, default=60, help="seconds to pause one node")
    arguments = parser.parse_args()
    figures: list[Figure] = []
    settings = {"partition.max_rows": arguments.images // 4, "node.threads": 4}
    with IsolatedCluster(arguments.directory.resolve() / "cluster", settings) as cluster:
        import_images(cluster, arguments.images)
        for name in ("cold-0", "hot-0"):
            figures += measure_paused_node(cluster, arguments.images, name, arguments.pause)
        figures += measure_paused_cold_tier(cluster, arguments.images)
        for kind in ("kill", "pause", "partition"):
            figures += measure_leader_failure(cluster, arguments.images, kind)
    for name, value, limit in figures:
        print(f"{name:<64}{value:>10.3f}  limit {limit:<5}{'ok' if value <= limit else 'MISSED'}")
    return int(any(value > limit for _, value, limit in figures))


if __name__ == "__main__":
    sys.exit(main())
