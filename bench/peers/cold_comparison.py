"""Compares the cold index with DiskANN, on one thread each and with real reads of the same disk.

Each index is timed at its cheapest setting that reaches a target recall.
"""

import json
import subprocess
from pathlib import Path
from statistics import median
from typing import Any

from peers.cold_points import QUERY_COUNT, Point, Points
from peers.workload import MIN_POINT_SECONDS, TARGET_RECALLS, Workload

KESTREL = "kestrel"
DISKANN_DEGREES = (32, 64)
# Steps of 5%.
EFFORTS = [round(0.1 * 1.05**step, 3) for step in range(60)]


def run_kestrel(workload: Workload, efforts: list[float], *options: str) -> list[dict[str, Any]]:
    """Return the lines of cold_benchmark. It builds the segment if the file is absent."""
    command = [
        str(workload.binary_directory / "cold_benchmark"),
        f"--index={workload.directory / 'kestrel.segment'}",
        f"--truth={workload.directory / 'kestrel.truth.'}",
        *workload.get_dataset_options(),
        f"--queries={QUERY_COUNT}",
        f"--threads={workload.thread_count}",
        f"--efforts={','.join(map(str, efforts))}",
        *options,
    ]
    return [json.loads(line) for line in subprocess.check_output(command).splitlines()]


def build_kestrel_once(workload: Workload) -> list[dict[str, Any]]:
    """Return the build's two lines and one per effort. Rebuilds if the benchmark is newer."""
    path = workload.directory / "kestrel.efforts.json"
    binary_path = workload.binary_directory / "cold_benchmark"
    if not path.exists() or path.stat().st_mtime < binary_path.stat().st_mtime:
        (workload.directory / "kestrel.segment").unlink(missing_ok=True)
        path.write_text(json.dumps(run_kestrel(workload, EFFORTS)))
    return list(json.loads(path.read_text()))


def measure_kestrel(workload: Workload, curve: list[dict[str, Any]]) -> Points:
    points: Points = {}
    for recall in TARGET_RECALLS:
        efforts = [line["effort"] for line in curve if line["recall"] >= recall][:1]
        if efforts:
            line = run_kestrel(workload, efforts, f"--min-seconds={MIN_POINT_SECONDS}")[-1]
            point = Point(reads=line["reads"], rounds=line["rounds"], cpu_us=line["cpu_us"])
            points[str(recall)] = {KESTREL: point}
    return points


def run_diskann(workload: Workload, interpreter: Path, degree: int, action: str) -> Any:
    directory = workload.directory / f"diskann-{degree}"
    command = [str(interpreter), "-m", "peers.measure_diskann", action, str(directory)]
    command += [f"--degree={degree}", f"--threads={workload.thread_count}"]
    # Idle OpenMP threads would otherwise spin and count as DiskANN's CPU time.
    environment = {"PYTHONPATH": str(Path(__file__).parents[1]), "OMP_WAIT_POLICY": "passive"}
    subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)
    return json.loads((directory / f"{action}.json").read_text())


def summarize_metric(rounds: list[dict[str, Point]], metric: str) -> dict[str, object]:
    """Give DiskANN its best setting for this metric in each round."""
    own: list[float] = []
    peer: list[float] = []
    for points in rounds:
        costs: dict[str, Any] = {name: dict(point)[metric] for name, point in points.items()}
        own += [costs.pop(KESTREL)] if KESTREL in costs else []
        peer += [round(min(costs.values()), 2)] if costs else []
    ratio = round(median(peer) / median(own), 2) if own and peer else None
    return {"ratio": ratio, KESTREL: own, "diskann": peer}


def compare_cold(
    workload: Workload, interpreter: Path, round_count: int
) -> tuple[dict[str, object], list[Points]]:
    """Measure both indexes alternately. Return the summary and the points of each round."""
    builds = {
        f"diskann R={degree}": run_diskann(workload, interpreter, degree, "build")
        for degree in DISKANN_DEGREES
    }
    build, size, *curve = build_kestrel_once(workload)
    builds[KESTREL] = build | size
    rounds: list[Points] = []
    for _ in range(round_count):
        parts = [run_diskann(workload, interpreter, degree, "time") for degree in DISKANN_DEGREES]
        parts.append(measure_kestrel(workload, curve))
        rounds.append(
            {
                key: {name: point for part in parts for name, point in part.get(key, {}).items()}
                for key in map(str, TARGET_RECALLS)
            }
        )
    summary: dict[str, object] = {
        f"cold_{metric}_at_{recall}": summarize_metric([r[str(recall)] for r in rounds], metric)
        for recall in TARGET_RECALLS
        for metric in Point.__annotations__
    }
    for key in ("build_core_us_per_row", "disk_bytes_per_row", "memory_bytes_per_row"):
        summary[f"cold_{key}"] = {name: round(costs[key], 1) for name, costs in builds.items()}
    return summary, rounds
