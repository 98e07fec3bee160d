"""Builds DiskANN's disk index, or measures it. diskannpy pins numpy, so it runs in its own venv."""

import argparse
import json
import time
from pathlib import Path

import diskannpy
import numpy as np

from peers.workload import Workload

FINAL_RECALL = 0.982
MAX_RESULT_COUNT = 40
PQ_BYTES = 32
CACHED_NODE_SHARE = 0.01
# A width of 1 needs the fewest reads; wider beams need fewer rounds and less CPU time.
BEAM_WIDTHS = (1, 4, 8, 16)
LIST_SIZES = (20, 28, 40, 56, 80, 112, 160, 224, 320, 448)
PAGE_BYTES = 4096


def build_index_once(workload: Workload, index_directory: Path) -> None:
    """Build the index with DiskANN's default degree and list size, unless it is cached."""
    time_path = index_directory / "build_time"
    if time_path.exists():
        return
    index_directory.mkdir(exist_ok=True)
    start_time = time.process_time()
    diskannpy.build_disk_index(
        str(workload.directory / "base.fbin"),
        "l2",
        str(index_directory),
        complexity=100,
        graph_degree=64,
        # Both budgets are in GiB. The first selects the code size; the second avoids sharding.
        search_memory_maximum=(PQ_BYTES + 0.5) * workload.row_count / 2**30,
        build_memory_maximum=1024,
        num_threads=workload.thread_count,
        vector_dtype=np.float32,
    )
    time_path.write_text(str((time.process_time() - start_time) * 1e6 / workload.row_count))
    (index_directory / "ann_mem.index.data").unlink()


def get_page_read_count() -> float:
    fields = Path("/proc/self/io").read_text().split()
    return int(fields[fields.index("read_bytes:") + 1]) / PAGE_BYTES


def measure_curves(workload: Workload, index_directory: Path, query_count: int) -> None:
    """Write curves.json: for each beam width, one point per list size."""
    cached_node_count = int(CACHED_NODE_SHARE * workload.row_count)
    index = diskannpy.StaticDiskIndex(
        str(index_directory), workload.thread_count, cached_node_count
    )
    queries = workload.queries[:query_count]
    curves: dict[str, list[dict[str, float]]] = {}
    for beam_width in BEAM_WIDTHS:
        points = curves[f"diskann W={beam_width}"] = []
        for list_size in LIST_SIZES:
            start_read_count, start_time = get_page_read_count(), time.process_time()
            result_count = min(list_size, MAX_RESULT_COUNT)
            response = index.batch_search(queries, result_count, list_size, 1, beam_width)
            cpu_us = (time.process_time() - start_time) * 1e6 / len(queries)
            reads = (get_page_read_count() - start_read_count) / len(queries)
            recall = workload.compute_recall(response.identifiers)
            # diskannpy reports no round count. This is its lower bound.
            rounds = reads / beam_width
            points.append({"recall": recall, "reads": reads, "rounds": rounds, "cpu_us": cpu_us})
            if recall >= FINAL_RECALL:
                break
    (index_directory / "curves.json").write_text(json.dumps(curves))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("index_directory", type=Path, help="a subdirectory of the data set's")
    parser.add_argument("--threads", type=int, default=1, help="for the build and cache warm-up")
    parser.add_argument("--queries", type=int, default=0, help="0 only builds the index")
    arguments = parser.parse_args()
    workload = Workload(arguments.index_directory.parent, thread_count=arguments.threads)
    build_index_once(workload, arguments.index_directory)
    if arguments.queries > 0:
        measure_curves(workload, arguments.index_directory, arguments.queries)


if __name__ == "__main__":
    main()
