"""Measures a burst of writes as one row of a Markdown table."""

import argparse
import re
from collections.abc import Iterable
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.integration.expensive_writes import Observer, Request

HEADER = (
    "| Burst | Seconds | Write statuses | Incomplete searches | Slowest removal, s | Elections "
    "| Peak MB: log, gateway, hot, cold |\n" + "|---" * 7 + "|"
)


def get_log_term(cluster: Cluster) -> int:
    nodes = cluster.gateway.get_status()["nodes"]
    return max(int(node.get("metrics", {}).get("log_term", 0)) for node in nodes)


def get_peak_memory_mb(cluster: Cluster, role: str) -> int:
    status = Path(f"/proc/{cluster.nodes[f'{role}-0'].pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1000


def measure_requests(
    cluster: Cluster, observer: Observer, requests: Iterable[Request], arguments: argparse.Namespace
) -> str:
    """Return a row of the table without its first cell."""
    first_term = get_log_term(cluster)
    report = observer.run_burst(requests, arguments.clients, arguments.seconds)
    memory = [get_peak_memory_mb(cluster, role) for role in ("log", "gateway", "hot", "cold")]
    return (
        f"| {report.duration_s:.1f} | {dict(report.write_statuses)} "
        f"| {report.incomplete_search_count} of {report.search_count} | {report.max_removal_s:.2f} "
        f"| {get_log_term(cluster) - first_term} | {memory} |"
    )
