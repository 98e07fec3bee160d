"""Compares the cold index with DiskANN, on one thread each and with real reads of the same disk."""

import json
import subprocess
from pathlib import Path
from statistics import median

from peers.hot_comparison import KESTREL, RECALL_SUFFIXES
from peers.workload import Workload, interpolate_at_recall

Curves = dict[str, list[dict[str, float]]]

QUERY_COUNT = 1000
EFFORTS = "0.1,0.25,0.4,0.55,0.7,0.85,1,1.2,1.5"
RATIO_NAMES = {"reads": "read_ratio", "rounds": "round_ratio", "cpu_us": "speedup"}


def run_kestrel(workload: Workload) -> list[dict[str, float]]:
    """Return the lines of cold_benchmark. It builds the segment if the file is absent."""
    command = [
        str(workload.binary_directory / "cold_benchmark"),
        f"--index={workload.directory / 'kestrel.segment'}",
        *workload.get_dataset_options(),
        f"--queries={QUERY_COUNT}",
        f"--threads={workload.thread_count}",
        f"--efforts={EFFORTS}",
    ]
    return [json.loads(line) for line in subprocess.check_output(command).splitlines()]


def run_diskann(workload: Workload, interpreter: Path, query_count: int) -> None:
    command = [str(interpreter), "-m", "peers.measure_diskann", str(workload.directory / "diskann")]
    command += [f"--threads={workload.thread_count}", f"--queries={query_count}"]
    # Idle OpenMP threads would otherwise spin and count as DiskANN's CPU time.
    environment = {"PYTHONPATH": str(Path(__file__).parents[1]), "OMP_WAIT_POLICY": "passive"}
    subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)


def find_lowest_cost(curves: Curves, prefix: str, metric: str, recall: float) -> float | None:
    """Return the best value at recall among the curves whose names start with prefix."""
    costs = [
        interpolate_at_recall([(point["recall"], point[metric]) for point in points], recall)
        for name, points in curves.items()
        if name.startswith(prefix)
    ]
    return min(filter(None, costs), default=None)


def summarize_cold_rounds(rounds: list[Curves]) -> dict[str, object]:
    """Return ratios of medians. DiskANN gets its best beam width for each metric separately."""
    summary: dict[str, object] = {}
    for recall, suffix in RECALL_SUFFIXES.items():
        for metric, ratio_name in RATIO_NAMES.items():
            own, peer = (
                [
                    cost
                    for curves in rounds
                    if (cost := find_lowest_cost(curves, name, metric, recall))
                ]
                for name in (KESTREL, "diskann")
            )
            ratio = median(peer) / median(own) if own and peer else None
            summary[f"cold_{ratio_name}_over_diskann{suffix}"] = ratio
            summary[f"cold_{metric}_per_search{suffix}"] = {KESTREL: own, "diskann": peer}
    return summary


def compare_cold(
    workload: Workload, interpreter: Path, round_count: int
) -> tuple[dict[str, object], list[Curves]]:
    """Measure both indexes alternately. Return the summary and the curves of each round."""
    run_diskann(workload, interpreter, query_count=0)
    (workload.directory / "kestrel.segment").unlink(missing_ok=True)
    build, size = run_kestrel(workload)[:2]
    peer_directory = workload.directory / "diskann"
    rounds = []
    for _ in range(round_count):
        run_diskann(workload, interpreter, QUERY_COUNT)
        peer_curves = json.loads((peer_directory / "curves.json").read_text())
        rounds.append(peer_curves | {KESTREL: run_kestrel(workload)[1:]})
    peer_costs = {
        "build_core_us_per_row": float((peer_directory / "build_time").read_text()),
        "disk_bytes_per_row": (peer_directory / "ann_disk.index").stat().st_size
        / workload.row_count,
        # Without DiskANN's node cache, which takes about 5 B per row.
        "memory_bytes_per_row": (peer_directory / "ann_pq_compressed.bin").stat().st_size
        / workload.row_count,
    }
    summary = summarize_cold_rounds(rounds)
    for key, peer_cost in peer_costs.items():
        summary[f"cold_{key}"] = {KESTREL: (build | size)[key], "diskann": round(peer_cost, 1)}
    return summary, rounds
