"""Runs months of uploads, deletes and handoffs through a local cluster, in compressed time.

The corpus starts with 20 months of images, of which 5 stay hot. Prints one row per month, and exits
with 1 if a resource exceeds its bound, recall falls, or an image is lost.
"""

import argparse
import collections
import json
import random
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import astuple, dataclass, fields
from pathlib import Path

from tests.harness.cluster import Cluster, Settings
from tests.harness.local_cluster import LocalCluster
from tests.harness.polling import wait_until
from tests.harness.processes import list_file_sizes
from tests.harness.transport import Json

from .usage import read_usage, sum_file_sizes, upload_synthetic_images

INITIAL_MONTH_COUNT = 20
HOT_MONTH_COUNT = 5
# The evening peak's 60 deletes and 60 delistings for 1,500 uploads.
REMOVALS_PER_UPLOAD = 0.04
IMAGES_PER_PRODUCT = 4
MIN_RECALL = 0.96
RETIREMENT_DELAY_S = 6


@dataclass(frozen=True)
class Scale:
    monthly_image_count: int
    partition_max_rows: int
    handoffs_per_month: int
    recall_timeout_s: int

    def make_settings(self) -> Settings:
        """Keep the ratios that the default settings have on machines with 8 cores."""
        return {
            "partition.max_rows": self.partition_max_rows,
            "hot.max_replay_rows": self.partition_max_rows // 12,
            "hot.delta_positions": self.partition_max_rows // 64,
            "cold.checkpoint_positions": self.partition_max_rows // 64,
            "controller.gc_delay_s": 1,
            "recall.cpu_percent": 0,
        }


@dataclass(frozen=True)
class Month:
    """Sizes are per live image and replica. Work is per image that was uploaded in the month."""

    month: int
    hot_partitions: int
    cold_partitions: int
    segments_per_cold_partition: float
    hot_memory_bytes: float
    cold_memory_bytes: float
    hot_disk_bytes: float
    cold_disk_bytes: float
    store_bytes: float  # Without the log's archive.
    builder_cpu_us: float
    builder_written_kb: float
    hot_cpu_us: float
    hot_recall: float
    cold_recall: float


# The last leaves room for a month in which most cold partitions split.
UPPER_BOUNDS = {
    "segments_per_cold_partition": 3,
    "hot_memory_bytes": 175,
    "cold_memory_bytes": 45,
    "hot_disk_bytes": 200,
    "cold_disk_bytes": 260,
    "store_bytes": 650,
    "builder_written_kb": 40,
}


def list_nodes(status: Json, role: str) -> list[Json]:
    return [node for node in status["nodes"] if node["role"] == role]


def wait_until_idle(cluster: Cluster) -> None:
    def is_idle() -> bool:
        status = cluster.gateway.get_status()
        return bool(
            status["pending_builds"] == 0 and status["evicted_position"] == status["watermark"]
        )

    wait_until(is_idle, "end of the builds and evictions", 3600)


def list_names(directory: Path, *suffixes: str) -> list[list[str]]:
    """Return the parts of each file's name between its hyphens."""
    return [path.stem.split("-") for path in list_file_sizes(directory) if path.suffix in suffixes]


def wait_for_release(cluster: Cluster, idle_time_s: float) -> None:
    """Wait until the nodes and the store have dropped the replaced segments."""
    nodes = [node for node in cluster.nodes.values() if node.role in ("hot", "cold")]

    def is_released() -> bool:
        cached_ids = {
            name[0] for node in nodes for name in list_names(node.data_directory, ".index")
        }
        stored = list_names(cluster.directory / "store", ".hot", ".cold")
        # The store keeps all files of a build, such as a split, while one of them is in use.
        used_build_ids = {build_id for build_id, segment_id in stored if segment_id in cached_ids}
        return (
            time.monotonic() > idle_time_s + RETIREMENT_DELAY_S
            and cached_ids <= {segment_id for _, segment_id in stored}
            and used_build_ids == {build_id for build_id, _ in stored}
        )

    wait_until(is_released, "release of the replaced segments", 600, 0.5)


