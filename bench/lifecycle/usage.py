"""Reads the resource use of a cluster's processes on this machine."""

import os
import re
from dataclasses import dataclass
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.processes import list_file_sizes


@dataclass(frozen=True)
class Usage:
    cpu_s: float = 0
    # Through read and write calls, which excludes sockets. With a directory store, these are the
    # store's traffic and the local files.
    read_bytes: int = 0
    written_bytes: int = 0

    def __sub__(self, earlier: "Usage") -> "Usage":
        return Usage(
            self.cpu_s - earlier.cpu_s,
            self.read_bytes - earlier.read_bytes,
            self.written_bytes - earlier.written_bytes,
        )


def read_usage(cluster: Cluster, role: str) -> Usage:
    """Sum the role's processes since their start."""
    tick_count = read_bytes = written_bytes = 0
    for name in cluster.get_node_names(role):
        directory = Path(f"/proc/{cluster.nodes[name].pid}")
        fields = (directory / "stat").read_text().rpartition(") ")[2].split()
        tick_count += int(fields[11]) + int(fields[12])
        counters = dict(re.findall(r"(\w+): (\d+)", (directory / "io").read_text()))
        read_bytes += int(counters["rchar"])
        written_bytes += int(counters["wchar"])
    return Usage(tick_count / os.sysconf("SC_CLK_TCK"), read_bytes, written_bytes)


def sum_file_sizes(directory: Path) -> int:
    return sum(list_file_sizes(directory).values())


def upload_synthetic_images(cluster: Cluster, image_ids: range) -> int:
    """Return the commit position after the uploads."""
    cluster.run_cli(
        "import", "--as-uploads", f"--synthetic={image_ids.start}:{image_ids.stop}", timeout_s=3600
    )
    return int(cluster.gateway.get_status()["commit_position"])
