"""Builds DiskANN's disk index, or times it. diskannpy pins numpy, so it runs in its own venv."""

import argparse
import bisect
import json
import time
from collections.abc import Callable
from functools import cache, partial
from pathlib import Path
from typing import Any

import diskannpy
import numpy as np

from peers.cold_points import QUERY_COUNT, Point, Points
from peers.workload import MIN_POINT_SECONDS, RESULT_LIMIT, TARGET_RECALLS, Workload

PQ_BYTES = 32
CACHED_NODE_SHARE = 0.01
# A width of 1 needs the fewest reads; wider beams need fewer rounds and less CPU time.
BEAM_WIDTHS = (1, 4, 8, 16)
# Steps of about 5%, up to 500.
LIST_SIZES = sorted({round(RESULT_LIMIT * 1.05**step) for step in range(81)})
SIZES_PER_DOUBLING = 14
PAGE_BYTES = 4096


def find_smallest_size(compute_recall: Callable[[int], float], recall: float) -> int | None:
    """Bisect within the first doubling that reaches recall, because large lists are slow."""
    for begin in range(0, len(LIST_SIZES), SIZES_PER_DOUBLING):
        sizes = LIST_SIZES[begin : begin + SIZES_PER_DOUBLING]
        if compute_recall(sizes[-1]) >= recall:
            return sizes[bisect.bisect_left(sizes, recall, key=compute_recall)]
    return None


class Searcher:
    def __init__(self, workload: Workload, index_directory: Path) -> None:
        self.workload = workload
        cached_node_count = int(CACHED_NODE_SHARE * workload.row_count)
        self.index = diskannpy.StaticDiskIndex(
            str(index_directory), workload.thread_count, cached_node_count
        )

    def search_all(self, beam_width: int, list_size: int, thread_count: int) -> Any:
        """Return the whole list of each query, so that it holds as many products as it can."""
        queries = self.workload.queries[:QUERY_COUNT]
        response = self.index.batch_search(queries, list_size, list_size, thread_count, beam_width)
        return response.identifiers

    def find_list_sizes(self) -> list[tuple[float, int, int]]:
        """Return (recall, beam width, smallest list size) for each recall that a width reaches."""

        @cache
        def compute_recall(beam_width: int, list_size: int) -> float:
            rows = self.search_all(beam_width, list_size, self.workload.thread_count)
            return self.workload.compute_recall(rows)

        return [
            (recall, width, size)
            for recall in TARGET_RECALLS
            for width in BEAM_WIDTHS
            if (size := find_smallest_size(partial(compute_recall, width), recall))
        ]

    def time_point(self, beam_width: int, list_size: int) -> Point:
        start_read_count, start_time = get_page_read_count(), time.process_time()
        search_count = 0
        end_time = time.monotonic() + MIN_POINT_SECONDS
        while time.monotonic() < end_time:
            search_count += len(self.search_all(beam_width, list_size, thread_count=1))
        cpu_us = (time.process_time() - start_time) * 1e6 / search_count
        reads = (get_page_read_count() - start_read_count) / search_count
        # diskannpy reports no round count. This is its lower bound.
        return Point(reads=reads, rounds=reads / beam_width, cpu_us=cpu_us)


def get_page_read_count() -> float:
    fields = Path("/proc/self/io").read_text().split()
    return int(fields[fields.index("read_bytes:") + 1]) / PAGE_BYTES


def build_index(workload: Workload, directory: Path, degree: int) -> dict[str, object]:
    """Return the costs of the index, and the settings to time."""
    directory.mkdir(exist_ok=True)
    start_time = time.process_time()
    diskannpy.build_disk_index(
        str(workload.directory / "base.fbin"),
        "l2",
        str(directory),
        complexity=100,
        graph_degree=degree,
        # Both budgets are in GiB. The first selects the code size; the second avoids sharding.
        search_memory_maximum=(PQ_BYTES + 0.5) * workload.row_count / 2**30,
        build_memory_maximum=1024,
        num_threads=workload.thread_count,
        vector_dtype=np.float32,
    )
    build_us = (time.process_time() - start_time) * 1e6
    (directory / "ann_mem.index.data").unlink()
    row_count = workload.row_count
    return {
        "build_core_us_per_row": build_us / row_count,
        "disk_bytes_per_row": (directory / "ann_disk.index").stat().st_size / row_count,
        # Without the node cache, which takes about 5 B per row.
        "memory_bytes_per_row": (directory / "ann_pq_compressed.bin").stat().st_size / row_count,
        "settings": Searcher(workload, directory).find_list_sizes(),
    }


def time_index(workload: Workload, directory: Path, degree: int) -> Points:
    searcher = Searcher(workload, directory)
    points: Points = {}
    for recall, width, list_size in json.loads((directory / "build.json").read_text())["settings"]:
        name = f"diskann R={degree} W={width} L={list_size}"
        points.setdefault(str(recall), {})[name] = searcher.time_point(width, list_size)
    return points


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=("build", "time"), help="writes ACTION.json")
    parser.add_argument("index_directory", type=Path, help="a subdirectory of the data set's")
    parser.add_argument("--degree", type=int, default=64)
    parser.add_argument("--threads", type=int, default=1, help="for all that is not timed")
    arguments = parser.parse_args()
    directory = arguments.index_directory
    workload = Workload(directory.parent, thread_count=arguments.threads)
    output_path = directory / f"{arguments.action}.json"
    if arguments.action == "time":
        output_path.write_text(json.dumps(time_index(workload, directory, arguments.degree)))
    elif not output_path.exists():
        output_path.write_text(json.dumps(build_index(workload, directory, arguments.degree)))


if __name__ == "__main__":
    main()