class YearRun:
    def __init__(self, cluster: Cluster, scale: Scale) -> None:
        self.cluster, self.scale, self.random = cluster, scale, random.Random(1)
        self.image_count = INITIAL_MONTH_COUNT * scale.monthly_image_count
        self.deleted_ids: set[int] = set()
        self.batch_size = scale.monthly_image_count // scale.handoffs_per_month
        cluster.run_cli("import", f"--synthetic=0:{self.image_count}", timeout_s=3600)
        watermark = cluster.gateway.get_hot_start()
        batch_count = HOT_MONTH_COUNT * scale.handoffs_per_month
        # The last position of each batch in the hot tier, oldest first.
        self.batch_ends = collections.deque(
            watermark + (index + 1) * self.batch_size for index in range(batch_count)
        )

    def run_batch(self) -> None:
        gateway = self.cluster.gateway
        image_ids = range(self.image_count, self.image_count + self.batch_size)
        self.batch_ends.append(upload_synthetic_images(self.cluster, image_ids))
        self.image_count = image_ids.stop
        removal_count = int(self.batch_size * REMOVALS_PER_UPLOAD)
        deleted_ids = self.random.sample(range(self.image_count), removal_count)
        gateway.delete_images(deleted_ids)
        self.deleted_ids.update(deleted_ids)
        gateway.delist_products(
            self.random.sample(range(self.image_count // IMAGES_PER_PRODUCT), removal_count)
        )
        position = self.batch_ends.popleft()
        gateway.request_handoff(position)
        gateway.wait_for_watermark(position, 3600)
        gateway.wait_for_builds(3600)

    def run_month(self, month: int) -> Month:
        cluster = self.cluster
        builder_usage, hot_usage = read_usage(cluster, "builder"), read_usage(cluster, "hot")
        for _ in range(self.scale.handoffs_per_month):
            self.run_batch()
        wait_until_idle(cluster)
        idle_time_s = time.monotonic()
        builder_usage = read_usage(cluster, "builder") - builder_usage
        hot_usage = read_usage(cluster, "hot") - hot_usage
        options = ("--json", "--cpu-percent=100", f"--timeout-s={self.scale.recall_timeout_s}")
        recall = json.loads(cluster.run_cli("recall", *options))
        wait_for_release(cluster, idle_time_s)
        status = cluster.gateway.get_status()
        counts = dict(zip(("hot", "cold"), cluster.gateway.count_images(), strict=True))
        expected_count = self.image_count - len(self.deleted_ids)
        if sum(counts.values()) != expected_count:
            raise RuntimeError(f"month={month}: counts={counts}, expected {expected_count} in all")

        def get_mean(role: str, field: str) -> float:
            nodes = list_nodes(status, role)
            return float(sum(node[field] for node in nodes) / len(nodes))

        def get_disk_bytes(role: str) -> float:
            directory = cluster.nodes[f"{role}-0"].data_directory / "segments"
            return sum_file_sizes(directory) / counts[role]

        uploaded_count = self.scale.monthly_image_count
        return Month(
            month,
            status["partitions"]["hot"],
            status["partitions"]["cold"],
            get_mean("cold", "segments") / status["partitions"]["cold"],
            get_mean("hot", "index_memory_bytes") / counts["hot"],
            get_mean("cold", "index_memory_bytes") / counts["cold"],
            get_disk_bytes("hot"),
            get_disk_bytes("cold"),
            sum_file_sizes(cluster.directory / "store" / "builds") / expected_count,
            1e6 * builder_usage.cpu_s / uploaded_count,
            builder_usage.written_bytes / 1000 / uploaded_count,
            1e6 * hot_usage.cpu_s / uploaded_count / len(cluster.get_node_names("hot")),
            recall["hot"]["recall"],
            recall["cold"]["recall"],
        )


def run_months(directory: Path, scale: Scale, month_count: int) -> Iterator[Month]:
    with LocalCluster(directory, scale.make_settings()) as cluster:
        run = YearRun(cluster, scale)
        for month in range(1, month_count + 1):
            yield run.run_month(month)


def list_violations(month: Month) -> list[str]:
    names = [name for name, bound in UPPER_BOUNDS.items() if getattr(month, name) > bound]
    names += [name for name in ("hot_recall", "cold_recall") if getattr(month, name) < MIN_RECALL]
    return [f"month={month.month} {name}={getattr(month, name):.4g}" for name in names]


def main() -> None:
    parser = argparse.ArgumentParser(prog="python -m bench.lifecycle.year", description=__doc__)
    parser.add_argument("--months", type=int, default=12)
    parser.add_argument("--monthly-images", type=int, default=200_000)
    parser.add_argument("--partition-max-rows", type=int, default=500_000)
    parser.add_argument("--handoffs-per-month", type=int, default=4)
    parser.add_argument("--recall-timeout-s", type=int, default=15)
    arguments = parser.parse_args()
    scale = Scale(
        arguments.monthly_images,
        arguments.partition_max_rows,
        arguments.handoffs_per_month,
        arguments.recall_timeout_s,
    )
    print("|", " | ".join(field.name for field in fields(Month)), "|")
    print("|---" * len(fields(Month)) + "|")
    violations = []
    with tempfile.TemporaryDirectory() as directory:
        for month in run_months(Path(directory) / "cluster", scale, arguments.months):
            print("|", " | ".join(f"{value:.4g}" for value in astuple(month)), "|", flush=True)
            violations += list_violations(month)
    sys.exit("\n".join(violations) or None)


if __name__ == "__main__":
    main()
