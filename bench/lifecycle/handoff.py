"""Measures a restart of the hot tier and small handoffs, long after the last snapshot."""

import argparse
import tempfile
import time
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until

from .usage import read_usage, upload_synthetic_images

ROLES = ("builder", "hot", "cold", "log", "controller", "gateway")


def measure_restart(cluster: Cluster) -> None:
    log_usage, start_s = read_usage(cluster, "log"), time.monotonic()
    cluster.restart_nodes(*cluster.get_node_names("hot"))
    cluster.gateway.count_images()
    elapsed_s = time.monotonic() - start_s
    log_usage = read_usage(cluster, "log") - log_usage
    print(
        f"restart: seconds={elapsed_s:.1f} hot_cpu_s={read_usage(cluster, 'hot').cpu_s:.1f} "
        f"log_cpu_s={log_usage.cpu_s:.1f} log_read_mb={log_usage.read_bytes >> 20}",
        flush=True,
    )


def measure_handoff(cluster: Cluster, image_count: int) -> None:
    gateway = cluster.gateway

    def count_hot_rows() -> int:
        return sum(node["rows"] for node in gateway.get_status()["nodes"] if node["role"] == "hot")

    status, row_count = gateway.get_status(), count_hot_rows()
    position = gateway.get_hot_start() + image_count
    usages, start_s = {role: read_usage(cluster, role) for role in ROLES}, time.monotonic()
    gateway.request_handoff(position)
    gateway.wait_for_watermark(position, 3600)
    watermark_s = time.monotonic() - start_s
    update_count = int(gateway.get_status()["manifest_version"]) - int(status["manifest_version"])
    freed_count = image_count * len(cluster.get_node_names("hot"))
    wait_until(lambda: count_hot_rows() <= row_count - 0.99 * freed_count, "eviction", 3600)
    usages = {role: read_usage(cluster, role) - usages[role] for role in ROLES}
    print(
        f"handoff: watermark_s={watermark_s:.1f} eviction_s={time.monotonic() - start_s:.1f} "
        f"manifest_updates={update_count} builder_read_mb={usages['builder'].read_bytes >> 20} "
        f"builder_written_mb={usages['builder'].written_bytes >> 20} "
        f"log_read_mb={usages['log'].read_bytes >> 20}",
        *(f"{role}_cpu_s={usage.cpu_s:.1f}" for role, usage in usages.items()),
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.lifecycle.handoff", description=__doc__)
    parser.add_argument("--imported-images", type=int, default=8_000_000, help="40%% are hot")
    parser.add_argument("--uploaded-images", type=int, default=1_000_000)
    parser.add_argument("--handoff-images", type=int, default=180_000)
    parser.add_argument("--hot-partitions", type=int, default=8)
    parser.add_argument("--cold-partitions", type=int, default=16)
    arguments = parser.parse_args()
    settings = {"builder:node.threads": 4, "recall.cpu_percent": 0}
    with (
        tempfile.TemporaryDirectory() as directory,
        LocalCluster(Path(directory) / "cluster", settings) as cluster,
    ):
        image_count = arguments.imported_images
        cluster.run_cli(
            "import",
            f"--synthetic=0:{image_count}",
            "--span-days=375",
            f"--hot-partitions={arguments.hot_partitions}",
            f"--cold-partitions={arguments.cold_partitions}",
            timeout_s=3600,
        )
        upload_synthetic_images(
            cluster, range(image_count, image_count + arguments.uploaded_images)
        )
        cluster.gateway.wait_for_builds(3600)
        measure_restart(cluster)
        cluster.wait_until_ready()
        for _ in range(2):
            measure_handoff(cluster, arguments.handoff_images)


if __name__ == "__main__":
    main()
