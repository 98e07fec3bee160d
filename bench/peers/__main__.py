"""Runs the peer comparison and writes its results as JSON."""

import argparse
import json
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
from recall.shapes import SHAPES

from peers.cold_comparison import compare_cold
from peers.hot_comparison import (
    PeerBuild,
    build_kestrel,
    build_peers,
    measure_round,
    summarize_rounds,
)
from peers.hot_peers import PEERS
from peers.workload import Workload

QUERY_COUNT = 5000


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--dataset", default="reference", help=f"also {', '.join(SHAPES)}")
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument(
        "--threads", type=int, default=len(os.sched_getaffinity(0)), help="for builds"
    )
    parser.add_argument("--rounds", type=int, default=3, help="0 only builds the hot indexes")
    parser.add_argument("--skip-build", action="store_true", help="of Kestrel's cached snapshot")
    parser.add_argument("--hot-peers", nargs="*", choices=PEERS, default=list(PEERS))
    parser.add_argument("--degrees", nargs="+", type=int, default=[32, 48, 64], help="of the peers")
    parser.add_argument("--instruction-sets", nargs="+", default=["avx2"], help="of Kestrel")
    parser.add_argument(
        "--glassppy-python", type=Path, default=Path("build/glassppy-venv/bin/python")
    )
    parser.add_argument(
        "--diskann-python", type=Path, default=Path("build/diskann-venv/bin/python")
    )
    parser.add_argument("--skip-cold", action="store_true")
    parser.add_argument(
        "--cache-directory", type=Path, default=Path("build/peers"), help="on a real disk"
    )
    parser.add_argument("--output", type=Path, default=Path("build/peer_comparison.json"))
    return parser.parse_args()


def export_workload(arguments: argparse.Namespace) -> Workload:
    directory = arguments.cache_directory / f"{arguments.dataset}-{arguments.rows}"
    workload = Workload(directory, thread_count=arguments.threads)
    if not (directory / "truth_scores.fbin").exists():
        source = arguments.dataset
        if source in SHAPES:
            SHAPES[source](np.random.default_rng(1), arguments.rows).save_files(directory)
            source = directory.resolve()
        options = [
            f"--dataset={source}",
            f"--rows={arguments.rows}",
            f"--threads={arguments.threads}",
        ]
        options += [f"--queries={QUERY_COUNT}", f"--output-directory={directory}"]
        subprocess.run([workload.binary_directory / "export_dataset", *options], check=True)
    return workload


def main() -> None:
    arguments = parse_arguments()
    workload = export_workload(arguments)
    peers = [
        PeerBuild(
            name, degree, arguments.glassppy_python if name == "glassppy" else Path(sys.executable)
        )
        for name in arguments.hot_peers
        for degree in arguments.degrees
    ]
    errors = build_peers(workload, peers)
    peers = [peer for peer in peers if peer.name not in errors]
    if peers and not arguments.skip_build:
        build_kestrel(workload)
    rounds = [
        measure_round(workload, peers, arguments.instruction_sets)
        for _ in range(arguments.rounds)
        if peers
    ]
    summary: dict[str, object] = {"row_count": workload.row_count, "peers_not_run": errors}
    if rounds:
        quality = json.loads(workload.default_quality_path.read_text())
        summary["default_recall_and_missing_share"] = quality
        summary |= summarize_rounds(rounds)
    details: dict[str, object] = {"hot_rounds": rounds}
    if not arguments.skip_cold:
        try:
            cold_summary, details["cold_rounds"] = compare_cold(
                workload, arguments.diskann_python, arguments.rounds
            )
            summary |= cold_summary
        except (OSError, subprocess.CalledProcessError) as error:
            errors["diskann"] = str(error)
    arguments.output.write_text(json.dumps(summary | details, indent=2))
    for key, value in summary.items():
        print(f"{key}: {json.dumps(value)}")


if __name__ == "__main__":
    main()
