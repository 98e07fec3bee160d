"""Compares the hot index with the in-memory peers, on one thread each."""

import json
import subprocess
import sys
from pathlib import Path
from statistics import median

from peers.hot_peers import PEERS
from peers.measure_peer import Curve
from peers.workload import Workload, interpolate_at_recall

KESTREL = "kestrel"
EFFORTS = "0.05,0.2,0.35,0.5,0.65,0.8,1,1.2,1.5"
# The suffix of the result keys for each recall.
RECALL_SUFFIXES = {0.95: "", 0.98: "_at_recall_98"}


def measure_kestrel(workload: Workload) -> Curve:
    snapshot_path = workload.directory / "kestrel.snapshot"
    options = {
        "snapshot": snapshot_path,
        "dataset": workload.dataset_name,
        "rows": workload.row_count,
        "queries": len(workload.queries),
        "threads": workload.thread_count,
        "efforts": EFFORTS,
        "repeats": 1,
    }
    arguments = [f"--{name}={value}" for name, value in options.items()]
    snapshot_path.unlink(missing_ok=True)
    output = subprocess.check_output([workload.binary_directory / "hot_benchmark", *arguments])
    snapshot_path.unlink()
    build, load, *searches = map(json.loads, output.splitlines())
    return {
        "points": [
            {"recall": line["recall"], "searches_per_second": 1e6 / line["cpu_us"]}
            for line in searches
        ],
        "memory_bytes_per_row": load["memory_bytes_per_row"],
        "build_core_us_per_row": build["build_core_us_per_row"],
    }


def run_peer_process(workload: Workload, interpreter: Path, name: str, *arguments: str) -> None:
    environment = {
        "PYTHONPATH": str(Path(__file__).parents[1]),
        "OPENBLAS_NUM_THREADS": "1",
        # Kestrel requests transparent huge pages, so the peers' malloc does too.
        "GLIBC_TUNABLES": "glibc.malloc.hugetlb=1",
    }
    command = [
        str(interpreter),
        "-m",
        "peers.measure_peer",
        str(workload.directory),
        name,
        *arguments,
    ]
    subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)


def build_peers(workload: Workload, interpreters: dict[str, Path]) -> dict[str, str]:
    """Build each peer's index unless it is cached, and return the error of each that fails."""
    errors = {}
    for name, interpreter in interpreters.items():
        print(f"building {name}", file=sys.stderr)
        try:
            run_peer_process(workload, interpreter, name, f"--threads={workload.thread_count}")
        except (OSError, subprocess.CalledProcessError) as error:
            errors[name] = str(error)
    return errors


def measure_round(workload: Workload, interpreters: dict[str, Path]) -> dict[str, Curve]:
    curves = {KESTREL: measure_kestrel(workload)}
    for name, interpreter in interpreters.items():
        for encoding in PEERS[name].encodings:
            print(f"measuring {name} {encoding}", file=sys.stderr)
            run_peer_process(workload, interpreter, name, f"--encoding={encoding}")
            curve_path = workload.directory / f"{name}.curve.json"
            curves[f"{name} {encoding}"] = json.loads(curve_path.read_text())
    return curves


def get_search_rate(curve: Curve, recall: float) -> float | None:
    points = [(point["recall"], point["searches_per_second"]) for point in curve["points"]]
    return interpolate_at_recall(points, recall)


def summarize_rounds(rounds: list[dict[str, Curve]]) -> dict[str, object]:
    """Return ratios of median rates. A ratio is None unless both sides reach its recall."""
    summary: dict[str, object] = {}
    for recall, suffix in RECALL_SUFFIXES.items():
        rates = {
            name: [
                round(rate) for curves in rounds if (rate := get_search_rate(curves[name], recall))
            ]
            for name in rounds[0]
        }
        medians = {name: median(values) for name, values in rates.items() if values}
        own_rate = medians.pop(KESTREL, None)
        baselines = {
            "hnswlib": medians.get("hnswlib FP32"),
            "fastest_peer": max(medians.values(), default=None),
        }
        for baseline, peer_rate in baselines.items():
            speedup = own_rate / peer_rate if own_rate and peer_rate else None
            summary[f"hot_speedup_over_{baseline}{suffix}"] = speedup
        summary[f"hot_searches_per_second{suffix}"] = rates
    summary["hot_memory_bytes_per_row"] = {
        name: round(curve["memory_bytes_per_row"]) for name, curve in rounds[0].items()
    }
    summary["hot_build_core_us_per_row"] = {
        name: round(curve["build_core_us_per_row"], 1) for name, curve in rounds[0].items()
    }
    return summary
