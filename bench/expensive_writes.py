"""Sends bursts of the most expensive writes to a local cluster, and prints one row for each."""

import argparse
import re
import tempfile
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.local_cluster import LocalCluster
from tests.integration.expensive_writes import BURSTS, Observer

HEADER = (
    "| Burst | Seconds | Write statuses | Incomplete searches | Slowest removal, s | Elections "
    "| Peak MB: log, gateway, hot, cold |"
)


def get_log_term(cluster: Cluster) -> int:
    nodes = cluster.gateway.get_status()["nodes"]
    return max(int(node.get("metrics", {}).get("log_term", 0)) for node in nodes)


def get_peak_memory_mb(cluster: Cluster, role: str) -> int:
    status = Path(f"/proc/{cluster.nodes[f'{role}-0'].pid}/status").read_text()
    return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) // 1000


def measure_burst(cluster: Cluster, name: str, arguments: argparse.Namespace) -> str:
    cluster.run_cli("import", f"--synthetic=0:{arguments.rows}")
    observer = Observer(cluster)
    first_term = get_log_term(cluster)
    report = observer.run_burst(BURSTS[name](arguments.scale), arguments.clients)
    memory = [get_peak_memory_mb(cluster, role) for role in ("log", "gateway", "hot", "cold")]
    return (
        f"| {name} | {report.duration_s:.1f} | {dict(report.write_statuses)} "
        f"| {report.incomplete_search_count} of {report.search_count} | {report.max_removal_s:.2f} "
        f"| {get_log_term(cluster) - first_term} | {memory} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.expensive_writes", description=__doc__)
    parser.add_argument("bursts", nargs="*", default=list(BURSTS), help=", ".join(BURSTS))
    parser.add_argument("--rows", type=int, default=200_000, help="imported before each burst")
    parser.add_argument("--scale", type=int, default=10)
    parser.add_argument("--clients", type=int, default=32)
    arguments = parser.parse_args()
    print(HEADER, "|---" * (HEADER.count("|") - 1) + "|", sep="\n")
    for name in arguments.bursts:
        with (
            tempfile.TemporaryDirectory() as directory,
            LocalCluster(Path(directory) / "cluster") as cluster,
        ):
            print(measure_burst(cluster, name, arguments), flush=True)


if __name__ == "__main__":
    main()
