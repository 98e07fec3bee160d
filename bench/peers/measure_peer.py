"""Builds one in-memory peer, or measures one of its encodings, in a process of its own."""

import argparse
import json
import time
from pathlib import Path
from typing import TypedDict

import numpy as np

from peers.hot_peers import PEERS
from peers.workload import Workload

BEAM_WIDTHS = (12, 16, 24, 32, 48, 64, 80, 96, 128, 160, 192, 256, 320, 400, 512)
# Reference products have 4 photos, so 40 rows always hold 10 products. Grouping is not timed.
MAX_RESULT_COUNT = 40
FINAL_RECALL = 0.982


class Point(TypedDict):
    recall: float
    searches_per_second: float


class Curve(TypedDict):
    points: list[Point]
    memory_bytes_per_row: float
    build_core_us_per_row: float


def get_anonymous_memory_bytes() -> int:
    fields = Path("/proc/self/status").read_text().split()
    return int(fields[fields.index("RssAnon:") + 1]) * 1024


def build_peer_once(workload: Workload, name: str) -> float:
    """Build the index unless it is cached, and return its build time in core-us per row."""
    time_path = workload.directory / f"{name}.build_time"
    if not time_path.exists():
        start_time = time.process_time()
        PEERS[name].build_index(workload, workload.directory / f"{name}.index")
        time_path.write_text(str((time.process_time() - start_time) * 1e6 / len(workload.base)))
    return float(time_path.read_text())


def measure_curve(workload: Workload, name: str, encoding: str) -> Curve:
    initial_memory_bytes = get_anonymous_memory_bytes()
    search = PEERS[name].open_index(workload, workload.directory / f"{name}.index", encoding)
    search(workload.queries, MAX_RESULT_COUNT, MAX_RESULT_COUNT)
    memory_bytes = get_anonymous_memory_bytes() - initial_memory_bytes
    points: list[Point] = []
    for beam_width in BEAM_WIDTHS:
        start_time = time.process_time()
        row_indexes = search(workload.queries, min(beam_width, MAX_RESULT_COUNT), beam_width)
        rate = len(workload.queries) / (time.process_time() - start_time)
        recall = workload.compute_recall(np.asarray(row_indexes))
        points.append({"recall": recall, "searches_per_second": rate})
        if recall >= FINAL_RECALL:
            break
    return {
        "points": points,
        "memory_bytes_per_row": memory_bytes / len(workload.base),
        "build_core_us_per_row": build_peer_once(workload, name),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the output directory of export_dataset")
    parser.add_argument("peer", choices=PEERS)
    parser.add_argument("--threads", type=int, default=1, help="threads of the build")
    parser.add_argument("--encoding", help="measure the built index and write PEER.curve.json")
    arguments = parser.parse_args()
    workload = Workload(arguments.directory, thread_count=arguments.threads)
    if arguments.encoding is None:
        build_peer_once(workload, arguments.peer)
    else:
        curve = measure_curve(workload, arguments.peer, arguments.encoding)
        (workload.directory / f"{arguments.peer}.curve.json").write_text(json.dumps(curve))


if __name__ == "__main__":
    main()
