"""Builds one in-memory peer, or measures one of its encodings, in a process of its own."""

import argparse
import bisect
import json
import time
from functools import cache
from pathlib import Path
from typing import Any, TypedDict

import numpy as np

from peers.hot_peers import PEERS
from peers.workload import MIN_POINT_SECONDS, RESULT_LIMIT, TARGET_RECALLS, Workload

# Steps of about 2%.
BEAM_WIDTHS = sorted({round(RESULT_LIMIT * 1.02**step) for step in range(235)})


class Measurement(TypedDict):
    # One per target recall, at the cheapest setting that reaches it. None if no setting does.
    cpu_us: list[float | None]
    memory_bytes_per_row: float
    build_core_us_per_row: float


def get_anonymous_memory_bytes() -> int:
    fields = Path("/proc/self/status").read_text().split()
    return int(fields[fields.index("RssAnon:") + 1]) * 1024


def build_peer_once(workload: Workload, name: str, degree: int) -> float:
    """Build the index unless it is cached, and return its build time in core-us per row."""
    time_path = workload.directory / f"{name}-{degree}.build_time"
    if not time_path.exists():
        start_time = time.process_time()
        PEERS[name].build_index(workload, time_path.with_suffix(".index"), degree)
        time_path.write_text(str((time.process_time() - start_time) * 1e6 / len(workload.base)))
    return float(time_path.read_text())


def measure_peer(workload: Workload, name: str, degree: int, encoding: str) -> Measurement:
    # This many rows always hold enough products, and leave a rerank some choice. Grouping them is
    # not timed.
    max_result_count = RESULT_LIMIT * (workload.max_photo_count + 1)
    initial_memory_bytes = get_anonymous_memory_bytes()
    index_path = workload.directory / f"{name}-{degree}.index"
    search = PEERS[name].open_index(workload, index_path, encoding)
    memory_bytes = get_anonymous_memory_bytes() - initial_memory_bytes

    def search_all(beam_width: int) -> Any:
        return search(workload.queries, min(beam_width, max_result_count), beam_width)

    @cache
    def compute_recall(beam_width: int) -> float:
        return workload.compute_recall(np.asarray(search_all(beam_width)))

    def measure_cpu_us(beam_width: int) -> float:
        start_time = time.process_time()
        search_count = 0
        while time.process_time() - start_time < MIN_POINT_SECONDS:
            search_all(beam_width)
            search_count += len(workload.queries)
        return (time.process_time() - start_time) * 1e6 / search_count

    ranks_path = workload.directory / f"{name}-{degree}-{encoding}.beam_ranks"
    if not ranks_path.exists():
        ranks = [bisect.bisect_left(BEAM_WIDTHS, r, key=compute_recall) for r in TARGET_RECALLS]
        ranks_path.write_text(json.dumps(ranks))
    return {
        "cpu_us": [
            measure_cpu_us(BEAM_WIDTHS[rank]) if rank < len(BEAM_WIDTHS) else None
            for rank in json.loads(ranks_path.read_text())
        ],
        "memory_bytes_per_row": memory_bytes / len(workload.base),
        "build_core_us_per_row": build_peer_once(workload, name, degree),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="the output directory of export_dataset")
    parser.add_argument("peer", choices=PEERS)
    parser.add_argument("degree", type=int)
    parser.add_argument("--threads", type=int, default=1, help="threads of the build")
    parser.add_argument("--encoding", help="measure the built index and write PEER.result.json")
    arguments = parser.parse_args()
    workload = Workload(arguments.directory, thread_count=arguments.threads)
    if arguments.encoding is None:
        build_peer_once(workload, arguments.peer, arguments.degree)
    else:
        result = measure_peer(workload, arguments.peer, arguments.degree, arguments.encoding)
        (workload.directory / f"{arguments.peer}.result.json").write_text(json.dumps(result))


if __name__ == "__main__":
    main()
