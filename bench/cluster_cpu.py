"""CPU time of every role under the evening peak's writes, or during a handoff of many partitions.

`python -m bench.cluster_cpu writes` runs 23 processes. `python -m bench.cluster_cpu handoff` runs
150 processes with 500 tiny partitions, and needs about 8 GB. KESTREL_BINARY selects the binary.
"""

import argparse
import json
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from tests.faults.peak_load import run_peak_load
from tests.harness.cluster import Cluster, Settings
from tests.harness.served_cluster import ServedCluster

WARMUP_S = 3


def count_usage(cluster: Cluster) -> tuple[Counter[str], Counter[str]]:
    """Return the CPU microseconds and the times that a thread was scheduled, by role."""
    cpu_us, run_counts = Counter[str](), Counter[str]()
    for node in cluster.nodes.values():
        assert node.pid is not None
        # The ID that clock_getcpuclockid returns.
        cpu_us[node.role] += time.clock_gettime_ns((~node.pid << 3) | 2) // 1000
        for path in Path(f"/proc/{node.pid}/task").glob("*/schedstat"):
            with suppress(FileNotFoundError, ProcessLookupError):
                run_counts[node.role] += int(path.read_text().split()[2])
    return cpu_us, run_counts


@contextmanager
def report_usage(cluster: Cluster, label: str) -> Iterator[None]:
    start_cpu_us, start_run_counts = count_usage(cluster)
    start_time = time.monotonic()
    yield
    seconds = time.monotonic() - start_time
    cpu_us, run_counts = count_usage(cluster)
    cores = {role: used / 1e6 / seconds for role, used in (cpu_us - start_cpu_us).items()}
    wakeups_per_s = (run_counts.total() - start_run_counts.total()) / seconds
    print(
        f"{label}: {seconds=:.1f} cores={sum(cores.values()):.3f} {wakeups_per_s=:.0f}",
        *(f"{role}={value:.3f}" for role, value in sorted(cores.items())),
        flush=True,
    )


def import_partitions(cluster: Cluster, image_count: int, hot_count: int, cold_count: int) -> None:
    counts = (f"--hot-partitions={hot_count}", f"--cold-partitions={cold_count}")
    cluster.run_cli("import", f"--synthetic=0:{image_count}", *counts, timeout_s=3600)
    cluster.wait_until_ready()


def measure_peak(cluster: Cluster, arguments: argparse.Namespace) -> None:
    with report_usage(cluster, "idle"):
        time.sleep(WARMUP_S)
    for rate in arguments.search_rates:
        with run_peak_load(cluster, arguments.images, search_rate=rate, upload_rate=1500) as report:
            time.sleep(WARMUP_S)
            with report_usage(cluster, f"search_rate={rate:g}"):
                time.sleep(arguments.duration_s)
        nodes = cluster.gateway.get_status()["nodes"]
        for name in ("reads_total", "reads_suspended_total"):
            print(f"  {name}={sum(node.get('metrics', {}).get(name, 0) for node in nodes):.0f}")
        if arguments.report:
            print(json.dumps(report))


def make_settings(arguments: argparse.Namespace, thread_count: int) -> Settings:
    return {"node.threads": thread_count, **dict(text.split("=", 1) for text in arguments.set)}


def measure_writes(directory: Path, arguments: argparse.Namespace) -> None:
    node_counts = {"log": 3, "hot": 7, "cold": 7, "gateway": 3, "controller": 2, "builder": 1}
    with ServedCluster(directory, make_settings(arguments, thread_count=4), node_counts) as cluster:
        import_partitions(cluster, arguments.images, 14, 21)
        measure_peak(cluster, arguments)


def measure_handoff(directory: Path, arguments: argparse.Namespace) -> None:
    node_counts = {"log": 5, "hot": 64, "cold": 64, "gateway": 7, "controller": 2, "builder": 8}
    with ServedCluster(directory, make_settings(arguments, thread_count=1), node_counts) as cluster:
        with report_usage(cluster, "import"):
            import_partitions(cluster, arguments.images, 125, 375)
        cluster.gateway.wait_for_builds()
        with report_usage(cluster, "handoff"):
            position = int(cluster.gateway.get_status()["commit_position"])
            cluster.gateway.request_handoff(position)
            cluster.gateway.wait_for_watermark(position, timeout_s=600)
        cluster.gateway.wait_for_builds()
        measure_peak(cluster, arguments)


def main() -> None:
    scenarios = {"writes": measure_writes, "handoff": measure_handoff}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scenario", choices=scenarios)
    parser.add_argument("--images", type=int, default=400_000, help="a quarter of them is hot")
    parser.add_argument("--search-rates", nargs="*", type=float, default=[1, 2000])
    parser.add_argument("--duration-s", type=float, default=10)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--report", action="store_true", help="print that of `kestrel bench` too")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        scenarios[arguments.scenario](Path(directory) / "cluster", arguments)


if __name__ == "__main__":
    main()
