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
# Fewer misses than this share are too rare to compare.
MIN_MISSING_SHARE = 0.001


class Measurement(TypedDict):
    # One per target recall and one for the quality of Kestrel's defaults, at the cheapest setting
    # that reaches it. None if no setting does.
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
    initial_memory_bytes = get_anonymous_memory_bytes()
    index_path = workload.directory / f"{name}-{degree}.index"
    search = PEERS[name].open_index(workload, index_path, encoding)
    memory_bytes = get_anonymous_memory_bytes() - initial_memory_bytes

    def search_all(beam_width: int) -> Any:
        # Grouping the rows by product is not timed.
        return search(workload.queries, min(beam_width, workload.max_result_count), beam_width)

    @cache
    def measure_quality(beam_width: int) -> tuple[float, float]:
        rows = np.asarray(search_all(beam_width))
        return workload.compute_recall(rows), workload.compute_missing_best_share(rows)

    def find_rank(min_recall: float, max_missing_share: float) -> int:
        def is_sufficient(beam_width: int) -> bool:
            recall, missing_share = measure_quality(beam_width)
            return recall >= min_recall and missing_share <= max_missing_share

        return bisect.bisect_left(BEAM_WIDTHS, True, key=is_sufficient)

    def measure_cpu_us(beam_width: int) -> float:
        start_time = time.process_time()
        search_count = 0
        while time.process_time() - start_time < MIN_POINT_SECONDS:
            search_all(beam_width)
            search_count += len(workload.queries)
        return (time.process_time() - start_time) * 1e6 / search_count

    ranks_path = workload.directory / f"{name}-{degree}-{encoding}.beam_ranks"
    if not ranks_path.exists():
        recall, missing_share = json.loads(workload.default_quality_path.read_text())
        ranks = [find_rank(target_recall, 1) for target_recall in TARGET_RECALLS]
        ranks.append(find_rank(recall, max(missing_share, MIN_MISSING_SHARE)))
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
